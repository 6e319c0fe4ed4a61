package transfer

import (
	"cmp"
	"context"
	"sync"
	"time"

	"holdout/internal/clock"
	"holdout/internal/store/storeconf"
)

// throttle shares a rate among all who use it, in the order in which they ask.
type throttle struct {
	slack time.Duration // if zero, ThrottleSlack

	mu        sync.Mutex
	busyUntil time.Time
	rate      int64 // at which that was booked
}

// ThrottleSlack is how much unused time may be made up for, so that the work
// between two calls does not come off the rate.
const ThrottleSlack = 50 * time.Millisecond

// pass waits for the time that some bytes take, and reports whether ctx has outlasted it.
// A change of the rate cancels all that was booked, and whoever waits books again.
func (t *throttle) pass(ctx context.Context, bytes int, bytesPerSecond func() int64) bool {
	for {
		rate := bytesPerSecond()
		for until := t.book(bytes, rate); bytesPerSecond() == rate; {
			wait := time.Until(until)
			if outlasted := clock.Sleep(ctx, min(wait, storeconf.PollEvery)); !outlasted || wait <= storeconf.PollEvery {
				return outlasted
			}
		}
	}
}

func (t *throttle) book(bytes int, rate int64) (until time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if earliest := time.Now().Add(-cmp.Or(t.slack, ThrottleSlack)); t.busyUntil.Before(earliest) || t.rate != rate {
		t.busyUntil, t.rate = earliest, rate
	}
	t.busyUntil = t.busyUntil.Add(time.Duration(bytes) * time.Second / time.Duration(rate))
	return t.busyUntil
}
