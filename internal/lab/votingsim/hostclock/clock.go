// Package hostclock is the clock of a simulated host, which can run fast or slow and be stepped. Each now is the true time.
package hostclock

import "time"

// A Clock is one host's monotonic clock. It runs on while the host is paused
// or down, and after a step backwards it stands still instead of going back.
type Clock struct {
	set     time.Duration // the true time of the last adjustment
	reading time.Duration // what it would have shown then, could it go back
	floor   time.Duration // what it did show then
	ppm     int64         // how fast it runs, in parts per million gained
}

// New gives a clock that shows a reading now, and runs at true speed.
func New(now, reading time.Duration) Clock { return Clock{set: now, reading: reading} }

// Read never goes back.
func (c *Clock) Read(now time.Duration) time.Duration { return max(c.floor, c.raw(now)) }

func (c *Clock) raw(now time.Duration) time.Duration {
	elapsed := now - c.set
	return c.reading + elapsed + elapsed/1e6*time.Duration(c.ppm) + elapsed%1e6*time.Duration(c.ppm)/1e6
}

// Arrears is how far the clock must run before its reading moves again. It is not above zero unless the clock stands still.
func (c *Clock) Arrears(now time.Duration) time.Duration { return c.floor - c.raw(now) }

// Step sets the clock forward or back.
func (c *Clock) Step(now, by time.Duration) {
	c.floor, c.reading, c.set = c.Read(now), c.raw(now)+by, now
}

// Rate is in parts per million gained.
func (c *Clock) Rate() int64 { return c.ppm }

// SetRate counts from now on.
func (c *Clock) SetRate(now time.Duration, ppm int64) {
	c.Step(now, 0)
	c.ppm = ppm
}
