package hoststat

import "time"

// A clock is stopped if it takes over clockTimeout to advance by clockStep. At a quarter
// of true speed, even the longest grant ends in time for writes to resume within 10 s.
const clockStep, clockTimeout = 500 * time.Millisecond, 2 * time.Second

// Clock judges another host's monotonic clock by the readings in its answers.
type Clock struct {
	reading time.Duration // from which the next step is counted
	came    time.Duration // when that arrived
	stopped bool
}

// Observe takes a reading that was made between the times asked and came, on the observer's clock.
// It counts only the time that surely passed between two readings, so no delay of an answer speaks against a clock.
func (c *Clock) Observe(reading, asked, came time.Duration) {
	if !c.Known() || reading < c.reading || reading-c.reading >= clockStep { // a restart begins a clock afresh
		*c = Clock{reading: reading, came: came}
	}
	c.stopped = c.stopped || asked-c.came > clockTimeout
}

// Known reports whether the host has ever given a reading.
func (c *Clock) Known() bool { return c.reading != 0 }

// Stopped reports a clock that stands still, or nearly so.
func (c *Clock) Stopped() bool { return c.stopped }
