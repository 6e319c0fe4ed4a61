package logtime

import (
	"slices"
	"time"

	"holdout/internal/engine"
	"holdout/internal/format"
)

const (
	// closeEnough is by how much the skew may be off. It must rest, or a deadline would not read back as it was given.
	closeEnough = engine.Time(50 * time.Millisecond)
	// worthWaiting is how far the log may be ahead of the time of day, before format.Second, and still wait for it.
	worthWaiting = engine.Time(600 * time.Millisecond)
)

// Pace is the log's time during one leadership. It is safe for concurrent use.
type Pace struct {
	clocks *Clocks // whose lock guards the rest
	began  int64   // a round that was sent after the log's last entry
	known  bool
	base   engine.Time // the log's time, less the stopwatch
	now    Moment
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

	stopwatch engine.Time
}

// Covers reports whether Time may be stamped on a command that arrived before this Round was sent.
func (m Moment) Covers(round int64) bool { return m.Sure || round <= m.Reached }

// Resume continues from the last entry of the log. Time stands there until the vacancy has been measured.
func (c *Clocks) Resume(last engine.Entry) *Pace {
	return &Pace{clocks: c, began: c.Round(), now: Moment{Time: last.Time, Skew: last.Skew}}
}

// Now reads the log's time.
func (p *Pace) Now(active format.Version) Moment {
	c, m := p.clocks, &p.now
	c.mu.Lock()
	defer c.mu.Unlock()
	own, stopwatch := c.readOwn(), c.confirmed
	sure := c.credible() && len(c.places) > 0 && own-allowance <= c.likely
	if sure {
		stopwatch = max(stopwatch, own)
	}
	// By the ticks, the most that has passed since the stopwatch was last known to be as late as the present.
	since := engine.Time(c.tick+1-c.reached) * engine.Time(TickEvery)
	if !p.known && !p.measureVacancy(stopwatch, since) {
		return *m
	}
	if active >= format.Second {
		if skew := engine.Time(m.Skew); skew < c.low-p.base-closeEnough || skew > c.high-p.base+closeEnough {
			m.Skew = engine.Skew(min(max(skew, c.low-p.base), c.high-p.base))
		}
	} else if p.base < c.low { // entries have no skew yet, so the log's time must be the time of day
		p.base = c.low
	} else if c.high < p.base && p.base <= c.high+worthWaiting {
		p.base = c.high
	}
	c.base = span{p.base, p.base, c.tick, c.tick}
	m.Passed, m.stopwatch = m.Passed+time.Duration(max(0, stopwatch-m.stopwatch)), max(m.stopwatch, stopwatch)
	m.Time, m.Sure, m.Reached = max(m.Time, stopwatch+p.base), sure, c.reached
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

func unread(s *source) bool { return s.steady == 0 }

// measureVacancy ties the log's time to the stopwatch, and reports whether it could. If this log has heard a
// leader tell the time, the stopwatch has run through the vacancy. Otherwise only the time of day can tell its length.
func (p *Pace) measureVacancy(stopwatch, since engine.Time) bool {
	c, last := p.clocks, p.now
	if len(c.places) == 0 || c.reached == 0 || c.low == below || c.high == above || c.high > c.low+allowance && slices.ContainsFunc(c.places, unread) {
		return false
	}
	base := c.low - engine.Time(last.Skew)
	if told := c.base; told.round != 0 && (base < told.low-allowance || base > told.high+allowance) {
		if ranThrough := told.low + (told.high-told.low)/2; stopwatch+since+ranThrough >= last.Time || c.reached < p.began {
			base = ranThrough
		}
	}
	if stopwatch+base < last.Time { // the clocks are behind the log, unless this is old news of them
		if c.reached < p.began {
			return false
		}
		base = max(base, last.Time-stopwatch-since)
	}
	p.known, p.base, p.now.stopwatch = true, base, stopwatch
	return true
}
