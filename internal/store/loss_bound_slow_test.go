package store

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/lab/simdisk"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/storeconf"
)

// startWithRedoFault starts a site with the times of production. Each sync of a store's redo log first calls fault.
func (l *ledger) startWithRedoFault(site string, fault func(store int) error) (stores []*running) {
	l.tuning.KeepVersions, l.tuning.FlushEvery = storeconf.DefaultTuning.KeepVersions, storeconf.DefaultTuning.FlushEvery
	l.BeginTerm(3, 77)
	l.work(1)
	for i, p := range l.cluster.Stores(site) {
		stores = append(stores, l.startOn(p, l.TempDir(), errorfs.Wrap(simdisk.New(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if storetest.IsSync(op) && strings.Contains(op.Path, checkpoint.RedoPrefix) {
				return fault(i)
			}
			return nil
		}))))
		stores[i].await(l.Last())
	}
	return stores
}

// workFor makes an entry for each millisecond, so that the log's time passes as the clock's does.
func (l *ledger) workFor(d time.Duration) logpos.Index {
	for range d / (100 * time.Millisecond) {
		for l.work(1); l.Last()%100 != 0; {
			l.Add()
		}
		time.Sleep(90 * time.Millisecond)
	}
	return l.Last()
}

func TestSlowSyncsOfTheRedoLogDoNotAddUp(t *testing.T) {
	for name, syncs := range map[string][2]time.Duration{
		"both stores alike":    {500 * time.Millisecond, 500 * time.Millisecond},
		"by different amounts": {300 * time.Millisecond, time.Second},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			l := newLedger(t, 500, time.Hour)
			var crashed atomic.Bool
			stores := l.startWithRedoFault("two", func(store int) error {
				if !crashed.Load() {
					time.Sleep(syncs[store])
				}
				return nil
			})
			last := l.workFor(12 * time.Second)
			reported := min(stores[0].report().Logged.Writes, stores[1].report().Logged.Writes)
			crashed.Store(true)
			l.loseLog(stores, func() int { return 0 })
			end := l.recoverFrom(stores)
			if lost := time.Duration(last-end) * time.Millisecond; lost > 3*time.Second {
				t.Errorf("the site goes back by %v", lost)
			}
			if kept := l.momentAt(end).Writes; kept < reported || reported == 0 {
				t.Errorf("the stores had reported %d writes as logged, and the site keeps %d", reported, kept)
			}
		}))
	}
}

// Writes go on meanwhile if another copy keeps up. A power cut loses them here, so the store must not report them as logged.
func TestAStoreThatCrashesWhileASyncHangsLacksOnlyTheLastWrites(t *testing.T) {
	for name, unsyncedKept := range map[string]int{"the process crashes": 100, "the power fails": 0} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			l := newLedger(t, 500, time.Hour)
			var hangs atomic.Bool
			returns := make(chan struct{})
			stores := l.startWithRedoFault("one", func(int) error {
				if hangs.Load() {
					<-returns
				}
				return nil
			})
			s := stores[0]
			l.workFor(2 * time.Second)
			hangs.Store(true)
			last := l.workFor(8 * time.Second)
			s.await(last)
			reported := s.report().Logged.Writes
			left := s.memoryDisk().CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedKept, RNG: rand.New(rand.NewPCG(1, 2))})
			close(returns)
			s.crash()
			s.log.silent.Store(true)
			time.Sleep(reportEvery)
			stores[0] = s.restartOn(left)
			end := l.recoverFrom(stores)
			if lost := time.Duration(last-end) * time.Millisecond; unsyncedKept > 0 && lost > 1500*time.Millisecond {
				t.Errorf("the site goes back by %v", lost)
			}
			if kept := l.momentAt(end).Writes; kept < reported || reported == 0 {
				t.Errorf("the store had reported %d writes as logged, and keeps %d", reported, kept)
			}
			l.expectSiteAt(stores, end)
		}))
	}
}

func TestAStoreReportsNothingPastAGapInItsRedoLogAndClosesItSoon(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		l := newLedger(t, 500, time.Hour)
		var full atomic.Bool
		stores := l.startWithRedoFault("one", func(int) error {
			if full.Load() {
				return syscall.ENOSPC
			}
			return nil
		})
		s := stores[0]
		l.workFor(3 * time.Second)
		full.Store(true)
		l.workFor(time.Second)
		before := s.report().Logged
		if l.workFor(300 * time.Millisecond); s.report().Logged.Writes > max(before.Writes, s.databases.Current().Flushed().Writes) {
			t.Fatalf("it reports %+v after %+v, and has logged nothing since", s.report().Logged, before)
		}
		full.Store(false)
		last := l.workFor(4 * time.Second)
		l.loseLog(stores, func() int { return 0 })
		if lost := time.Duration(last-l.recoverFrom(stores)) * time.Millisecond; lost > 1500*time.Millisecond {
			t.Errorf("four seconds after the gap, the site goes back by %v", lost)
		}
	})
}

func TestAStoreThatCrashesAgainWhileItReplaysKeepsWhatItHadLogged(t *testing.T) {
	for name, secondLoss := range map[string]func(*ledger, []*running){
		"it crashes": func(l *ledger, stores []*running) { l.loseLog(stores, func() int { return 0 }) },
		"it runs on": func(l *ledger, stores []*running) { l.log("two").silent.Store(true); time.Sleep(time.Second) },
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			l := newLedger(t, 500, time.Hour)
			l.BeginTerm(3, 77)
			flushed := l.work(2)
			stores := l.startWithoutFlushes("two")
			l.work(20)
			logged := l.workUntilLogged(stores)
			l.tuning.FlushEvery = 100 * time.Millisecond
			for i, s := range stores {
				disk, through := s.crash(), flushed+(logged-flushed)*logpos.Index(2-i)/3
				l.log("two").end.Store(uint64(flushed))
				stores[i] = s.restartOn(disk)
				for index := flushed; index <= through; index++ { // slowly, so that segments end on the way
					l.log("two").end.Store(uint64(index))
					time.Sleep(20 * time.Millisecond)
				}
				l.eventually("it has flushed a part again", func() bool { r := stores[i].report(); return r.Applied.Index == through && r.Flushed > flushed })
				time.Sleep(time.Second)
			}
			secondLoss(l, stores)
			if end := l.recoverFrom(stores); end != logged {
				t.Fatalf("they go on from index %d, and had logged %d", end, logged)
			}
			l.expectSiteAt(stores, logged)
		}))
	}
}

func TestTheRedoLogLeadsOnFromItsTailAfterAReplay(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		l := newLedger(t, 500, time.Hour)
		l.BeginTerm(3, 77)
		l.work(2)
		stores := l.startWithoutFlushes("two")
		for range 3 {
			l.work(20)
			for i, s := range stores {
				stores[i] = s.restartOn(s.crash())
			}
		}
		l.expectNothingLoggedIsLost(stores)
	})
}
