package admission

import "time"

const (
	// Clients count as timing out once ManyTimeouts of them have done so within TimeoutPeriod, at one shard.
	ManyTimeouts, TimeoutPeriod = 100, 100 * time.Millisecond
	// timeoutMemory is how long that counts after the last sign of it.
	timeoutMemory = time.Second
)

// Timeouts notices when clients give up in large numbers, for the [AcceptBacklog].
type Timeouts struct {
	count  int
	period time.Duration // when the count began
	until  time.Duration // when they no longer matter
}

// Note takes in a client that has given up after waiting so long.
func (t *Timeouts) Note(waited, now time.Duration) {
	if waited < LeastTimeout {
		return
	}
	if now-t.period > TimeoutPeriod {
		t.count, t.period = 0, now
	}
	if t.count++; t.count >= ManyTimeouts {
		t.until = now + timeoutMemory
	}
}

// Frequent reports that clients are timing out in large numbers.
func (t *Timeouts) Frequent(now time.Duration) bool { return now < t.until }
