package logtime

import (
	"slices"
	"time"

	"holdout/internal/engine"
)

// A hold that ends early lets its money be spent, while one that ends late only keeps it waiting.
// So holds go by the slowest believable clock, which falls behind the log's time in two ways.
//
// The margin covers the errors that do not add up: those of a leader's clock that has just gone wrong, and the differences between right clocks.
//
// The lag covers those that do. Fewer than half of all places may have wrong clocks, but they can be most of those in touch.
// So time has provably passed only if half of all places have seen it pass, since one of those is right.
// Time that fewer have seen is counted as if their clocks gained a tenth, which is the most that leases allow for too.
//
// journal/bug-wrong-clocks-left-alone.md has the cost on right clocks, and the options that lost.

const (
	// unprovenPart of the time that a clock shows has not passed, if it gains a tenth.
	unprovenPart = 11
	// mostLost bounds what is remembered against a clock, so that one old error does not slow the holds for long.
	mostLost = engine.Time(200 * time.Millisecond)
	// A stamp may be an allowance behind, and the end an allowance ahead. A round trip comes on top, which may take 300 ms, and the ticks that measure it.
	leastMargin, widestMargin = 2 * time.Duration(allowance), 600 * time.Millisecond
)

// lose notes that the clock was put forward.
func (s *source) lose(d engine.Time) {
	if s.aligned {
		s.lost = min(max(s.lost+d, 0), mostLost)
	}
}

// enough is the least number of places among which some clock must be right.
func (c *Clocks) enough() int { return (c.allPlaces + 1) / 2 }

// tooFew reports that all the clocks which have answered could be wrong together.
func (c *Clocks) tooFew() bool {
	answering := 1
	for _, s := range c.places {
		if !unread(s) {
			answering++
		}
	}
	return answering < c.enough()
}

// unprovenOf is how much of a span of time may not have passed, given by how much less each clock has seen.
// A clock that has stopped is certainly among the wrong ones, so it casts no doubt.
func (c *Clocks) unprovenOf(span engine.Time, shortfall func(*source) engine.Time) engine.Time {
	var shortfalls []engine.Time
	for _, s := range append([]*source{&c.own}, c.places...) {
		if s.stopped() {
			shortfalls = append(shortfalls, 0)
		} else if !unread(s) {
			shortfalls = append(shortfalls, shortfall(s))
		}
	}
	if len(shortfalls) < c.enough() {
		return slices.Max(append(shortfalls, span/unprovenPart))
	}
	slices.Sort(shortfalls)
	return shortfalls[c.enough()-1]
}

// countUnproven is told of each advance of the stopwatch. However slow a clock is, it is believed only up to unprovenPart.
func (c *Clocks) countUnproven(advance engine.Time) {
	c.disputable = min(c.disputable, mostLost) + advance/unprovenPart
	unproven := c.unprovenOf(advance, func(s *source) engine.Time { return min(s.lost, c.disputable) })
	c.unproven, c.disputable = c.unproven+unproven, c.disputable-unproven
	c.own.lose(-unproven)
	for _, s := range c.others {
		s.lose(-unproven)
	}
}

// unprovenOfVacancy is how much of a vacancy may not have passed. It was measured as base says, either by
// clocks that ran through it, or by the time of day. A wall clock may be off by any amount, so it is
// believable unless it puts the present before the log's last entry.
func (p *Pace) unprovenOfVacancy(base, vacancy engine.Time, ranThrough bool) engine.Time {
	c := p.clocks
	return c.unprovenOf(max(vacancy, 0), func(s *source) engine.Time {
		uncorrected := max(0, c.confirmed-s.time()-engine.Time(c.tick+1-s.round)*engine.Time(TickEvery)) // more than the age of its answer explains
		shortfall := base - s.baseByTie(below, skewOf(s)-engine.Time(p.now.Skew)) + uncorrected
		switch {
		case shortfall <= closeEnough || vacancy <= 0:
			return 0
		case ranThrough:
			return min(shortfall, vacancy/unprovenPart)
		case shortfall > vacancy:
			return 0
		}
		return shortfall
	})
}

// paceHolds brings the clock of the holds up to the moment.
func (p *Pace) paceHolds() {
	c, m := p.clocks, &p.now
	m.HoldLag, m.HoldsSlowed = m.HoldLag+time.Duration(c.unproven-p.unproven), c.tooFew()
	p.unproven = c.unproven
	p.longestTrip, p.strayed = max(p.longestTrip, c.longestTrip), p.strayed || c.doubt > 0
	trip := c.longestTrip
	if p.strayed { // what the stopwatch has gained over a long link stays gained when that link is gone, and clocks are compared only once a tick
		trip = p.longestTrip + TickEvery
	}
	unproven := time.Duration(max(m.Time-m.Proven-allowance, 0)) // a far clock may have borne out an own one that races
	m.setHoldMargin(min(leastMargin+trip+unproven, widestMargin))
}

// setHoldMargin widens the margin no faster than time passes, so a hold that was found due stays due.
func (m *Moment) setHoldMargin(margin time.Duration) {
	holdTime := m.Time - engine.Time(m.HoldLag)
	m.holdsDueBy = max(m.holdsDueBy, holdTime-engine.Time(margin))
	m.HoldMargin = time.Duration(holdTime - m.holdsDueBy)
}

// measureTrips bounds the longest round trip to a place in touch by the ticks, since the own clock may be wrong.
// A far clock can be ahead by that much unnoticed, and wrong clocks can make it the median.
func (c *Clocks) measureTrips() {
	var ticks int64
	for _, s := range c.places {
		ticks = max(ticks, s.answered+1-s.round)
	}
	c.longestTrip = time.Duration(min(ticks, roundsKept)) * TickEvery
}
