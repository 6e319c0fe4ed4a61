package votingsim

import (
	"slices"
	"time"

	"holdout/internal/lab/votingsim/prose"
	"holdout/internal/voting/quorum"
)

var operatorRules = []prose.Rule[action]{
	{Form: "the cluster is founded without {hosts}", Means: func(t *telling) {
		t.foundWithout(t.someone())
		t.startCluster()
	}},
	// Hosts know nothing of these two until they learn the layout.
	{Form: "{hosts} joins?", Means: func(t *telling) { t.join(t.someone()) }},
	{Form: "{hosts} (is|are) retired", Means: func(t *telling) { t.retire(t.someone()) }},
	{Form: "the layout forgets those who are gone", Means: func(t *telling) { t.forgetTheGone() }},
	{Form: "{hosts} learns? the layout", Means: toEach((*host).learnLayout)},
	{Form: "{hosts} restarts? with the first layout", Means: toEach(func(h *host) { h.forgetLayout(0) })},

	{Form: "{hosts} (is|are) drained", Means: toEach(func(h *host) { h.drain(true) })},
	{Form: "{hosts} (is|are) undrained", Means: toEach(func(h *host) { h.drain(false) })},
	{Form: "{hosts} is told to keep the lead", Means: toEach(func(h *host) { h.keepLead(true) })},
	{Form: "{hosts} is told that the lead may move", Means: toEach(func(h *host) { h.keepLead(false) })},
	{Form: "{hosts} (is|are) asked to stop", Means: toEach((*host).stop)},
	{Form: "{hosts} gives? notice of stopping", Means: toEach(func(h *host) { h.input(h.witness.PrepareStop) })},
	{Form: "an operator forces a recovery from {hosts}", Means: toEach(func(h *host) { h.w.recoverFrom(h) })},
	{Form: "an operator looks at {hosts}", Means: func(t *telling) {
		t.each(t.someone(), func(h *host) { t.starts[h.id] = h.startName() })
	}},
	{Form: "any site that is a quorum by itself is vouched for, if it asks", Means: func(t *telling) { t.vouchForLoners() }},
	{Form: "the operator vouches for {hosts}", Means: func(t *telling) {
		t.each(t.someone(), func(h *host) { h.vouchForDisk(t.starts[h.id]) })
	}},
}

var operatorConditions = []prose.Rule[condition]{
	{Form: "{hosts} (is|are) gone", Means: all(func(h *host) bool { return h.w.judge.members.Gone().Has(h.id) })},
	{Form: "{hosts} (has|have) stopped", Means: all(func(h *host) bool { return h.process == nil })},
}

func (h *host) drain(drained bool) {
	h.w.each(h.w.leader(), func(leader *host) {
		leader.input(func() {
			err := leader.site.node.Drain(leader.now(), h.id, drained)
			h.w.tracef("%v is asked to have %v drained: %v (error: %v)", leader, h, drained, err)
		})
	})
}

func (h *host) keepLead(keep bool) {
	h.input(func() {
		err := h.site.node.KeepLead(h.now(), keep)
		h.w.tracef("%v is to keep the lead: %v (error: %v)", h, keep, err)
	})
}

// stop ends a site's process once it has made way, and a witness's at once.
func (h *host) stop() {
	h.w.tracef("%v is asked to stop", h)
	if h.site == nil {
		h.kill()
		return
	}
	h.site.stopping = true
	h.input(func() { h.site.node.PrepareStop(h.now()) })
}

func (h *host) startName() uint64 {
	if h.site != nil {
		return h.site.node.Status(h.now()).Start
	}
	return h.witness.Status().Start
}

func (h *host) vouchForDisk(start uint64) {
	h.input(func() {
		err := h.process.VouchForDisk(start)
		h.w.tracef("an operator vouches for %v (error: %v)", h, err)
	})
}

// chores are what operators do in the midst of chaos.
var chores = []mischief{
	{3, func(s *schedule, _ *host) { s.join(s.pick(allHosts &^ s.layout().listed)); s.spreadLayout() }},
	{2, (*schedule).retireOne},
	{1, func(s *schedule, _ *host) { s.forgetTheGone(); s.spreadLayout() }},
	{2, func(s *schedule, _ *host) { s.spreadLayout() }},
	{1, func(s *schedule, h *host) { h.forgetLayout(s.dice.IntN(len(s.layouts))) }},
	{2, func(_ *schedule, h *host) { h.drain(true) }},
	{1, func(s *schedule, _ *host) { s.each(s.pick(s.judge.members.Drained), func(h *host) { h.drain(false) }) }},
	{2, func(s *schedule, h *host) { h.stop(); s.after(s.upToSeconds(3), h.start) }},
	{2, (*schedule).vouchTruly},
	{2, func(s *schedule, _ *host) { s.run(s.upToSeconds(8)) }},
}

// RunOperatorSeed is a run of chaos in which hosts also join and retire, hold
// different layouts, and are drained, stopped and vouched for. Some have forced recoveries.
func RunOperatorSeed(seed uint64, options Options) (Outcome, error) {
	return runSchedule(seed, options, func(s *schedule) { s.operate(slices.Concat(repairs, chores)) })
}

func (s *schedule) operate(always []mischief) {
	s.foundWithout(s.someOf(allHosts &^ s.pick(allSites)))
	s.startCluster()
	s.keepBackups()
	s.looseChaos(always)
	for s.oneIn(4) {
		s.forceRecovery()
		if s.oneIn(2) {
			s.looseChaos(always)
		}
	}
	s.each(allSites, func(h *host) {
		if h.site != nil && h.site.stopping {
			h.kill() // a server waits only so long
		}
	})
}

func (s *schedule) spreadLayout() {
	half := s.someOf(allHosts)
	s.each(half|s.someOf(allHosts), (*host).learnLayout)
}

func (s *schedule) retireOne(h *host) {
	if l := s.layout(); l.listed&allSites&^l.retired != h.set() {
		s.retire(h.set())
		s.spreadLayout()
	}
}

// vouchTruly vouches only for a disk that has never been swapped for another.
func (s *schedule) vouchTruly(h *host) {
	if h.process != nil && len(h.lost) == 0 {
		h.vouchForDisk(h.startName())
	}
}

// keepVouchingForLoners is the operator whom a site needs after a restart, if it is a quorum by itself.
// That operator acts only when asked to, and knows whether the disk has been swapped since the site was last clean.
func (w *world) keepVouchingForLoners() {
	w.vouchForLoners()
	w.after(lookEvery, w.keepVouchingForLoners)
}

func (w *world) vouchForLoners() {
	w.each(w.askingForVouch(), func(h *host) {
		if !h.swapped {
			h.vouchForDisk(h.startName())
		}
	})
}

// lookEvery is how often that operator reads the status.
const lookEvery = 500 * time.Millisecond

// askingForVouch is the running sites that some site both doubts, and rightly takes for a quorum by itself.
func (w *world) askingForVouch() (set quorum.HostSet) {
	w.each(w.up()&allSites, func(h *host) {
		if loners := h.site.seating.loners() & w.up(); loners != 0 && !h.paused {
			set |= loners & h.site.node.Status(h.now()).Doubted
		}
	})
	return set
}

// doubted is those whom the sites name as the ones to vouch for.
func (w *world) doubted() (set quorum.HostSet) {
	w.each(w.up()&allSites, func(h *host) { set |= h.site.node.Status(h.now()).Doubted })
	return set
}
