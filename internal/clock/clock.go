// Package clock gives a server the time that its decisions rest on, so that a test
// or the demo can move it. Pauses and the timeouts of sockets go by real time.
package clock

import "time"

// Clock reads the time. It is safe for concurrent use.
type Clock interface {
	// Monotonic never goes back, and counts time that the machine spent
	// suspended. Go's own monotonic clock does not, so a lease measured with it
	// could outlive its promises. The origin is arbitrary.
	Monotonic() time.Duration
	// Wall is the time of day. It may jump either way.
	Wall() time.Time
}

// System is the machine's clock.
func System() Clock { return system{} }

type system struct{}

func (system) Wall() time.Time { return time.Now() }

// HearsayLife is for how long, by its timers, a process tells operators of a leader that it no longer hears.
// Its clock ends that much sooner, unless it stands still. The word would then bar a recovery for good.
const HearsayLife = 3 * time.Second
