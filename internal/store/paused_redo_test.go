package store

import (
	"fmt"
	"testing"
	"time"

	"holdout/internal/lab/known"
	"holdout/internal/lab/simtest"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/storedir"
)

// sharedFlushEntries is the period of the shared flushes in these tests, where an entry takes a millisecond of the log's time.
const sharedFlushEntries = 600

// startRedundantSite returns once the stores have paused their redo logs.
func (l *ledger) startRedundantSite() []*running {
	l.BeginTerm(3, 77) // without a mark, a start would take a gap in the redo log for the work of release 1.0.0
	l.work(1)
	l.log("two").redundant.Store(true)
	stores := l.startSite("two")
	for _, s := range stores {
		l.eventually("the redo log is paused", func() bool {
			l.work(1)
			return s.databases.Current().IsRedoLogPaused()
		})
	}
	return stores
}

// workThroughSharedFlushes lets the log's time pass at about the pace of the clock, with a few writes.
func (l *ledger) workThroughSharedFlushes(n int) {
	for end := int(l.Last()) + n*sharedFlushEntries; int(l.work(1)) < end; {
		for range 8 {
			l.Add()
		}
	}
}

func (s *running) redoFiles() []string {
	names, _ := s.Dir.Files.List(checkpoint.Of(s.databases.Current()).Path())
	return storedir.WithPrefix(names, checkpoint.RedoPrefix)
}

func TestStoresWithoutRedoLogsStillShareARecentPosition(t *testing.T) {
	simtest.Run(t, testStoresWithoutRedoLogsStillShareARecentPosition)
}

func testStoresWithoutRedoLogsStillShareARecentPosition(t *testing.T) {
	l := newLedger(t, 500, time.Hour)
	stores := l.startRedundantSite()
	l.workThroughSharedFlushes(3)
	for _, s := range stores {
		if files := s.redoFiles(); len(files) > 0 || len(s.checkpoints()) > 2 {
			t.Errorf("%s keeps the redo files %q and %d checkpoints", s.self, files, len(s.checkpoints()))
		}
	}
	last := l.Last()
	l.loseLog(stores, func() int { return 30 })
	end := l.recoverFrom(stores)
	if end+2*sharedFlushEntries < last {
		t.Errorf("they go back from index %d to %d", last, end)
	}
	l.expectSiteAt(stores, end)
}

func TestASiteThatIsLeftWithFewVotersKeepsAllThatItsStoresHadLogged(t *testing.T) {
	simtest.Run(t, testASiteThatIsLeftWithFewVotersKeepsAllThatItsStoresHadLogged)
}

func testASiteThatIsLeftWithFewVotersKeepsAllThatItsStoresHadLogged(t *testing.T) {
	l := newLedger(t, 500, time.Hour)
	l.tuning.FlushEvery = 5 * time.Second
	stores := l.startRedundantSite()
	l.work(30)
	l.log("two").redundant.Store(false)
	last := l.work(200) // two seconds
	for _, s := range stores {
		l.eventually("all has left the buffer", func() bool { return s.databases.Current().CommittedIndex() == last })
	}
	l.loseLog(stores, func() int { return 0 })
	if end := l.recoverFrom(stores); end != last {
		t.Fatalf("they go on from index %d, not %d", end, last)
	}
	l.expectSiteAt(stores, last)
}

func TestStoresResumeTheirRedoLogsAndFlushWhenEntriesStopComing(t *testing.T) {
	simtest.Run(t, testStoresResumeTheirRedoLogsAndFlushWhenEntriesStopComing)
}

func testStoresResumeTheirRedoLogsAndFlushWhenEntriesStopComing(t *testing.T) {
	l := newLedger(t, 500, time.Hour)
	l.tuning.FlushEvery = 1000 * time.Hour
	stores := l.startRedundantSite()
	last := l.work(5)
	time.Sleep(3 * time.Second)
	for _, s := range stores {
		if d := s.databases.Current(); d.IsRedoLogPaused() || d.FlushedIndex() != last {
			t.Errorf("%s has flushed %d of %d entries, and its redo log is paused: %t", s.self, d.FlushedIndex(), last, d.IsRedoLogPaused())
		}
	}
}

func TestStoresThatCrashWithTheirLogLoseAtMostThreeSeconds(t *testing.T) {
	crash := func(t *testing.T, manyVoters bool) error {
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
			return fmt.Errorf("the site goes back by %v", lost)
		}
		return nil
	}
	t.Run("with two voters", simtest.Subtest(func(t *testing.T) {
		if err := crash(t, false); err != nil {
			t.Error(err)
		}
	}))
	t.Run("with three", simtest.Subtest(func(t *testing.T) {
		known.Bug(t, "paused-redo-log-loses-more", "goes back by", crash(t, true))
	}))
}
