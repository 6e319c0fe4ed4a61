package store

import (
	"testing"
	"time"

	"holdout/internal/lab/simtest"
)

func TestStoresThatCrashThreeSecondsAfterTheLastEntryLoseNothing(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		l := newLedger(t, 500, time.Hour)
		l.tuning.FlushEvery = 10 * time.Second // so that none is due after the first
		stores := l.startRedundantSite()
		last := l.work(5)
		time.Sleep(3 * time.Second)
		l.loseLog(stores, func() int { return 0 })
		if end := l.recoverFrom(stores); end != last {
			t.Fatalf("they go on from index %d, not %d", end, last)
		}
		l.expectSiteAt(stores, last)
	})
}
