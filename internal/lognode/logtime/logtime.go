// Package logtime chooses the time that a leader stamps on its entries.
//
// Holds expire and ids are forgotten by that time, and it can never be taken
// back. One wall clock that is a day ahead would have every id forgotten, and a
// retry paid again. So the log follows the median of the places' clocks.
//
// Invariant: the log's time leaps far only to a reading that more than half of
// the places in touch, and at least two, have reached. Otherwise it runs by the
// leader's own elapsed time, so it does not stand still for long either. But it
// runs no faster than the others' clocks do, since the leader's may be racing.
package logtime

import (
	"slices"
	"sync"
	"time"

	"holdout/internal/engine"
)

const (
	// heardWithin is how long another place's reading is of use.
	heardWithin = time.Second
	// closeEnough covers a reading's trip. Within it the leader's own clock is
	// used, which is smoother than the median.
	closeEnough = 250 * time.Millisecond
	// worthWaiting is how far ahead the log may be, and still wait for the clocks.
	worthWaiting = 600 * time.Millisecond
	// longestStride bounds the elapsed time that the leader believes on its own word.
	longestStride = 250 * time.Millisecond
	// plausibleVacancy covers an election or a restart.
	plausibleVacancy = 15 * time.Second
)

// Clocks holds the other places' latest readings. It is safe for concurrent use.
type Clocks struct {
	mu       sync.Mutex
	readings []reading
}

type reading struct {
	place string
	wall  engine.Time
	at    time.Duration // on our monotonic clock
}

// Observe notes the wall clock of another place.
func (c *Clocks) Observe(now time.Duration, place string, wall engine.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readings = slices.DeleteFunc(c.readings, func(r reading) bool { return r.place == place })
	c.readings = append(c.readings, reading{place, wall, now})
}

// Agreed is the time of day by most clocks, ours included, or zero if no other
// is in touch. A tie goes to the earlier: late expiry does less harm than early.
func (c *Clocks) Agreed(now time.Duration, own engine.Time) engine.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	walls := append(make([]engine.Time, 0, 16), own)
	for _, r := range c.readings {
		if age := now - r.at; age <= heardWithin {
			walls = append(walls, r.wall+engine.Time(age))
		}
	}
	if len(walls) == 1 {
		return 0
	}
	slices.Sort(walls)
	median := walls[(len(walls)-1)/2]
	if time.Duration(own-median).Abs() <= closeEnough {
		return own
	}
	return median
}

// Pace is the log's time during one leadership.
type Pace struct {
	time engine.Time
	at   time.Duration
	// ahead is by how much it has given up waiting for the clocks. It gains no more on them.
	ahead engine.Time
}

// Resume starts from the time at the end of the log. A new leader that hears
// nobody still counts the vacancy by its own clock, if that is a plausible one
// or the log is new.
func Resume(now time.Duration, last, own, agreed engine.Time) Pace {
	if agreed == 0 && (last == 0 || time.Duration(own-last) <= plausibleVacancy) {
		last = max(last, own)
	}
	return Pace{time: last, at: now}
}

// Advance returns the log's time now, given what Clocks.Agreed says.
func (p *Pace) Advance(now time.Duration, agreed engine.Time) engine.Time {
	byOwn := p.time + engine.Time(min(now-p.at, longestStride))
	switch p.at = now; {
	case agreed == 0:
		p.time = byOwn
	case p.time > agreed+p.ahead+engine.Time(worthWaiting):
		p.time, p.ahead = byOwn, byOwn-agreed
	default:
		p.time = max(p.time, agreed, min(byOwn, agreed+p.ahead))
		if p.time == agreed { // the clocks have caught up
			p.ahead = 0
		}
	}
	return p.time
}
