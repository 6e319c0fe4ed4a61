package store

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/db"
)

func TestDamageIsNeverServedAndIsRepaired(t *testing.T) {
	t.Parallel()
	damages := map[string]struct {
		file   string
		change func([]byte) []byte
	}{
		"a flipped bit in a table": {".sst", func(b []byte) []byte { b[len(b)/3] ^= 1; return b }},
		"a table cut short":        {".sst", func(b []byte) []byte { return b[:len(b)/2] }},
		"a missing table":          {".sst", func([]byte) []byte { return nil }},
		"a missing manifest":       {"MANIFEST", func([]byte) []byte { return nil }},
	}
	for name, damage := range damages {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			r := newRig(t)
			r.Churn(200)
			s := r.start("one/store-0")
			left := s.crashAfterFlush()
			r.trim("one")
			names, _ := left.List(s.Dir.Current())
			for _, name := range names {
				if strings.HasPrefix(name, damage.file) || strings.HasSuffix(name, damage.file) {
					storetest.Rewrite(t, left, left.PathJoin(s.Dir.Current(), name), damage.change)
				}
			}

			s = s.restartOn(left)
			s.expectRefusal()
			s.awaitProblem("no other site can supply")
			if report := s.report(); report.Serving || report.Flushed != 0 || !strings.Contains(s.Status().Problem, "damaged") {
				t.Fatalf("reports %+v, and %q", report, s.Status().Problem)
			}
			r.startSite("two")
			s.expectAll()
		}))
	}
}

// It runs on the real clock, so that a table can be deleted while the checksum scan reads it.
func TestDamageThatNobodyReadsIsFound(t *testing.T) {
	for name, change := range map[string]func([]byte) []byte{
		"a flipped bit":   func(b []byte) []byte { b[len(b)/3] ^= 1; return b },
		"a missing table": func([]byte) []byte { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.tuning.ChecksumScanRest = time.Millisecond
			s := r.start("one/store-0")
			for range 6 { // healthy tables come and go under the checksum scan
				s.awaitFlushed(r.Churn(20))
			}
			d := s.databases.Current()
			if err := d.Whitebox().Pebble().Compact(t.Context(), []byte{0}, []byte{255}, false); err != nil || !s.Status().Serving {
				t.Fatalf("%v; %s", err, s.Status().Problem)
			}

			tables := d.Whitebox().Tables()
			storetest.Rewrite(t, s.Dir.Files, s.Dir.Files.PathJoin(s.Dir.Current(), tables[len(tables)-1].Name), change)
			s.awaitProblem("damaged")
			r.startSite("two")
			s.expectAll()
		})
	}
}

func TestACompactionThatIsCalledOffDoesNoHarm(t *testing.T) {
	simtest.Run(t, testACompactionThatIsCalledOffDoesNoHarm)
}

func testACompactionThatIsCalledOffDoesNoHarm(t *testing.T) {
	r := newRig(t)
	s := r.start("one/store-0")
	for range 3 {
		s.awaitFlushed(r.Churn(10))
	}
	database := s.databases.Current()
	database.Whitebox().BarCompactions()
	if err := database.Whitebox().Pebble().Compact(t.Context(), []byte{0}, []byte{0xff}, false); !errors.Is(err, db.ErrClosing) {
		t.Fatalf("the compaction ended with %v", err)
	}
	s.expectAll()
	if err := s.stop(); err != nil {
		t.Fatal(err)
	}
	s.restartOn(vfs.Root(s.Dir.Files)).expectAll()
}
