package transfer

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"holdout/internal/store/storeconf"
)

func TestAChangeOfTheRateEndsTheWaitsOfTheOldOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shared throttle
		var rate atomic.Int64
		rate.Store(1)
		began := time.Now()
		time.AfterFunc(5*time.Second, func() { rate.Store(pacedChunkBytes) })
		for range 3 {
			shared.pass(t.Context(), pacedChunkBytes, rate.Load)
		}
		if took := time.Since(began); (took - 8*time.Second).Abs() > 2*storeconf.PollEvery {
			t.Fatalf("three pieces of a second each, and 5 s at a standstill, took %v", took)
		}
	})
}
