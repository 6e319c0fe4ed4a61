package store

import (
	"testing"
	"time"

	"holdout/internal/lab/simtest"
	"holdout/internal/store/checkpoint"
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
