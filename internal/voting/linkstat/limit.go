package linkstat

import "time"

const (
	// steadyAfter is how long a limit must have stood without rising, before anybody chooses a leader or a seat by it.
	// A window that grows by only 5% in a round trip of 300 ms rises within that: see TestAWindowThatOpensVerySlowlyIsNotTakenForAThinLink.
	steadyAfter = 3 * time.Second
	// steadyAfterFall replaces that for a link that has just carried more. It is two of the policy's rounds, so a rise
	// restarts the wait for a handover, and a connection that recovers from lost packets moves nothing.
	steadyAfterFall = 200 * time.Millisecond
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
func (l *Limit) Steady(fell bool, roundTrip, now time.Duration) bool {
	stood := now - l.since
	return stood >= steadyAfter || fell && stood >= steadyAfterFall || float64(l.least)*max(roundTrip, shortestTrip).Seconds() < firstWindow
}
