package linkstat

import "time"

const (
	// steadyAfter is how long a limit must have stood without rising, before anybody chooses a leader or a seat by it.
	steadyAfter = 3 * time.Second
	// firstWindow is a little less than TCP sends in its first round trip. Shorter round trips than
	// shortestTrip count as that, so that a reading of 1 Mbit/s or more is never trusted at once.
	firstWindow, shortestTrip = 10_000, 80 * time.Millisecond
)

// Limit follows what a link is seen to carry in one direction. A TCP connection that is still speeding up shows limits too, but they rise.
type Limit struct {
	least uint64        // since it last rose by a quarter; zero if there is no limit
	since time.Duration // that rise, or its first showing
}

// Note takes a reading in bytes a second, or zero if no limit shows.
func (l *Limit) Note(rate uint64, now time.Duration) {
	if rate == 0 || rate > l.least+l.least/4 {
		*l = Limit{rate, now}
	}
	l.least = min(l.least, rate)
}

// Steady reports that the last reading is the link's, and not the connection's: it has stood, or is too low for a slow start.
func (l *Limit) Steady(roundTrip, now time.Duration) bool {
	return now-l.since >= steadyAfter || float64(l.least)*max(roundTrip, shortestTrip).Seconds() < firstWindow
}
