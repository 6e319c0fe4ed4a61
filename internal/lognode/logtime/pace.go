package logtime

import (
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/wire"
)

const (
	// closeEnough is by how much the skew may be off. It must rest, or a deadline would not read back as it was given.
	closeEnough = engine.Time(50 * time.Millisecond)
	// tieLife is how long before the log's last entry a clock may have been tied to it. A leader may have lost time since.
	tieLife = engine.Time(2 * time.Second)
)

// Pace is the log's time during one leadership. It is safe for concurrent use.
type Pace struct {
	clocks *Clocks // whose lock guards the rest
	began  int64   // a round that was sent after the log's last entry
	known  bool
	base   engine.Time // the log's time, less the stopwatch
	now    Moment

	unproven engine.Time // of the clocks, as last added to the HoldLag

	longestTrip time.Duration // so far
	strayed     bool          // the stopwatch has left the own clock, and may have gone from a slow right one to a fast one
}

// Moment is what a leader knows of the time.
type Moment struct {
	Time engine.Time // never falls
	Skew engine.Skew
	// Latest is the most that the time may be, or zero if nothing bounds it.
	Latest engine.Time
	// Passed is how much most places' clocks have seen pass in this leadership. It has no leaps of the time of day.
	Passed time.Duration
	// Sure means that Time is the present. Otherwise it is only as late as the sending of round Reached.
	Sure    bool
	Reached int64
	// Proven is how much of Time most places' clocks have shown. It never falls.
	Proven engine.Time

	// HoldLag is how much of Time may not have passed, in all leaderships together. It never falls.
	HoldLag time.Duration
	// HoldsSlowed means that HoldLag is growing, because most places are out of touch.
	HoldsSlowed bool
	// HoldMargin is for how long a hold must outlive its deadline. Time less HoldLag and HoldMargin never falls.
	HoldMargin time.Duration

	stopwatch, holdsDueBy engine.Time
	probeReached          int64 // like Reached
}

// Arrival is what is known of when a request came.
type Arrival struct {
	round, probe int64 // were sent afterwards
	// outran means that its sender's clock was well past the leader's. A leader that stood still
	// together with its clock has no other sign of that, until the next answers come.
	outran bool
}

// Arrive notes a request that came before now was read, and that was made at this time by its sender's clock.
func (c *Clocks) Arrive(from cluster.Process, made engine.Time, now Moment) Arrival {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.others[from]
	return Arrival{c.tick + 1, c.probed + 1, made > now.Time+allowance && s != nil && c.tick-s.setBack >= silenceTicks}
}

// Covers reports whether Time may be stamped on a command.
func (m Moment) Covers(a Arrival) bool { return m.Sure && !a.outran || a.round <= m.Reached }

// PresentFor is no earlier than the arrival of a read, or zero if that must wait.
func (m Moment) PresentFor(a Arrival) engine.Time {
	if a.outran && !m.Covers(a) {
		return 0
	}
	return m.Latest
}

// Resume continues from the last entry of the log. Time stands there until the vacancy has been measured.
func (c *Clocks) Resume(last engine.Entry) *Pace {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := &Pace{clocks: c, began: c.tick + 1, now: Moment{Time: last.Time, Skew: last.Skew, HoldLag: last.HoldLag, holdsDueBy: below}}
	p.now.setHoldMargin(widestMargin)
	return p
}

// Now reads the log's time.
func (p *Pace) Now() Moment {
	c, m := p.clocks, &p.now
	c.mu.Lock()
	defer c.mu.Unlock()
	own, stopwatch := c.readOwn(), c.confirmed
	sure := c.credible() && len(c.places) > 0 && own-allowance <= c.likely && c.own.steady >= c.owed
	if sure {
		stopwatch = max(stopwatch, own)
	}
	// By the ticks, the most that has passed since the stopwatch was last known to be as late as the present.
	since := engine.Time(c.tick+1-c.reached) * engine.Time(TickEvery)
	if !p.known && !p.measureVacancy(stopwatch, since) {
		return *m
	}
	if skew := engine.Time(m.Skew); skew < c.low-p.base-closeEnough || skew > c.high-p.base+closeEnough {
		m.Skew = engine.Skew(min(max(skew, c.low-p.base), c.high-p.base))
	}
	m.Passed, m.stopwatch = m.Passed+time.Duration(max(0, stopwatch-m.stopwatch)), max(m.stopwatch, stopwatch)
	m.Time, m.Sure, m.Reached = max(m.Time, stopwatch+p.base), sure, c.reached
	p.paceProofs()
	p.paceHolds()
	switch {
	case sure:
		m.Latest = m.Time
	case len(c.places) == 0:
		m.Latest = 0
	default:
		m.Latest = max(m.Time, max(own, stopwatch+since)+p.base)
	}
	return *m
}

// Own stands for the leader itself among the Ties.
const Own = cluster.Process("")

