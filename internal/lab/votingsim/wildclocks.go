package votingsim

import (
	"slices"
	"time"

	"holdout/internal/lab/votingsim/hostclock"
	"holdout/internal/voting/quorum"
)

// This file does to clocks what no lease can allow for, and tells the judge when it has.

const (
	stopped = -1_000_000 // in parts per million gained
	// ordinaryRate is the most that a clock may gain or lose while leases must not overlap.
	ordinaryRate = 100_000
	// aftermath is how long a lease that was measured by a wild clock can last.
	aftermath = 1500 * time.Millisecond
)

// allowedError is how far a clock may err within one promise, beyond an ordinary rate.
// Only a long election timeout leaves room for that, since no lease lasts over 600 ms.
func (w *world) allowedError() time.Duration { return max(0, w.timing.Grant-700*time.Millisecond) }

// allowedStep is allowedError, less what clocks that run at an ordinary rate have used of the same room.
// A step back lengthens a lease, and a step ahead shortens a promise.
func (w *world) allowedStep(by time.Duration) time.Duration {
	const longestLease = float64(600 * time.Millisecond)
	var gain, loss float64
	w.each(allHosts, func(h *host) {
		rate := float64(max(-ordinaryRate, min(h.clock.Rate(), ordinaryRate))) / 1e6
		gain, loss = max(gain, rate), max(loss, -rate)
	})
	room := float64(w.timing.Grant)*(1-loss)/(1+gain) - longestLease
	if by > 0 {
		room = float64(w.timing.Grant) - longestLease*(1+gain)/(1-loss)
	}
	return max(0, min(w.allowedError(), time.Duration(room)))
}

func (h *host) stepClock(by time.Duration) {
	h.w.tracef("%v's clock steps by %v", h, by)
	h.clock.Step(h.w.now, by)
	again := h.w.lastStep != h.w.now && h.w.now < h.w.lastStep+aftermath
	if by.Abs() > h.w.allowedStep(by) || again {
		h.wildTil = max(h.wildTil, h.w.now+max(0, h.clock.Arrears(h.w.now))+aftermath)
	}
	h.w.lastStep = h.w.now
}

func (h *host) setClockRate(ppm int64) {
	h.w.tracef("%v's clock gains %d parts per million", h, ppm)
	if h.runsWild() {
		h.wildTil = max(h.wildTil, h.w.now+aftermath)
	}
	h.clock.SetRate(h.w.now, ppm)
}

func (h *host) runsWild() bool {
	ppm := max(h.clock.Rate(), -h.clock.Rate())
	return ppm > ordinaryRate && h.w.timing.Grant/1e6*time.Duration(ppm) > h.w.allowedError()
}

// keepsTime reports whether the host's clock has lately been good enough for leases.
func (h *host) keepsTime() bool {
	return !h.runsWild() && h.w.now >= h.wildTil && h.clock.Arrears(h.w.now) <= h.w.allowedError()
}

func (w *world) allKeepTime() bool {
	return where(allHosts, func(h quorum.Host) bool { return w.hosts[h].keepsTime() }) == allHosts
}

// mendClock sets a wild clock going again, at true speed, from where it stands.
func (h *host) mendClock() {
	if !h.keepsTime() {
		h.w.tracef("%v's clock is mended", h)
		h.clock, h.wildTil = hostclock.New(h.w.now, h.now()), h.w.now+aftermath
	}
}

// freeze pauses a host together with its clock, as a hypervisor may.
func (h *host) freeze() {
	h.pause()
	h.setClockRate(stopped)
}

func (h *host) thaw() {
	h.mendClock()
	h.resume()
}

var clockMischiefs = []mischief{
	{3, func(s *schedule, h *host) { h.freeze(); s.after(s.upToSeconds(8), h.thaw) }},
	{1, func(s *schedule, h *host) {
		ppm := oneOf[int64](s.world, stopped, -900_000, -500_000, 1_000_000, 9_000_000)
		s.each(h.set()|s.someOf(allHosts), func(h *host) { h.setClockRate(ppm) })
	}},
	{1, func(_ *schedule, h *host) { h.setClockRate(stopped) }},
	{2, func(s *schedule, h *host) {
		by := oneOf(s.world, s.upToSeconds(2), -s.upToSeconds(2), time.Hour, -time.Hour)
		s.each(h.set()|s.someOf(allHosts), func(h *host) { h.stepClock(by) })
	}},
	// A machine that boots starts its monotonic clock afresh.
	{1, func(s *schedule, h *host) { h.kill(); h.clock = hostclock.New(s.now, 0); h.start() }},
	{2, (*schedule).rushPromises},
	{3, (*schedule).forgetVote},
}

// RunClockSeed is a run of chaos in which clocks also stop, jump and run at any rate.
func RunClockSeed(seed uint64, options Options) (Outcome, error) {
	return runSchedule(seed, options, func(s *schedule) {
		s.each(s.someOf(allHosts), func(h *host) { h.setClockRate(oneOf[int64](s.world, -ordinaryRate, ordinaryRate)) })
		s.startCluster()
		s.shrinkTo(1+s.dice.IntN(5), oneOf(s.world, 3, 3, 3, 2, 1, 0))
		s.keepBackups()
		s.looseChaos(slices.Concat(repairs, clockMischiefs))
		s.each(allHosts, (*host).mendClock)
		s.demandProgressWithout(s.hosts[s.victim()])
	})
}

// rushPromises cuts the leader off with some others, and stops its clock, so that it keeps
// its lease. The promises of the rest end at once.
func (s *schedule) rushPromises(*host) {
	side := s.leader() | s.someOf(s.someOf(allHosts))
	s.isolate(side)
	s.each(s.leader(), func(h *host) { h.setClockRate(stopped) })
	s.each(allHosts&^side, func(h *host) { h.stepClock(time.Minute) })
}

// forgetVote freezes the leader, and then a candidate with its requests on their way. A host
// goes back to before its vote, the leader has its chance to clear it, and the candidate wakes.
func (s *schedule) forgetVote(h *host) {
	before, leader := backup{h.disk.backup(), s.now}, s.leader()
	s.each(leader, (*host).freeze)
	s.holdBack(voteRequests, allSites, allHosts&^h.set())
	requests := s.filters[len(s.filters)-1]
	if s.runUntil(3*time.Second, func() bool { return len(requests.held) > 0 }) {
		candidate := s.hosts[requests.held[0].From.Host()]
		s.run(100 * time.Millisecond)
		candidate.freeze()
		s.restore(h, before)
		h.start()
		s.lose(appends, leader, s.someOf(allHosts&^h.set()))
		s.each(leader, (*host).thaw)
		s.run(s.upToSeconds(1))
		s.each(leader, (*host).freeze)
		s.run(2 * time.Second)
		candidate.thaw()
	}
	s.dropFilters()
	s.run(200 * time.Millisecond)
	s.each(leader, (*host).thaw)
}
