package upstream

import "time"

const (
	// minTimeout outlasts the 200 ms in which a leader notices a dead store at its site, so that the first repeat finds another copy.
	minTimeout = 250 * time.Millisecond
	// maxTimeout leaves room for a repeat within the default deadline of 10 s.
	maxTimeout = 4 * time.Second
)

// RoundTrip follows how long answers take, to tell a lost request from a slow one.
type RoundTrip struct{ Smoothed time.Duration }

func (t *RoundTrip) observe(sample time.Duration) { t.Smoothed += (sample - t.Smoothed) / 4 }

// timeout is how long to wait for an answer. It doubles with each wait in
// vain, so that a link that is only slow does not fill with repeats.
func (t *RoundTrip) timeout(timeouts int) time.Duration {
	return min(max(3*t.Smoothed, minTimeout)<<min(timeouts, 4), maxTimeout)
}
