package voting

import "time"

// Multiples of a backoff's base wait.
const (
	longestWait = 6
	// With one or two voters another copy is worth more than a quiet log.
	longestWaitWhenExposed = 3
	forgivenAfter          = 24
)

// backoff asks more patience of a host each time it lets the cluster down, so
// that a fault with any short period soon stops causing changes. Every site
// keeps its own from what it sees, so a new leader has the history too.
type backoff struct {
	strikes int
	last    time.Duration
}

func (d *backoff) strike(now, base time.Duration) {
	if now-d.last > forgivenAfter*base {
		d.strikes = 0
	}
	d.strikes, d.last = min(d.strikes+1, longestWait), now
}

// strikeHard counts a relapse double. The few milliseconds that a better leader
// saves are not worth a handover for each cut of a slowly flapping link.
func (d *backoff) strikeHard(now, base time.Duration) {
	if d.strike(now, base); d.strikes > 1 {
		d.strike(now, base)
	}
}

// standing is the number of strikes that have not been forgiven.
func (d *backoff) standing(now, base time.Duration) int {
	if now-d.last > forgivenAfter*base {
		return 0
	}
	return d.strikes
}

// wait is base after one strike or none, and doubles with each further one.
func (d *backoff) wait(now, base time.Duration, longest int) time.Duration {
	if d.standing(now, base) == 0 {
		return base
	}
	return base * time.Duration(min(1<<(d.strikes-1), longest))
}
