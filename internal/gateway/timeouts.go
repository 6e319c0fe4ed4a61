package gateway

import (
	"time"

	"holdout/internal/gateway/admission"
)

const (
	// Clients count as timing out once manyTimeouts of them have done so within timeoutPeriod, at one relay.
	manyTimeouts, timeoutPeriod = 100, 100 * time.Millisecond
	// timeoutMemory is how long that counts after the last sign of it.
	timeoutMemory = time.Second
)

// timeouts notices when clients give up in large numbers, and learns how long they wait.
// The windows' usual targets may be longer than that, and then every answer would come too late.
type timeouts struct {
	count  int
	period time.Duration // when the count began
	until  time.Duration // when they no longer matter
	length time.Duration // smoothed
}

// note takes in a client that has given up after waiting so long.
func (t *timeouts) note(waited, now time.Duration) {
	if waited < admission.LeastTimeout {
		return
	}
	if now-t.period > timeoutPeriod {
		t.count, t.period = 0, now
	}
	t.length += (waited - t.length) / 16
	if t.count++; t.count >= manyTimeouts {
		t.until = now + timeoutMemory
	}
}

// prolong keeps what has been learnt. Clients that are refused in time no longer time out, but would as soon as the delays grew again.
func (t *timeouts) prolong(now time.Duration) {
	if now < t.until {
		t.until = now + timeoutMemory
	}
}

// scale is the part of the usual delays that may remain, if what is admitted is to be answered before the clients time out.
func (t *timeouts) scale(floor, now time.Duration) float64 {
	if now >= t.until {
		return 1
	}
	return min(max(float64(t.length-floor)/2/float64(writeDelayTarget), 0.125), 1)
}
