package linkstat

import "time"

// flaps remembers that a link keeps failing. One outage is forgiven as soon as it is over. But between
// two outages a flapping link looks just as sound, and status must not count on it then.
//
// Only time in which another site could reach the host counts as an outage of the link.
// So a host that restarts or pauses again and again casts no doubt on its links.
type flaps struct {
	cut        time.Duration // for how much of the present silence another site has reached the host
	restored   time.Duration // when the last outage ended, or zero
	doubtUntil time.Duration
}

const (
	// leastCut is longer than another site can go on reporting a host that has died.
	leastCut = time.Second
	// flapMemory is how long a link must last between two outages for them to be unrelated.
	flapMemory = 40 * time.Second
)

// noteAnswer takes in an answer, and when the one before came. A link that failed again is
// doubted until it has lasted twice as long as it did between its last two outages.
func (f *flaps) noteAnswer(previous, now time.Duration) {
	if f.cut >= leastCut {
		if lasted := previous - f.restored; f.restored != 0 && lasted < flapMemory {
			f.doubtUntil = max(f.doubtUntil, now+min(2*lasted+outage, flapMemory))
		}
		f.restored = now
	}
	f.cut = 0
}
