package votingsim

import "time"

// A clock is one host's monotonic clock. It runs on while the host is paused
// or down, and after a step backwards it stands still instead of going back.
type clock struct {
	set     time.Duration // the true time of the last adjustment
	reading time.Duration // what it would have shown then, could it go back
	floor   time.Duration // what it did show then
	ppm     int64         // how fast it runs, in parts per million gained
}

func (c *clock) read(now time.Duration) time.Duration { return max(c.floor, c.raw(now)) }

func (c *clock) raw(now time.Duration) time.Duration {
	elapsed := now - c.set
	return c.reading + elapsed + elapsed/1e6*time.Duration(c.ppm) + elapsed%1e6*time.Duration(c.ppm)/1e6
}

func (c *clock) step(now, by time.Duration) {
	c.floor, c.reading, c.set = c.read(now), c.raw(now)+by, now
}

func (c *clock) setRate(now time.Duration, ppm int64) {
	c.step(now, 0)
	c.ppm = ppm
}
