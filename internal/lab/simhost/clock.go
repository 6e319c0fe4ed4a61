package simhost

import (
	"sync"
	"time"
)

// Clock is a machine's clock, which can stop, jump and run at any rate.
type Clock struct {
	mu    sync.Mutex
	since time.Time // of the last change
	rate  float64
	drift float64 // the monotonic reading's own rate, on top of that
	// The readings at that time.
	monotonic time.Duration
	wall      time.Time
}

// NewClock makes a clock whose time of day is right. Its monotonic reading begins at origin, and runs at drift times true time.
func NewClock(origin time.Duration, drift float64) *Clock {
	return &Clock{since: time.Now(), rate: 1, drift: drift, monotonic: origin, wall: time.Now()}
}

func (c *Clock) elapsed() time.Duration { return time.Duration(c.rate * float64(time.Since(c.since))) }

func (c *Clock) drifted(d time.Duration) time.Duration { return time.Duration(c.drift * float64(d)) }

// Monotonic implements clock.Clock.
func (c *Clock) Monotonic() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.monotonic + c.drifted(c.elapsed())
}

// Wall implements clock.Clock.
func (c *Clock) Wall() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.wall.Add(c.elapsed())
}

func (c *Clock) change(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	elapsed := c.elapsed()
	c.since, c.monotonic, c.wall = time.Now(), c.monotonic+c.drifted(elapsed), c.wall.Add(elapsed)
	f()
}

// Ahead is by how much the time of day is later than it should be.
func (c *Clock) Ahead() time.Duration { return time.Until(c.Wall()) }

// Rate is what SetRate was last given.
func (c *Clock) Rate() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.rate
}

// SetRate has both readings run at a multiple of true time. Zero stops them.
func (c *Clock) SetRate(rate float64) { c.change(func() { c.rate = rate }) }

// Jump moves the monotonic reading forward.
func (c *Clock) Jump(by time.Duration) { c.change(func() { c.monotonic += by }) }

// SetWall puts the time of day ahead of true time by so much.
func (c *Clock) SetWall(ahead time.Duration) { c.change(func() { c.wall = time.Now().Add(ahead) }) }
