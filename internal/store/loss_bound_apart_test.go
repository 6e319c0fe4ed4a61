package store

import (
	"testing"
	"time"

	"holdout/internal/lab/simtest"
)

func TestStoresThatCrashApartWhileThreeSitesVoteShareARecentPosition(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		l := newLedger(t, 500, time.Hour)
		stores := l.startRedundantSite()
		for end := l.Last() + 1800; l.work(1) < end; {
			for range 8 {
				l.Add()
			}
		}
		last := l.Last()
		l.loseLog(stores, func() int { return 30 })
		end := l.recoverFrom(stores)
		if end+1200 < last {
			t.Errorf("they go back from index %d to %d", last, end)
		}
		l.expectSiteAt(stores, end)
	})
}
