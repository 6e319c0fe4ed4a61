package logtime

import (
	"cmp"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/wire"
)

// A lock has two holders if its lifetime begins before it was asked for, or if the next holder is told before that has run out.
// The leader's own clock can cause either in the moment after it goes wrong, so neither may rest on that clock.
// Most places must show that the log's time has reached a command's arrival (Moment.Proves), and that a deadline has passed (Moment.Proven).
//
// Right clocks may differ by up to a round trip, so a wrong one could choose a slow one for the first proof and a fast one for the second.
// The first therefore takes one place more than the median. The two then share two places, of which one is right.
//
// The rounds of the ticks come too seldom for that. So a leader for which something waits also sends probes:
// questions whose answers are only compared with the stopwatch, and correct no clock.
//
// journal/bug-one-wrong-clock-gives-a-lock-two-holders.md has the cost, and the designs that lost.

const (
	// probesKept is more than are under way on a sound link.
	probesKept = 128
	// An arrival needs no probe once the log's time has reached a round that was sent so many ticks later. Right clocks differ by less.
	provenAfter = 4
)

// probe is one such question to all.
type probe struct {
	number  int64
	own     engine.Time // when it was sent
	answers map[*source]engine.Time
	latest  engine.Time // it was sent no later
}

// Probe gives the Sent of a new probe, and whom to ask. A place whose answers lag is left to the ticks, since its link may be thin.
func (c *Clocks) Probe() (sent time.Duration, peers []cluster.Process) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for p, s := range c.others {
		if slices.Contains(c.places, s) && c.tick-s.round <= freshFor {
			peers = append(peers, p)
		}
	}
	slices.Sort(peers)
	c.probed++
	c.probes[c.probed%probesKept] = probe{c.probed, c.readOwn(), map[*source]engine.Time{}, above}
	return c.token - time.Duration(c.probed), peers // the rounds count upwards from the token
}

// observeProbe takes in an answer to one. Those who answer first after a silence are not most, and only the rounds can tell when they are.
func (c *Clocks) observeProbe(s *source, number int64, m *wire.TellTime) {
	p := &c.probes[number%probesKept]
	if p.number != number || m.Run != s.run || !slices.Contains(c.places, s) || len(c.places) < c.counted || c.tick-c.answered > freshFor {
		return
	}
	steady := m.Wall - engine.Time(m.Set)
	s.probed, p.answers[s] = max(s.probed, steady), steady+s.offset
	votes := c.votes(p.own, func(s *source) engine.Time { return cmp.Or(p.answers[s], above) })
	if len(votes) > 1 {
		p.latest = votes[(len(votes)+1)/2]
	}
	c.proven = max(c.proven, c.median(c.readOwn(), below, func(s *source) engine.Time { return max(s.steady, s.probed) + s.offset }))
}

// paceProofs brings the proofs up to the moment.
func (p *Pace) paceProofs() {
	c, m := p.clocks, &p.now
	m.Proven = min(max(m.Proven, max(c.confirmed, c.proven)+p.base), m.Time)
	for n := c.probed; n > max(m.probeReached, c.probed-probesKept); n-- {
		if c.probes[n%probesKept].latest <= m.stopwatch {
			m.probeReached = n
		}
	}
}

// Proves is Covers without trust in the leader's own clock.
func (m Moment) Proves(a Arrival) bool {
	return a.probe <= m.probeReached || a.round+provenAfter <= m.Reached
}
