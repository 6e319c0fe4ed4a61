package store

import (
	"errors"
	"holdout/internal/logpos"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/storage/backupfile"
	"holdout/internal/store/db"
	"holdout/internal/wire"
)

func TestRepeatsAndGapsChangeNothing(t *testing.T) {
	simtest.Run(t, testRepeatsAndGapsChangeNothing)
}

func testRepeatsAndGapsChangeNothing(t *testing.T) {
	r := newRig(t)
	r.log("one").silent.Store(true)
	s := r.start("one/store-0")
	last := r.Churn(30)
	for _, stretch := range [][2]logpos.Index{{1, 10}, {20, last}, {1, 5}, {7, 15}, {7, 9}, {16, last}, {15, 16}} {
		s.send(r.Apply(stretch[0], stretch[1]))
	}
	s.await(16)
	answer := s.fetch(wire.Fetch{Keys: storetest.Universe})
	if err := r.Mismatch(storetest.Universe, answer); err != nil || answer.At != 16 {
		t.Fatalf("at %d, want 16: %v", answer.At, err)
	}
}

func TestTimeStandsStillAtAnEntryOfTheVotingCore(t *testing.T) {
	simtest.Run(t, testTimeStandsStillAtAnEntryOfTheVotingCore)
}

func testTimeStandsStillAtAnEntryOfTheVotingCore(t *testing.T) {
	r := newRig(t)
	last := r.Churn(3)
	r.Entries = append(r.Entries, wire.Applied{Position: logpos.Position{Term: 3, Index: last + 1}})
	s := r.start("one/store-0")
	s.await(last + 1)
	if report := s.report(); report.Time != storetest.TimeAt(last) || report.Writes != 10*uint64(last) {
		t.Fatalf("reports %+v", report)
	}
}

func TestAStoreAheadOfItsRolledBackLogGoesOnServing(t *testing.T) {
	simtest.Run(t, testAStoreAheadOfItsRolledBackLogGoesOnServing)
}

func testAStoreAheadOfItsRolledBackLogGoesOnServing(t *testing.T) {
	r := newRig(t)
	r.Churn(10)
	r.Term++
	last := r.Churn(10)
	s := r.start("one/store-0")
	s.await(last)
	r.log("one").silent.Store(true)
	s.send(&wire.Apply{})
	s.send(r.Apply(3, 15))
	s.send(r.Apply(15, r.Churn(1)))
	s.expectAll()
	if s.Status().Copies != 0 {
		t.Fatal("it made a copy")
	}
}

// It runs on the real clock, so that the power can fail in the middle of a write or a flush.
func TestACrashLeavesOnePositionAndAllThatWasReportedFlushed(t *testing.T) {
	r := newRig(t)
	s, random := r.start("one/store-0"), rand.New(rand.NewPCG(3, 4))
	for round := range 8 {
		s.awaitFlushed(r.Churn(20))
		for range round * 10 {
			s.await(r.Churn(1))
			s.send(r.Apply(r.Last(), r.Churn(1)))
		}
		s.log.silent.Store(true)
		flushed := s.report().Flushed
		left := s.memoryDisk().CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: round % 2 * 50, RNG: random})
		s.crash()

		s = s.restartOn(left)
		report := s.report()
		if report.Applied.Index < flushed || report.Writes != 10*uint64(report.Applied.Index) {
			t.Fatalf("had reported %d flushed, and came back with %+v", flushed, report)
		}
		if err := r.Mismatch(storetest.Universe, s.fetch(wire.Fetch{Keys: storetest.Universe})); err != nil {
			t.Fatal(err)
		}
		s.log.silent.Store(false)
	}
	s.expectAll()
}

func TestNothingIsReportedFlushedBeforeItIsSynced(t *testing.T) {
	simtest.Run(t, testNothingIsReportedFlushedBeforeItIsSynced)
}

