package upstream

import "time"

const (
	minPatience = 250 * time.Millisecond
	maxPatience = 4 * time.Second
)

// RoundTrip follows how long answers take, to tell a lost request from a slow one.
type RoundTrip struct{ Smoothed time.Duration }

func (t *RoundTrip) observe(sample time.Duration) { t.Smoothed += (sample - t.Smoothed) / 4 }

// patience is how long to wait for an answer. It doubles with each wait in
// vain, so that a link that is only slow does not fill with repeats.
func (t *RoundTrip) patience(timeouts int) time.Duration {
	return min(max(3*t.Smoothed, minPatience)<<min(timeouts, 4), maxPatience)
}
