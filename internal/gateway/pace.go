package gateway

import "time"

// flushGap is how long to gather commands after sending so many. The first after
// a pause leaves at once. A message costs every process on its way about as much
// as a hundred commands, so the gap grows with the load, up to a small part of a wait.
func flushGap(commands int) time.Duration {
	const least, each, most = 500 * time.Microsecond, 2 * time.Microsecond, 2 * time.Millisecond
	return min(least+time.Duration(commands)*each, most)
}

const (
	minPatience = 250 * time.Millisecond
	maxPatience = 4 * time.Second
)

// roundTrip follows how long answers take, to tell a lost request from a slow one.
type roundTrip struct{ smoothed time.Duration }

func (t *roundTrip) observe(sample time.Duration) { t.smoothed += (sample - t.smoothed) / 4 }

// patience is how long to wait for an answer. It doubles with each wait in
// vain, so that a link that is only slow does not fill with repeats.
func (t *roundTrip) patience(timeouts int) time.Duration {
	return min(max(3*t.smoothed, minPatience)<<min(timeouts, 4), maxPatience)
}
