package gateway

import "time"

const (
	// Clients count as timing out once manyTimeouts of them have done so within timeoutPeriod, at one relay.
	manyTimeouts, timeoutPeriod = 100, 100 * time.Millisecond
	// timeoutMemory is how long that counts after the last sign of it.
	timeoutMemory = time.Second
	// leastTimeout is below any that a client across a network can have.
	leastTimeout = 50 * time.Millisecond
)

// timeouts notices when clients give up in large numbers, and learns how long they wait.
// The windows' usual targets may be longer than that, and then every answer would come too late.
type timeouts struct {
	count  int
	period time.Duration // when the count began
	until  time.Duration // when they no longer matter
	length time.Duration // smoothed
}

// note takes in a client that has closed its connection after waiting so long.
func (t *timeouts) note(waited, now time.Duration) {
	if waited < leastTimeout {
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

// delayTarget scales a path's usual target down, so that what is admitted is answered before the clients time out.
func (t *timeouts) delayTarget(usual, floor, now time.Duration) time.Duration {
	if now >= t.until {
		return usual
	}
	scale := float64(t.length-floor) / 2 / float64(writeDelayTarget)
	return time.Duration(float64(usual) * min(max(scale, 0.125), 1))
}
