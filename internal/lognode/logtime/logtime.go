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
//
// Invariant: while all clocks are right, a command runs at the leader's own time,
// however slow the links. A deadline that was set while the log's time lagged
// would come early when it caught up. So a clock is read by a round trip, which
// tells a late answer from a clock that is behind.
package logtime

import (
	"slices"
	"sync"
	"time"

	"holdout/internal/engine"
)

// AskEvery is how often each log should ask the other places for the time.
const AskEvery = 200 * time.Millisecond

const (
	// longestTrip is the round trip beyond which a reading says too little.
	longestTrip = 3 * time.Second
	// heardWithin is how long another place's reading is of use.
	heardWithin = time.Second
	// closeEnough is how far the leader's own clock may be from the others and still
	// be used. It is smoother than their median.
	closeEnough = 250 * time.Millisecond
	// worthWaiting is how far ahead the log may be, and still wait for the clocks.
	worthWaiting = 600 * time.Millisecond
	// longestStride bounds the elapsed time that the leader believes on its own word.
	longestStride = 250 * time.Millisecond
	// mostCredit covers the wait for the next reading. It is also the most that a racing clock can gain.
	mostCredit = 2 * AskEvery
	// plausibleVacancy covers an election or a restart.
	plausibleVacancy = 15 * time.Second
)

// Clocks holds the other places' latest readings. It is safe for concurrent use.
type Clocks struct {
	mu       sync.Mutex
	readings []reading
}

// reading is what a place's clock showed at some moment between asked and at, on our monotonic clock.
type reading struct {
	place     string
	wall      engine.Time
	asked, at time.Duration
	// credit is the time that has passed there, and that Confirm has yet to use.
	credit time.Duration
}

// Observe notes the wall clock of another place, and when it was asked for.
func (c *Clocks) Observe(asked, now time.Duration, place string, wall engine.Time) {
	if asked > now || asked < now-longestTrip {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.IndexFunc(c.readings, func(r reading) bool { return r.place == place })
	if i < 0 {
		i, c.readings = len(c.readings), append(c.readings, reading{wall: wall})
	}
	credit := c.readings[i].credit + time.Duration(wall-c.readings[i].wall)
	c.readings[i] = reading{place, wall, asked, now, min(max(credit, -mostCredit), mostCredit)}
}

// Confirm returns as much of a step of our own clock as has also passed at more than half of the places
// in touch, and at least two. It goes by how far their clocks have moved, whatever time they show: a leader
// that is behind may catch up at any pace, and the log's time with it.
func (c *Clocks) Confirm(now, step time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	passed := append(make([]time.Duration, 0, 16), step)
	for _, r := range c.readings {
		if now-r.at <= heardWithin {
			passed = append(passed, max(0, min(step, r.credit)))
		}
	}
	if len(passed) == 1 {
		return 0
	}
	step = median(passed)
	for i, r := range c.readings {
		c.readings[i].credit -= max(0, min(step, r.credit))
	}
	return step
}

// Agreed is the time of day by most clocks, ours included, or zero if no other is
// in touch. That is our own, unless the others show it to be wrong.
func (c *Clocks) Agreed(now time.Duration, own engine.Time) engine.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	atLeast, atMost := append(make([]engine.Time, 0, 16), own), append(make([]engine.Time, 0, 16), own)
	for _, r := range c.readings {
		if now-r.at <= heardWithin {
			atLeast, atMost = append(atLeast, r.wall+engine.Time(now-r.at)), append(atMost, r.wall+engine.Time(now-r.asked))
		}
	}
	if len(atLeast) == 1 {
		return 0
	}
	earliest, latest := median(atLeast), median(atMost)
	if earliest-engine.Time(closeEnough) <= own && own <= latest+engine.Time(closeEnough) {
		return own
	}
	return earliest + (latest-earliest)/2
}

// median gives a tie to the earlier time: late expiry does less harm than early.
func median[T engine.Time | time.Duration](times []T) T {
	slices.Sort(times)
	return times[(len(times)-1)/2]
}

// MayLag reports that the log is behind the leader's own clock, as after a long
// pause or outage, and that nobody has said yet which is right. Commands must wait
// for that. It is not long, since the gateways that send them tell the time too.
func MayLag(log, own, agreed engine.Time) bool {
	return agreed == 0 && time.Duration(own-log) > time.Millisecond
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