func testNothingIsReportedFlushedBeforeItIsSynced(t *testing.T) {
	r := newRig(t)
	var stalled atomic.Bool
	blocked, release := make(chan struct{}, 1), make(chan struct{})
	defer close(release)
	s := r.startOn("one/store-0", t.TempDir(), errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if stalled.Load() && storetest.IsSync(op) && strings.Contains(op.Path, "MANIFEST") {
			db.Signal(blocked)
			<-release
		}
		return nil
	})))
	before := r.Churn(5)
	s.awaitFlushed(before)
	stalled.Store(true)
	r.Churn(5)
	<-blocked
	last := r.Churn(5)
	r.eventually("the writer has gone on", func() bool {
		floor, _ := s.databases.Current().ReadableRange()
		return floor.Index == last
	})
	s.expectAll()
	if flushed := s.report().Flushed; flushed != before {
		t.Fatalf("reports %d flushed, and only %d is", flushed, before)
	}
}

func TestAStopSavesEverything(t *testing.T) {
	simtest.Run(t, testAStopSavesEverything)
}

func testAStopSavesEverything(t *testing.T) {
	r := newRig(t)
	r.tuning.KeepVersions = time.Hour
	s := r.start("one/store-0")
	s.await(r.Churn(20))
	s.log.silent.Store(true)
	if err := s.stop(); err != nil {
		t.Fatal(err)
	}
	s.restartOn(s.memoryDisk().CrashClone(vfs.CrashCloneCfg{})).expectAll()
}

// It runs on the real clock, because Pebble retries a failed flush without a pause.
func TestAFailingDiskStopsTheProcess(t *testing.T) {
	faults := map[string]func(errorfs.Op) bool{
		"writing a table":      func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") },
		"syncing the manifest": func(op errorfs.Op) bool { return storetest.IsSync(op) && strings.Contains(op.Path, "MANIFEST") },
	}
	for name, hits := range faults {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			var failing atomic.Bool
			defer failing.Store(false) // or Pebble would go on trying
			s := r.startOn("one/store-0", t.TempDir(), errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if failing.Load() && hits(op) {
					return syscall.ENOSPC
				}
				return nil
			})))
			s.awaitFlushed(r.Churn(5))
			failing.Store(true)
			r.Churn(5)
			select {
			case err := <-s.ended:
				if err == nil || !strings.Contains(err.Error(), "the disk failed") || !strings.Contains(err.Error(), "no space") {
					t.Fatalf("ended with %v", err)
				}
			case <-time.After(patience):
				t.Fatal("it runs on")
			}
		})
	}
}

func TestOpenRefuses(t *testing.T) {
	simtest.Run(t, testOpenRefuses)
}

func testOpenRefuses(t *testing.T) {
	r := newRig(t)
	s := r.start("two/store-0")
	if err := s.stop(); err != nil {
		t.Fatal(err)
	}
	config := r.config(s.self, s.dir)

	unreadable := errorfs.Wrap(s.Dir.Files, errorfs.InjectorFunc(func(errorfs.Op) error { return syscall.EIO }))
	if _, err := open(config, unreadable, r.tuning); !errors.Is(err, syscall.EIO) {
		t.Errorf("a disk that fails: %v", err)
	}

	fewer := r.cluster.Clone()
	fewer.Sites[1].Stores = fewer.Sites[1].Stores[:1]
	fewer.Sites[1].Deal()
	config.Layout = cluster.NewLive(fewer)
	if _, err := open(config, s.Dir.Files, r.tuning); err == nil || !strings.Contains(err.Error(), "other partitions") {
		t.Errorf("a changed number of stores: %v", err)
	}
}

func TestARestoreRefusesTooLittleMemory(t *testing.T) {
	simtest.Run(t, testARestoreRefusesTooLittleMemory)
}

func testARestoreRefusesTooLittleMemory(t *testing.T) {
	r := newRig(t)
	r.cluster.RestoredFrom, r.cluster.Settings.StoreMemoryBytes = "backup", 512<<10
	config := r.config("one/store-0", t.TempDir())
	if err := Restore(t.Context(), config, &backupfile.Backup{Manifest: backupfile.Manifest{Summary: backupfile.Summary{Format: r.cluster.Format, HashSecret: cluster.KnownSecret, ID: "backup", ClusterID: "another"}}}); err == nil || !strings.Contains(err.Error(), "store_memory") {
		t.Error(err)
	}
}
