package clock

import (
	"context"
	"time"
)

// Sleep waits for d of real time, or until ctx ends, and reports whether to go on.
// It is for pauses between attempts, in which a millisecond does not matter.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
