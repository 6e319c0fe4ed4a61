package store

import (
	"context"
	"sync"
	"time"

	"holdout/internal/clock"
)

// throttle shares a rate among all who use it, in the order in which they ask.
type throttle struct {
	mu        sync.Mutex
	busyUntil time.Time
}

// throttleSlack is how much unused time may be made up for, so that the work
// between two calls does not come off the rate.
const throttleSlack = 50 * time.Millisecond

// pass waits for the time that some bytes take, and reports whether ctx has outlasted it.
func (t *throttle) pass(ctx context.Context, bytes int, bytesPerSecond int64) bool {
	t.mu.Lock()
	if earliest := time.Now().Add(-throttleSlack); t.busyUntil.Before(earliest) {
		t.busyUntil = earliest
	}
	t.busyUntil = t.busyUntil.Add(time.Duration(bytes) * time.Second / time.Duration(bytesPerSecond))
	wait := time.Until(t.busyUntil)
	t.mu.Unlock()
	return clock.Sleep(ctx, wait)
}
