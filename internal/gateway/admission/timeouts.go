package admission

import "time"

const (
	// Clients count as timing out once ManyTimeouts of them have done so within TimeoutPeriod, at one shard.
	ManyTimeouts, TimeoutPeriod = 100, 100 * time.Millisecond
	// timeoutMemory is how long that counts after the last sign of it.
	timeoutMemory = time.Second
)

// Timeouts notices when clients give up in large numbers, and learns how long they wait.
// The windows' usual targets may be longer than that, and then every answer would come too late.
type Timeouts struct {
	count  int
	period time.Duration // when the count began
	until  time.Duration // when they no longer matter
	length time.Duration // smoothed
}

// Note takes in a client that has given up after waiting so long.
func (t *Timeouts) Note(waited, now time.Duration) {
	if waited < LeastTimeout {
		return
	}
	if now-t.period > TimeoutPeriod {
		t.count, t.period = 0, now
	}
	t.length += (waited - t.length) / 16
	if t.count++; t.count >= ManyTimeouts {
		t.until = now + timeoutMemory
	}
}

// Prolong keeps what has been learnt. Clients that are refused in time no longer time out, but would as soon as the delays grew again.
func (t *Timeouts) Prolong(now time.Duration) {
	if now < t.until {
		t.until = now + timeoutMemory
	}
}

// Frequent reports that clients are timing out in large numbers.
func (t *Timeouts) Frequent(now time.Duration) bool { return now < t.until }

// Haste is the part of the usual delays that must go, if what is admitted is to be answered before the clients time out.
func (t *Timeouts) Haste(floor, now time.Duration) float64 {
	if now >= t.until {
		return 0
	}
	return 1 - min(max(float64(t.length-floor)/2/float64(WriteDelayTarget), 0.125), 1)
}
