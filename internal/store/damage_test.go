package store

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/lab/simtest"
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
			r.churn(200)
			s := r.start("one/store-0")
			left := s.crashAfterFlush()
			r.trim("one")
			names, _ := left.List(s.Dir.current())
			for _, name := range names {
				if strings.HasPrefix(name, damage.file) || strings.HasSuffix(name, damage.file) {
					rewrite(t, left, left.PathJoin(s.Dir.current(), name), damage.change)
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

// rewrite changes a file, or removes it if change returns nil.
func rewrite(t *testing.T, files vfs.FS, path string, change func([]byte) []byte) {
	file, err := files.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	data, _ := io.ReadAll(file)
	file.Close()
	if data = change(data); data == nil {
		files.Remove(path)
		return
	}
	file, _ = files.Create(path+".new", vfs.WriteCategoryUnspecified)
	file.Write(data)
	file.Close()
	files.Rename(path+".new", path)
}

// It runs on the real clock, so that a table can be deleted while the patrol reads it.
func TestDamageThatNobodyReadsIsFound(t *testing.T) {
	for name, change := range map[string]func([]byte) []byte{
		"a flipped bit":   func(b []byte) []byte { b[len(b)/3] ^= 1; return b },
		"a missing table": func([]byte) []byte { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.tuning.checksumScanRest = time.Millisecond
			s := r.start("one/store-0")
			for range 6 { // healthy tables come and go under the patrol
				s.awaitFlushed(r.churn(20))
			}
			d := s.databases.Current()
			if err := d.whitebox().Pebble().Compact(t.Context(), []byte{0}, []byte{255}, false); err != nil || !s.Status().Serving {
				t.Fatalf("%v; %s", err, s.Status().Problem)
			}

			tables := d.whitebox().tables()
			rewrite(t, s.Dir.files, s.Dir.files.PathJoin(s.Dir.current(), tables[len(tables)-1].name), change)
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
		s.awaitFlushed(r.churn(10))
	}
	database := s.databases.Current()
	database.whitebox().barCompactions()
	if err := database.whitebox().Pebble().Compact(t.Context(), []byte{0}, []byte{0xff}, false); !errors.Is(err, errClosing) {
		t.Fatalf("the compaction ended with %v", err)
	}
	s.expectAll()
	if err := s.stop(); err != nil {
		t.Fatal(err)
	}
	s.restartOn(vfs.Root(s.Dir.files)).expectAll()
}
