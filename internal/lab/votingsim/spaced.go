package votingsim

import (
	"time"

	"holdout/internal/voting/quorum"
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

var reboot = failure{"restart", (*schedule).reboot}

var failures = []failure{
	reboot,
	{"death", func(_ *schedule, h *host) { h.kill() }},
	{"death", (*schedule).dieUnevenly},
	{"isolation", func(s *schedule, h *host) { s.isolate(h.set()) }},
	{"one-way cut", func(s *schedule, h *host) { s.cutOneWay(h.set(), allHosts) }},
	{"one-way cut", func(s *schedule, h *host) { s.cutOneWay(allHosts, h.set()) }},
	{"pause", func(_ *schedule, h *host) { h.pause() }},
	{"stalled disk", func(_ *schedule, h *host) { h.stallDisk() }},
	{"old disk", func(s *schedule, h *host) { s.rollBack(h); s.reboot(h) }},
	{"empty disk", func(s *schedule, h *host) { s.empty(h); s.reboot(h) }},

	// The core judges an entry point's links by its witness, so these spare those that have none.
	{"brown-out", func(s *schedule, h *host) { s.cut(h.set(), s.someOf(s.up())) }},
	{"brown-out", func(s *schedule, h *host) { s.cutOneWay(h.set(), s.someOf(s.up())) }},
	{"brown-out", func(s *schedule, h *host) { s.delay(h.set(), s.up(), s.upToSeconds(3)) }},
	{"brown-out", func(s *schedule, h *host) { s.throttle(h.set(), s.up(), oneOf(s.world, 10e3, 30e3, 100e3)) }},
	{"brown-out", func(s *schedule, h *host) {
		s.lose(appends|snapshots, h.set(), allHosts)
		s.lose(appends|snapshots, allHosts, h.set())
	}},
	{"brown-out", func(s *schedule, h *host) { h.slowDisk(s.upToSeconds(5)) }},
}

// failOneByOne fails a host every 15 s or more, often in the middle of the
// change that takes an earlier victim back, and demands that writes resume.
func (s *schedule) failOneByOne() {
	s.net.weather = weather{loss: oneOf(s.world, 0, 0, .01), duplicate: oneOf(s.world, 0, .01)}
	s.tracef("one failure at a time, in weather %+v", s.net.weather)
	for range spacedFailures {
		if s.oneIn(2) {
			s.each(s.pick(allHosts&^s.judge.seating.hosts()), s.repair)
			s.awaitChange(7 * time.Second)
		}
		switch victim := s.hosts[s.victim()]; {
		case !s.judge.seating.hosts().Has(victim.id):
		case allWitnesses&^s.failed == victim.set(): // its clients are the last that are sure to be in reach
		case s.indispensable(victim.id):
			s.failOne(victim, reboot)
		case s.brownedOut != 0 && !s.maySpare(victim.id) && (len(s.downfall()) < 2 || allWitnesses.Has(victim.id)):
			// A fault is still in place, and neither the twin nor the leader says that this host can go.
		default:
			s.failOne(victim, oneOf(s.world, failures...))
		}
	}
}

func (s *schedule) failOne(victim *host, f failure) {
	gap := Gap{Failure: f.name, Voters: s.voters().Len(), Leader: s.leader() == victim.set()}
	voted, spared := s.voters().Has(victim.id), !s.indispensable(victim.id)
	s.clients.resetGap()
	s.failed |= victim.set()
	if f.name == "brown-out" {
		s.brownedOut |= victim.set()
	}
	f.do(s, victim)
	if spared {
		s.judge.checkSurvival(allHosts &^ victim.set())
	}
	if s.oneIn(3) {
		s.stepSomeClock(quorum.Hosts(s.victim()), oneOf[time.Duration](s.world, 1, -1))
	}
	if s.oneIn(3) {
		s.after(upTo(s.dice, quickRepair), func() { s.repair(victim) })
	}
	s.run(spacing)
	if gap.Length = s.clients.gap(); gap.Length >= maxGap {
		s.fail(resumes, "writes paused for %v after %v's %s", gap.Length, victim, f.name)
	}
	if voted {
		s.outcome.Gaps = append(s.outcome.Gaps, gap)
	}
}

func (s *schedule) reboot(h *host) {
	h.restart()
	s.failed &^= h.set()
}

// dieUnevenly has a host's last messages reach only some of its peers.
func (s *schedule) dieUnevenly(h *host) {
	s.cutOneWay(h.set(), s.someOf(allHosts))
	s.run(upTo(s.dice, 200*time.Millisecond))
	h.kill()
}

// repair leaves alone the links to other hosts that have failed. But it lets all their messages through again.
func (s *schedule) repair(h *host) {
	for _, f := range s.filters {
		if f.from.Len() == 1 {
			s.repaired[listed(f.from)[0]] = s.now
		}
	}
	s.repaired[h.id] = s.now
	s.failed &^= h.set()
	s.brownedOut &^= h.set()
	s.heal(h.set(), allHosts&^s.failed)
	s.dropFilters()
	h.mend()
}
