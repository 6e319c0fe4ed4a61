package hoststat

import "time"

// Multiples of a backoff's base wait.
const (
	// LongestWait is 30 s of probation by default, so a site that is mended at last still votes within a minute.
	LongestWait = 6
	// With one or two voters another copy is worth more than a quiet log.
	LongestWaitWhenExposed = 3
	// forgivenAfter is four of the longest waits, so a fault that comes back just after one of them is still remembered.
	forgivenAfter = 24
)

// Backoff asks more patience of a host each time it lets the cluster down, so
// that a fault with any short period soon stops causing changes. Every site
// keeps its own from what it sees, so a new leader has the history too.
type Backoff struct {
	strikes int
	last    time.Duration
}

func (d *Backoff) Strike(now, base time.Duration) {
	if now-d.last > forgivenAfter*base {
		d.strikes = 0
	}
	d.strikes, d.last = min(d.strikes+1, LongestWait), now
}

// StrikeHard counts a relapse double. The few milliseconds that a better leader
// saves are not worth a handover for each cut of a slowly flapping link.
func (d *Backoff) StrikeHard(now, base time.Duration) {
	if d.Strike(now, base); d.strikes > 1 {
		d.Strike(now, base)
	}
}

// Standing is the number of strikes that have not been forgiven.
func (d *Backoff) Standing(now, base time.Duration) int {
	if now-d.last > forgivenAfter*base {
		return 0
	}
	return d.strikes
}

// Wait is base after one strike or none, and doubles with each further one.
func (d *Backoff) Wait(now, base time.Duration, longest int) time.Duration {
	if d.Standing(now, base) == 0 {
		return base
	}
	return base * time.Duration(min(1<<(d.strikes-1), longest))
}

// Waiting reports whether the wait after the last strike has yet to end.
func (d *Backoff) Waiting(now, base time.Duration, longest int) bool {
	return d.strikes > 0 && now-d.last < d.Wait(now, base, longest)
}

// LastStrike is the time of the latest strike.
func (d *Backoff) LastStrike() time.Duration { return d.last }
