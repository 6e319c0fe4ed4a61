package sim

import (
	"time"

	"holdout/internal/voting"
)

const (
	spacedFailures = 3
	// spacing is how far apart promise 1 takes failures to be.
	spacing = 15 * time.Second
	// quickRepair is the longest that a reboot takes. A later return of a host
	// that is still seated would be a second failure, as every start is.
	quickRepair = 2500 * time.Millisecond
)

// A failure is one way to lose one host.
type failure struct {
	name string
	do   func(s *schedule, victim *host)
}

var failures = []failure{
	{"death", func(_ *schedule, h *host) { h.kill() }},
	{"death", (*schedule).dieUnevenly},
	{"isolation", func(s *schedule, h *host) { s.isolate(h.set()) }},
	{"one-way cut", func(s *schedule, h *host) { s.cutOneWay(h.set(), allHosts) }},
	{"one-way cut", func(s *schedule, h *host) { s.cutOneWay(allHosts, h.set()) }},
	{"pause", func(_ *schedule, h *host) { h.pause() }},
	{"stalled disk", func(_ *schedule, h *host) { h.stallDisk() }},
	{"old disk", func(s *schedule, h *host) { s.rollBack(h); h.restart() }},
	{"empty disk", func(s *schedule, h *host) { s.empty(h); h.restart() }},
}

// failOneByOne fails a host every 15 s or more, often in the middle of the
// change that takes an earlier victim back, and demands that writes resume.
func (s *schedule) failOneByOne() {
	s.net.weather = weather{loss: oneOf(s.world, 0, 0, .01), duplicate: oneOf(s.world, 0, .01)}
	s.tracef("one failure at a time, in weather %+v", s.net.weather)
	for range spacedFailures {
		if s.oneIn(2) {
			s.repairUnseated(s.pick(allHosts &^ s.judge.seating.hosts()))
			s.awaitChange(7 * time.Second)
		}
		if victim := s.hosts[s.victim()]; s.canSpare(victim) {
			s.failOne(victim, oneOf(s.world, failures...))
		}
	}
}

// canSpare reports whether the promises cover losing the host now. Entry points
// are not worth failing unless seated, and one must stay in reach, for its clients.
func (s *schedule) canSpare(h *host) bool {
	inReach := where(allWitnesses&^h.set(), func(entry voting.Host) bool {
		return where(s.voters(), func(site voting.Host) bool { return s.net.joins(entry, site) }) == s.voters()
	})
	return inReach != 0 && s.judge.seating.hosts().Has(h.id) && !s.indispensable(h.id)
}

func (s *schedule) failOne(victim *host, f failure) {
	gap := Gap{Failure: f.name, Voters: s.voters().Len(), Leader: s.leader() == victim.set()}
	s.clients.resetGap()
	f.do(s, victim)
	s.judge.checkSurvival(allHosts &^ victim.set())
	if s.oneIn(3) {
		s.stepSomeClock(voting.Hosts(s.victim()), oneOf[time.Duration](s.world, 1, -1))
	}
	if s.oneIn(3) {
		s.after(upTo(s.dice, quickRepair), func() { s.repair(victim) })
	}
	s.run(spacing)
	if gap.Length = s.clients.gap(); gap.Length >= maxGap {
		s.fail(resumes, "writes paused for %v after %v's %s", gap.Length, victim, f.name)
	}
	if allSites.Has(victim.id) {
		s.outcome.Gaps = append(s.outcome.Gaps, gap)
	}
}

// dieUnevenly has a host's last messages reach only some of its peers.
func (s *schedule) dieUnevenly(h *host) {
	deprived := s.someOf(allHosts)
	s.cutOneWay(h.set(), deprived)
	s.run(upTo(s.dice, 200*time.Millisecond))
	h.kill()
}

func (s *schedule) repair(h *host) {
	s.heal(h.set(), allHosts&^s.cutOff()|h.set())
	h.mend()
}

func (s *schedule) repairUnseated(set voting.HostSet) { s.each(set, s.repair) }

// cutOff is the set of hosts that are unseated and cut off from the leader.
// Repairing one host must not repair half of another.
func (s *schedule) cutOff() voting.HostSet {
	return where(allHosts&^s.judge.seating.hosts(), func(h voting.Host) bool {
		return 0 != where(s.leader(), func(leader voting.Host) bool { return !s.net.joins(h, leader) })
	})
}
