package store

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/api/storeapi"
	"holdout/internal/lab/simdisk"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/db"
	"holdout/internal/store/storedir"
)

// startRedundantSite starts stores whose log, like one of release 1.2.0, tells them that they may pause their redo logs.
func (l *ledger) startRedundantSite() []*running {
	l.BeginTerm(3, 77) // without a mark, a start would take a gap in the redo log for the work of release 1.0.0
	l.work(1)
	l.log("two").redundant.Store(true)
	stores := l.startSite("two")
	for _, s := range stores {
		s.awaitFlushed(l.Last())
	}
	return stores
}

func TestASiteKeepsAllThatItsStoresHadLoggedHoweverManySitesVote(t *testing.T) {
	for name, manyVoters := range map[string]bool{"two are left": false, "three are left": true} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			l := newLedger(t, 500, time.Hour)
			l.tuning.FlushEvery = 5 * time.Second
			stores := l.startRedundantSite()
			l.work(30)
			l.log("two").redundant.Store(manyVoters)
			l.expectNothingLoggedIsLost(stores)
		}))
	}
}

// expectNothingLoggedIsLost writes for two seconds, crashes the stores with their log, and recovers from them.
func (l *ledger) expectNothingLoggedIsLost(stores []*running) {
	last := l.work(200)
	for _, s := range stores {
		l.eventually("all has left the buffer", func() bool { return s.databases.Current().CommittedIndex() == last })
	}
	l.loseLog(stores, func() int { return 0 })
	if end := l.recoverFrom(stores); end != last {
		l.Fatalf("they go on from index %d, not %d", end, last)
	}
	l.expectSiteAt(stores, last)
}

// Release 1.2.0 leaves a checkpoint that no redo log leads on from.
func TestAStoreThatStartsWithAGapInItsRedoLogMakesACheckpointSoon(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		l := newLedger(t, 500, time.Hour)
		l.tuning.FlushEvery = 5 * time.Second
		stores := l.startRedundantSite()
		l.work(30)
		for i, s := range stores {
			set := checkpoint.Of(s.databases.Current())
			s.stop()
			names, _ := s.Dir.Files.List(set.Path())
			for _, name := range storedir.WithPrefix(names, checkpoint.RedoPrefix) {
				if err := s.Dir.Files.Remove(set.Path(name)); err != nil {
					t.Fatal(err)
				}
			}
			stores[i] = s.restartOn(s.memoryDisk())
		}
		l.expectNothingLoggedIsLost(stores)
	})
}

func TestStoresThatCrashWithTheirLogLoseAtMostThreeSeconds(t *testing.T) {
	crash := func(t *testing.T, manyVoters bool) {
		l := newLedger(t, 500, time.Hour)
		l.tuning.FlushEvery = 5 * time.Second // as in production
		stores := l.startRedundantSite()
		l.log("two").redundant.Store(manyVoters)
		// Nine seconds pass, with an entry for each millisecond. This site's shared flush comes at 4.9 s, and no other for 5 s.
		for range 90 {
			for l.work(1); l.Last()%100 != 0; {
				l.Add()
			}
			time.Sleep(90 * time.Millisecond)
		}
		last := l.Last()
		l.loseLog(stores, func() int { return 0 })
		if lost := time.Duration(last-l.recoverFrom(stores)) * time.Millisecond; lost > 3*time.Second {
			t.Errorf("the site goes back by %v", lost)
		}
	}
	t.Run("with two voters", simtest.Subtest(func(t *testing.T) { crash(t, false) }))
	t.Run("with three", simtest.Subtest(func(t *testing.T) { crash(t, true) }))
}

// A new store's first flush comes within 5 s. Until then, all that it has is in its redo log.
func TestStoresThatCrashBeforeTheirFirstFlushAreRecoveredFromTheirRedoLogs(t *testing.T) {
	for _, site := range []string{"one", "two"} {
		t.Run(site, simtest.Subtest(func(t *testing.T) {
			l := newLedger(t, 500, time.Hour)
			l.tuning.FlushEvery = 100_000 * time.Hour
			l.BeginTerm(3, 77)
			l.expectNothingLoggedIsLost(l.startSite(site))
		}))
	}
}

// startWithStalledWriters starts a site whose write-backs hang from now on, until release is called.
// They hold a mutex, which would stop virtual time, so it needs the real clock.
func (l *ledger) startWithStalledWriters(site string) (stores []*running, release func()) {
	var stalled atomic.Bool
	var waiting atomic.Int64
	released := make(chan struct{})
	l.BeginTerm(3, 77)
	l.work(1)
	for _, p := range l.cluster.Stores(site) {
		stores = append(stores, l.startOn(p, l.TempDir(), errorfs.Wrap(simdisk.New(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if stalled.Load() && storetest.IsSync(op) && strings.Contains(op.Path, "/ids-") && !strings.Contains(op.Path, storedir.StagingPrefix) {
				waiting.Add(1)
				<-released
			}
			return nil
		}))))
		stores[len(stores)-1].awaitFlushed(l.Last())
	}
	release = sync.OnceFunc(func() { close(released) })
	l.Cleanup(release)
	stalled.Store(true)
	l.eventually("every writer hangs", func() bool { l.work(1); return waiting.Load() >= int64(len(stores)) })
	return stores, release
}

func (l *ledger) awaitLogged(stores []*running, last logpos.Index) {
	for _, s := range stores {
		l.eventually("the redo log has all", func() bool { return checkpoint.Of(s.databases.Current()).LeadsTo(storeapi.Share{At: last}) })
	}
}

func TestAWriteBackThatHangsDoesNotHoldUpTheRedoLog(t *testing.T) {
	t.Parallel()
	l := newLedger(t, 5000, time.Hour)
	stores, release := l.startWithStalledWriters("two")
	last := l.work(30)
	l.awaitLogged(stores, last)
	var disks []*vfs.MemFS
	for _, s := range stores {
		disks = append(disks, s.memoryDisk().CrashClone(vfs.CrashCloneCfg{}))
	}
	release()
	l.restartLog("two")
	for i, s := range stores {
		s.crash()
		stores[i] = s.restartOn(disks[i])
	}
	if end := l.recoverFrom(stores); end != last {
		t.Fatalf("they go on from index %d, not %d", end, last)
	}
	l.expectSiteAt(stores, last)
}

// A flush must end where a run of the redo log does, so the buffer cannot be stopped there.
func TestAStoreGoesBackToAnIndexThatItCanReadAndItsRedoLogHasPassed(t *testing.T) {
	t.Parallel()
	l := newLedger(t, 5000, time.Hour)
	stores, release := l.startWithStalledWriters("one")
	s, at, last := stores[0], l.work(10)-1, l.work(10)
	l.awaitLogged(stores, last)
	remains, err := s.recoveryInventory()
	if floor, _ := s.databases.Current().ReadableRange(); err != nil || floor.Index > at || remains.Floor != last {
		t.Fatalf("it reads from %d, and offers its buffer from %d: %v", floor.Index, remains.Floor, err)
	}
	e := l.All()[at]
	to := db.AppliedState{Position: e.Position, Times: e.Times, Writes: e.Writes}.Moment(remains.At.Format)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if err := s.align(ctx, storeapi.Alignment{Share: storeapi.Share{At: at, Partitions: s.owned()}, Era: 101, To: to}); err != nil {
		t.Fatal(err)
	}
	release()
	disk := s.crash()
	l.recoverAt(e.Position)
	l.restartLog("one")
	l.expectSiteAt([]*running{s.restartOn(disk)}, at)
}
