package votingsim

import (
	"slices"
	"time"

	"holdout/internal/logpos"
	"holdout/internal/voting"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// An Outcome says what a random run that kept every promise came across.
type Outcome struct {
	Simulated time.Duration
	Changes   int // of the voting set
	Elections int
	LostDisks int
	Skips     int // the markers that sites have synced
	// Stranded means that it ended by refusing, as it must, after a lost disk
	// left nobody who could prove that they were current.
	Stranded bool
	Gaps     []Gap
}

// A Gap is the longest pause in writes after one failure, with no other near it.
type Gap struct {
	Failure string
	Voters  int
	Leader  bool // the leader was the one to fail
	Length  time.Duration
}

// A schedule does random faults to a world.
type schedule struct {
	*world
	outcome Outcome
	backups [hostSlots][]backup
	// damaged is the host that last lost its disk, and lostID what that disk was called.
	damaged    quorum.Host
	lostID     protocol.ID
	failed     quorum.HostSet // one by one, and not yet repaired
	brownedOut quorum.HostSet
	repaired   [hostSlots]time.Duration // when, last
	steppedAt  time.Duration
	maxStep    time.Duration
}

// RunSeed makes one random run. It brings the cluster down to some size, and
// then either fails one host every 15 s and demands all five promises, or lets
// chaos loose and demands the first four. Last it heals everything, and demands
// that writes resume and all five sites vote again.
func RunSeed(seed uint64, options Options) (Outcome, error) {
	return runSchedule(seed, options, func(s *schedule) {
		s.startCluster()
		s.shrinkTo(1+s.dice.IntN(5), oneOf(s.world, 3, 3, 3, 2, 1, 0))
		s.keepBackups()
		if s.oneIn(3) {
			s.failOneByOne()
		} else {
			s.looseChaos(repairs)
			s.demandProgressWithout(s.hosts[s.victim()])
		}
	})
}

// RunOldDiskSeed is chaos at the sizes where a site is, or soon may be, a quorum by itself, with old disks in every run.
func RunOldDiskSeed(seed uint64, options Options) (Outcome, error) {
	return runSchedule(seed, options, func(s *schedule) {
		s.startCluster()
		s.shrinkTo(1+s.dice.IntN(3), s.dice.IntN(3))
		s.keepBackups()
		s.run(2 * time.Second)
		s.looseChaos(slices.Concat(repairs, []mischief{
			{4, func(s *schedule, h *host) { s.rollBack(h); h.start() }},
			{2, func(s *schedule, _ *host) { s.each(s.pick(allWitnesses), func(h *host) { s.empty(h); h.start() }) }},
		}))
	})
}

// RunHugeWriteSeed is chaos in which links keep thinning under huge writes.
func RunHugeWriteSeed(seed uint64, options Options) (Outcome, error) {
	return runSchedule(seed, options, func(s *schedule) {
		s.startCluster()
		s.shrinkTo(oneOf(s.world, 2, 3, 3, 3, 4, 5), 3)
		s.keepBackups()
		s.run(2 * time.Second)
		huge := payload(0, 1_200_000)
		thin := func(s *schedule, h *host) {
			s.throttle(h.set(), allSites, oneOf(s.world, 1.01e6, 1.2e6, 2e6))
			s.each(s.leader(), func(h *host) { h.input(func() { h.site.propose(huge) }) })
			s.run(s.upToSeconds(6))
			if s.oneIn(2) {
				s.hosts[s.victim()].kill()
				s.awaitElection(8 * time.Second)
			}
		}
		thin(s, s.hosts[s.victim()])
		s.looseChaos(slices.Concat(repairs, []mischief{{4, thin}}))
	})
}

// RunBacklogSeed is chaos that begins while a site skips its backlog, so that the faults meet its marker.
func RunBacklogSeed(seed uint64, options Options) (Outcome, error) {
	return runSchedule(seed, options, func(s *schedule) {
		s.startCluster()
		s.shrinkTo(oneOf(s.world, 3, 3, 3, 5), oneOf(s.world, 3, 3, 1, 0))
		s.keepBackups()
		s.run(2 * time.Second)
		followers := listed(s.voters() &^ s.leader())
		s.dice.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
		thin, sound := quorum.Hosts(followers[:len(followers)/2]...), followers[len(followers)/2:]
		s.throttle(thin, allSites, oneOf(s.world, .3e6, 1.1e6))
		s.each(s.leader(), func(h *host) { h.input(func() { h.site.propose(payload(0, 2_000_000)) }) })
		s.run(s.upToSeconds(2))
		s.each(oneOf(s.world, s.leader(), quorum.Hosts(sound[0])), oneOf(s.world, (*host).kill, (*host).pause))
		for markers, end := 1+s.dice.IntN(3), s.now+maxGap; s.judge.skips < markers && s.now < end; {
			s.run(voting.TickEvery)
		}
		s.looseChaos(repairs)
	})
}

func runSchedule(seed uint64, options Options, faults func(*schedule)) (Outcome, error) {
	s := &schedule{world: newWorld(seed, options)}
	if seed%4 == 3 { // one old disk must be withstood without the witnesses' evidence too
		s.lacksEvidence = true
	}
	err := s.play(func() {
		s.drawConditions()
		s.keepVouchingForLoners()
		faults(s)
		s.demandRecovery()
	})
	s.outcome.Simulated, s.outcome.Changes, s.outcome.Elections = s.now, s.judge.changes, len(s.judge.leaders)
	s.outcome.Skips = s.judge.skips
	return s.outcome, err
}

func (w *world) oneIn(n int) bool { return w.dice.IntN(n) == 0 }

func oneOf[T any](w *world, options ...T) T { return options[w.dice.IntN(len(options))] }

// drawConditions sets what stays the same throughout a run.
func (s *schedule) drawConditions() {
	s.keepEntries = oneOf[logpos.Index](s.world, 0, 0, 16, 64)
	s.encodes = s.oneIn(8)
	s.clients.writeBytes = oneOf(s.world, 8, 8, 1000)
	s.timing.Grant = oneOf(s.world, s.timing.Grant, s.timing.Grant, s.timing.Grant, longTimeout)
	s.maxStep = clockStep
	if s.oneIn(2) {
		// Two clocks then differ by up to 2%, which takes its share of the drift.
		s.each(allHosts, func(h *host) { h.setClockRate(s.dice.Int64N(20_001) - 10_000) })
		s.maxStep -= longTimeout / 40
	}
	s.tracef("logs keep %d entries (0 is all); writes have %d bytes; the election timeout is %v", s.keepEntries, s.clients.writeBytes, s.timing.Grant)
}

func (w *world) startCluster() {
	w.each(allHosts, (*host).start)
	w.demand(maxGap, "the new cluster does not settle", w.settled)
}

// shrinkTo kills random sites and then witnesses, each once the last loss has been dealt with.
func (w *world) shrinkTo(sites, witnesses int) {
	if sites == 1 && witnesses == 0 { // the last site cannot lose its last witness
		w.shrinkTo(2, 0)
		w.stopAndSettle(w.pick(w.voters()))
		return
	}
	for w.voters().Len() > sites {
		w.killAndSettle(w.pick(w.voters()))
	}
	for (w.up() & allWitnesses).Len() > witnesses {
		w.killAndSettle(w.pick(w.up() & allWitnesses))
	}
}

// shrinkToThese is shrinkTo for given hosts, in rank order.
func (w *world) shrinkToThese(left quorum.HostSet) {
	var last quorum.HostSet
	if left.Len() == 1 {
		last = quorum.Hosts(slices.Max(listed(allSites &^ left)))
	}
	for h := range (allHosts &^ left &^ last).All() {
		w.killAndSettle(quorum.Hosts(h))
	}
	if last != 0 {
		w.stopAndSettle(last)
	}
}

func (w *world) stopAndSettle(victim quorum.HostSet) {
	w.each(victim, (*host).stop)
	w.demand(maxGap, "the cluster does not settle without "+names(victim), func() bool { return w.up()&victim == 0 && w.settled() })
}

func (w *world) killAndSettle(victim quorum.HostSet) {
	w.each(victim, (*host).kill)
	w.demand(maxGap, "the cluster does not settle without "+names(victim), w.settled)
}

// pollEvery spares costly conditions from being tested after every event.
const pollEvery = 50 * time.Millisecond

func (w *world) await(limit time.Duration, done func() bool) bool {
	for end := w.now + limit; !done(); w.run(pollEvery) {
		if w.now >= end {
			return false
		}
	}
	return true
}

func (w *world) demand(limit time.Duration, complaint string, done func() bool) {
	if !w.await(limit, done) {
		w.fail(progress, "after %v, %s", limit, complaint)
	}
}

// regrowthLimit allows for the longest probation that flapping can earn.
const regrowthLimit = 5 * time.Minute

// demandProgressWithout heals all but one host, which keeps whatever is wrong
// with it and its links. It must not be able to hold the others up.
func (s *schedule) demandProgressWithout(outcast *host) {
	s.tracef("everything heals but %v", outcast)
	s.heals++
	s.net.weather, s.clients.idle = weather{}, false
	s.dropFilters()
	rest := allHosts &^ outcast.set()
	s.net.heal(rest, rest)
	s.each(rest, (*host).mend)
	healed, needed := s.now, s.now
	resumed := func() bool {
		if s.indispensable(outcast.id) {
			needed = s.now
		}
		return s.clients.newestCall > healed
	}
	if s.await(maxGap+maxStraggle, resumed) || s.mayBeStranded(outcast.set()) {
		return
	}
	// The others owe nothing while they are no quorum, and have promise 5's time from when they become one.
	if !s.await(needed+maxGap-s.now, resumed) {
		s.fail(progress, "writes do not resume, though everything but %v has healed", outcast)
	}
}

func (s *schedule) demandRecovery() {
	s.healEverything()
	healed := s.now
	if !s.await(maxGap+maxStraggle, func() bool { return s.clients.newestCall > healed }) {
		if s.outcome.Stranded = s.mayBeStranded(allHosts &^ s.layout().listed); s.outcome.Stranded {
			s.tracef("writes are refused, as they must be without %s's lost disk", placeNames[s.damaged])
			s.traceHosts()
			return
		}
		s.fail(progress, "writes do not resume, though everything has healed")
	}
	s.demandRegrowth()
}

func (w *world) demandRegrowth() {
	from := w.now
	w.clients.resetGap()
	w.demand(regrowthLimit, "the sites and witnesses are not all back", func() bool {
		return w.fullySeated() && w.settled()
	})
	if gap := w.clients.gap(); gap >= maxGap {
		w.fail(resumes, "writes paused for %v during the regrowth", gap)
	}
	w.demand(maxGap, "no read is confirmed", func() bool { return w.clients.newestRead > from })
}

// stepSomeClock steps one clock, unless that could take two clocks further apart
// than clockStep within one promise.
func (s *schedule) stepSomeClock(target quorum.HostSet, direction time.Duration) {
	if s.now < s.steppedAt+longTimeout+2*clockStep {
		return
	}
	s.steppedAt = s.now
	s.each(target, func(h *host) { h.stepClock(direction * s.maxStep) })
}

// awaitChange lets up to limit pass, but stops a few steps into any change.
func (s *schedule) awaitChange(limit time.Duration) {
	if s.awaitProposal(limit) {
		steps := s.judge.steps + s.dice.IntN(20)
		s.runUntil(newsTime, func() bool { return s.judge.steps >= steps })
	}
}

func (w *world) awaitProposal(limit time.Duration) bool {
	before := w.judge.proposed
	return w.runUntil(limit, func() bool { return w.judge.proposed != before })
}
