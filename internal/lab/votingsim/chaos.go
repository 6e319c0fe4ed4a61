package votingsim

import (
	"slices"
	"time"

	"holdout/internal/voting/quorum"
)

const chaosSteps = 20

// A mischief is one thing that chaos may do to a victim, and how often.
type mischief struct {
	weight int
	do     func(s *schedule, victim *host)
}

// repairs are on in every run, so that it gets somewhere between its faults.
var repairs = []mischief{
	{3, func(s *schedule, h *host) { h.mend(); s.hosts[s.victim()].mend() }},
	{2, func(s *schedule, _ *host) { s.healLinks() }},
	{3, func(s *schedule, _ *host) {
		s.healLinks()
		s.each(s.judge.seating.hosts(), (*host).mend)
	}},
}

var mischiefs = []mischief{
	{3, func(_ *schedule, h *host) { h.kill() }},
	{2, func(s *schedule, h *host) { h.kill(); s.run(upTo(s.dice, 100*time.Millisecond)); h.start() }},
	{1, (*schedule).cutPower},
	{1, func(s *schedule, h *host) { h.pause(); s.after(upTo(s.dice, 4*time.Second), h.resume) }},
	{2, func(s *schedule, _ *host) { s.isolate(s.someOf(allHosts)) }},
	{1, func(s *schedule, h *host) { s.cut(h.set(), allSites|s.someOf(allWitnesses)) }},
	{2, func(s *schedule, h *host) { s.cut(h.set(), quorum.Hosts(s.victim())) }},
	{1, func(s *schedule, h *host) { s.cutOneWay(h.set(), s.someOf(allHosts)) }},
	{1, func(s *schedule, h *host) { s.cutOneWay(s.someOf(allHosts), h.set()) }},
	{1, func(s *schedule, h *host) {
		s.flap(h.set(), s.someOf(allHosts), s.upToSeconds(3), s.upToSeconds(3))
	}},
	{1, func(s *schedule, h *host) { s.throttle(h.set(), s.someOf(allHosts), oneOf(s.world, 30e3, 100e3, 1e6)) }},
	{1, func(s *schedule, h *host) { s.delay(h.set(), s.someOf(allHosts), s.upToSeconds(1)) }},
	{1, func(s *schedule, h *host) { s.lose(kind(1)<<s.dice.IntN(kindCount), h.set(), s.someOf(allHosts)) }},
	{1, func(s *schedule, h *host) { s.lose(kind(1)<<s.dice.IntN(kindCount), allHosts, h.set()) }},
	{1, func(s *schedule, h *host) { h.stallDisk(); s.after(s.upToSeconds(8), h.mendDisk) }},
	{1, func(s *schedule, h *host) { h.slowDisk(s.upToSeconds(1)) }},
	{1, func(_ *schedule, h *host) { h.killStore() }},
	{1, func(_ *schedule, h *host) { h.stallStores() }},
	{2, (*schedule).strandLeader},
	{2, (*schedule).forgetElection},
	{1, func(s *schedule, _ *host) { s.stepSomeClock(s.someOf(allHosts), oneOf[time.Duration](s.world, 1, -1)) }},
	{1, (*schedule).handOver},
	{1, func(s *schedule, _ *host) { s.clients.idle = !s.clients.idle }},
	{4, func(s *schedule, h *host) { s.rollBack(h); h.start() }},
	{1, func(s *schedule, h *host) { s.empty(h); h.start() }},
}

// looseChaos does faults in quick succession. Each run leaves out some kinds,
// which lets the others pile up further than they would in an even mix.
func (s *schedule) looseChaos(always []mischief) {
	var menu []mischief
	for _, m := range slices.Concat(always, slices.DeleteFunc(slices.Clone(mischiefs), func(mischief) bool { return s.oneIn(2) })) {
		menu = append(menu, slices.Repeat([]mischief{m}, m.weight)...)
	}
	s.net.weather = weather{
		loss:      oneOf(s.world, 0, 0, .02, .1, .25),
		duplicate: oneOf(s.world, 0, 0, .05),
		reorder:   oneOf(s.world, 0, .2),
		straggle:  oneOf(s.world, 0, 0, .01, .05),
	}
	s.tracef("chaos, in weather %+v", s.net.weather)
	for range chaosSteps {
		oneOf(s.world, menu...).do(s, s.hosts[s.victim()])
		switch s.dice.IntN(4) {
		case 0:
			s.run(upTo(s.dice, 200*time.Millisecond))
		case 1:
			s.run(s.upToSeconds(3))
		case 2:
			s.awaitChange(6 * time.Second)
		case 3:
			s.awaitElection(2 * time.Second)
		}
	}
}

func (s *schedule) awaitElection(limit time.Duration) {
	elections := len(s.judge.leaders)
	s.runUntil(limit, func() bool { return len(s.judge.leaders) > elections })
	s.run(upTo(s.dice, 150*time.Millisecond))
}

// victim favours those who matter most.
func (s *schedule) victim() quorum.Host {
	among := oneOf(s.world, s.leader(), s.voters(), s.judge.seating.hosts(), allHosts)
	if among == 0 {
		among = allSites
	}
	return listed(s.pick(among))[0]
}

func (s *schedule) someOf(set quorum.HostSet) quorum.HostSet {
	return set & quorum.HostSet(s.dice.Uint64())
}

func (s *schedule) upToSeconds(n time.Duration) time.Duration {
	return time.Millisecond * (50 + upTo(s.dice, n*1000-50))
}

// healLinks leaves the weather as it is.
func (s *schedule) healLinks() {
	weather := s.net.weather
	s.healNetwork()
	s.net.weather = weather
}

func (s *schedule) cutPower(*host) {
	up := s.up()
	s.each(up, (*host).kill)
	s.run(100 * time.Millisecond)
	s.each(up, (*host).start)
}

// strandLeader is the worst case for a lease: the leader hears nothing more,
// while its clock falls behind everyone else's.
func (s *schedule) strandLeader(*host) {
	leader := s.leader()
	s.isolate(leader)
	s.run(upTo(s.dice, 300*time.Millisecond))
	if s.oneIn(2) {
		s.stepSomeClock(leader, -1)
	} else {
		s.stepSomeClock(allHosts&^leader, 1)
	}
}

// forgetElection deposes the leader, rolls a host back to before it helped to
// elect the next, and lets it hear what the old leader had been saying.
func (s *schedule) forgetElection(h *host) {
	before, deposed := backup{h.disk.backup(), s.now}, s.leader()
	s.holdBack(^kind(0), deposed, allHosts)
	if s.oneIn(2) {
		s.each(deposed, (*host).pause)
	}
	s.awaitElection(3 * time.Second)
	s.isolate(s.someOf(s.leader() &^ deposed))
	s.restore(h, before)
	h.start()
	s.each(deposed, (*host).resume)
	s.dropFilters()
}

func (s *schedule) handOver(to *host) {
	s.each(s.leader(), func(h *host) { h.handOver(to.id) })
}