// Ties gives what each process should be told, so that its clock can carry the log's time to the next leader. p may be nil.
func (p *Pace) Ties() map[cluster.Process]wire.AskTime {
	if p == nil {
		return nil
	}
	c := p.clocks
	c.mu.Lock()
	defer c.mu.Unlock()
	if !p.known {
		return nil
	}
	tie := func(s *source) wire.AskTime {
		return wire.AskTime{Run: s.run, Offset: time.Duration(s.offset + p.base), Tied: p.now.Time}
	}
	ties := map[cluster.Process]wire.AskTime{Own: tie(&c.own)}
	for process, s := range c.others {
		if c.tick-s.heard < silenceTicks {
			ties[process] = tie(s)
		}
	}
	return ties
}

// baseByTie is the log's time less the stopwatch, according to this clock's tie, if that is recent enough.
func (s *source) baseByTie(notBefore, otherwise engine.Time) engine.Time {
	if s.tied == 0 || s.tied < notBefore {
		return otherwise
	}
	return s.tie - s.offset
}

func unread(s *source) bool { return s.steady == 0 }

// onOneScale reports that the clocks which should have a word have spoken, that some of them run, and that
// most have been corrected to the stopwatch. A few that were alone with this log may have taken it far ahead.
func (p *Pace) onOneScale() bool {
	c := p.clocks
	for _, s := range c.others {
		if c.tick < min(s.expected, p.began+silenceTicks) {
			return false
		}
	}
	for _, s := range c.places { // one that is further behind than its silence explains is corrected by its next answer
		if !unread(s) && !s.stopped() && c.tick < p.began+silenceTicks && c.confirmed-s.time() > engine.Time(c.tick+1-s.round)*engine.Time(2*TickEvery) {
			return false
		}
	}
	for _, s := range c.places { // a newcomer that is ahead seems to agree about the time of day, until it is set back
		if !unread(s) && s.setBack <= s.placed && c.tick < min(s.placed+silenceTicks, p.began+3*silenceTicks) && s.time() > c.confirmed+leastStep {
			return false
		}
	}
	shown := c.votes(c.own.time(), orElse(above, (*source).time))
	if len(shown) == 0 {
		return false
	}
	// Places that have never answered hold the stopwatch back, and it would leap when they drop out.
	lead := shown[(len(shown)-1)/2] - c.confirmed
	return lead >= -closeEnough && (lead <= allowance || !slices.ContainsFunc(c.places, unread))
}

// disputed reports that the places in touch differ about the time of day, and that those which are not could outvote the winners.
func (c *Clocks) disputed() bool {
	votes, agreeing := c.votes(skewOf(&c.own), orElse(c.low, skewOf)), 0
	for _, skew := range votes {
		if c.low-leastStep <= skew && skew <= c.low+leastStep {
			agreeing++
		}
	}
	return agreeing < len(votes) && 1+len(c.places) < c.allPlaces && 2*agreeing <= c.allPlaces
}

// measureVacancy ties the log's time to the stopwatch, and reports whether it could. The clocks that the
// last leader tied to the log have run through the vacancy. Unless they are most, only the time of day can tell its length.
func (p *Pace) measureVacancy(stopwatch, since engine.Time) bool {
	c, last := p.clocks, p.now
	if len(c.places) == 0 || c.reached == 0 || c.low == below || c.high == above || c.high > c.low+allowance && slices.ContainsFunc(c.places, unread) {
		return false
	}
	if len(c.places) < c.counted || !p.onOneScale() { // in a silence they drop out one by one, and the last are not most
		return false
	}
	base := c.low - engine.Time(last.Skew)
	// What is not tied could say anything. Where that leaves the time of day among the clocks' words, it is the more exact.
	byTies := func(notBefore, unknown engine.Time) []engine.Time {
		of := func(s *source) engine.Time { return s.baseByTie(notBefore, unknown) }
		return c.votes(of(&c.own), orElse(unknown, of))
	}
	least, most := byTies(last.Time-tieLife, below), byTies(last.Time-tieLife, above) // not empty, since some clocks run
	median := (len(least) - 1) / 2
	low, high := least[median], most[median]
	if low == below && slices.ContainsFunc(c.places, unread) && slices.ContainsFunc(c.places, func(s *source) bool { return s.tied != 0 }) {
		return false // those yet to answer may make them most
	}
	if low == below && c.tick < p.began+2*silenceTicks && c.disputed() {
		return false
	}
	if low > below && (base < low-closeEnough || base > high+closeEnough) {
		base = low
	}
	base = min(base, high) // the skew may be off by closeEnough, and every open lifetime would lose that
	// Clocks that were cut off from the last leader ran through the vacancy too. Their ties are old, so they may only shorten it.
	// That takes more than half: a later leader may count what is lost here, and so end early what began in between.
	if old := byTies(below, below)[median]; low == below && old > below && base > byTies(below, above)[len(most)/2]+closeEnough {
		base = old
	}
	if stopwatch+base < last.Time { // the clocks are behind the log, unless this is old news of them
		if c.reached < p.began {
			return false
		}
		base = max(base, last.Time-stopwatch-since)
	}
	if last.Time != 0 {
		unproven := p.unprovenOfVacancy(base, stopwatch+base-last.Time, byTies(below, below)[median] > below)
		if unproven > allowance && c.tooFew() && c.tick < p.began+freshFor {
			return false // the answers of other places may be on their way
		}
		p.now.HoldLag += time.Duration(unproven)
	}
	p.unproven = c.unproven
	p.known, p.base, p.now.stopwatch = true, base, stopwatch
	return true
}
