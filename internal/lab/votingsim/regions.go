package votingsim

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/lab/votingsim/prose"
	"holdout/internal/voting"
	"holdout/internal/voting/quorum"
)

var regionRules = []prose.Rule[action]{
	// This must come before the cluster starts.
	{Form: "{hosts} share a region", Means: func(t *telling) { t.foundWithRegion(t.someone()) }},
	{Form: "the only sites left are {hosts}", Means: func(t *telling) { t.shrinkToTwins(t.someone()) }},
	// Hosts know nothing of these two until they learn the layout.
	{Form: "{hosts} are labelled as one region", Means: func(t *telling) { t.relabel(append(slices.Clone(t.layout().regions), t.someone())) }},
	{Form: "the labels are removed", Means: func(t *telling) { t.relabel(nil) }},
}

var regionConditions = []prose.Rule[condition]{
	{Form: "the panel has two votes", Means: func(t *telling) func() bool {
		return func() bool { return t.judge.seating.old.twins && t.judge.seating.new.twins }
	}},
	{Form: "the panel has one vote or none", Means: func(t *telling) func() bool {
		return func() bool { return !t.judge.seating.old.twins && !t.judge.seating.new.twins }
	}},
	{Form: "{hosts} (is|are) ready to take over", Means: all(func(h *host) bool {
		return where(h.w.serving(), func(id quorum.Host) bool {
			leader := h.w.hosts[id]
			return leader.site.node.Status(leader.now()).Sites[h.id].Ready
		}) != 0
	})},
}

// regionTrip is the round trip between two hosts of one region.
const regionTrip = time.Millisecond

// roundTrip puts all hosts of a region where its first one is.
func (n *network) roundTrip(a, b quorum.Host) time.Duration {
	first := func(h quorum.Host) quorum.Host { return listed(regionOf(n.near, h))[0] }
	if a != b && first(a) == first(b) {
		return regionTrip
	}
	return usualRoundTrip(first(a), first(b))
}

func regionOf(regions []quorum.HostSet, h quorum.Host) quorum.HostSet {
	if i := slices.IndexFunc(regions, func(region quorum.HostSet) bool { return region.Has(h) }); i >= 0 {
		return regions[i]
	}
	return quorum.Hosts(h)
}

// foundWithRegion makes the cluster anew, before it starts, with these hosts side by side and labelled so.
func (w *world) foundWithRegion(hosts quorum.HostSet) {
	w.net.near = append(w.net.near, hosts)
	w.net.heal(allHosts, allHosts)
	w.layouts[0].regions = slices.Clone(w.net.near)
	w.foundWithout(allHosts &^ w.layout().listed)
}

func (w *world) relabel(regions quorum.Regions) {
	l := w.layout()
	l.regions = regions
	w.publish(l)
	for _, region := range regions {
		w.tracef("  it labels %s as one region", names(region))
	}
}

// standbys is the sites without a vote whose twin has one.
func (w *world) standbys() quorum.HostSet {
	return where(allSites&^w.voters(), func(h quorum.Host) bool { return regionOf(w.layout().regions, h)&w.voters() != 0 })
}

// inOneRegion reports whether the layout puts all of some sites together.
func (l layout) inOneRegion(sites quorum.HostSet) bool {
	return sites&^regionOf(l.regions, listed(sites)[0]) == 0
}

// mayVoteTogether is the first rule for twins in internal/voting/ARGUMENT.md.
func (l layout) mayVoteTogether(sites quorum.HostSet) bool {
	return sites.Len() <= 2 || !slices.ContainsFunc(l.regions, func(region quorum.HostSet) bool { return (region & sites).Len() > 1 })
}

// makesTwins is the second.
func (l layout) makesTwins(h half) bool {
	return h.sites.Len() == 2 && l.inOneRegion(h.sites) && (h.panel&allWitnesses).Len() >= 2
}

// oneOfEachRegion is those of the sites that should vote. Either twin will do, so it takes the one that has the vote.
func (l layout) oneOfEachRegion(sites, present quorum.HostSet) (voters quorum.HostSet) {
	for _, h := range slices.Concat(listed(sites&present), listed(sites&^present)) {
		if regionOf(l.regions, h)&voters == 0 || l.inOneRegion(sites) && voters.Len() < 2 {
			voters |= quorum.Hosts(h)
		}
	}
	return voters
}

// checkProposals holds each change that a leader writes to the rules for twins, by the layout that this leader has.
func (j *judge) checkProposals(s *site, entries []*pb.Entry) {
	term, leading := s.node.Leading()
	for _, e := range entries {
		m, ok := voting.MembershipIn(e)
		if !ok || !leading || positionOf(e).Term != term || !m.Joint() {
			continue
		}
		l, next := j.w.layouts[j.w.knows[s.id]], seatingOf(m)
		if next.new.sites&^next.old.sites != 0 && !l.mayVoteTogether(next.new.sites) {
			j.w.fail(oneVote, "%v proposes %v", s.host, next)
		}
	}
}

// shrinkToTwins kills the other sites one by one, each once every site that should vote does.
func (w *world) shrinkToTwins(left quorum.HostSet) {
	w.each(allSites&w.up()&^left, func(h *host) {
		h.kill()
		w.demand(2*maxGap, "the cluster does not settle without "+h.String(), func() bool {
			return w.voters() == w.layout().oneOfEachRegion(w.up()&allSites, w.voters()) && w.settled()
		})
	})
}

// labellings are the regions that random runs choose from. One has three sites, and two have a witness beside the twins.
var labellings = []quorum.Regions{
	{quorum.Hosts(1, 2)},
	{quorum.Hosts(2, 4)},
	{quorum.Hosts(1, 2), quorum.Hosts(3, 4)},
	{quorum.Hosts(1, 3, 6), quorum.Hosts(2, 5, 7)},
	{quorum.Hosts(2, 3, 5), quorum.Hosts(1, 4, 8)},
}

// regionalMischiefs are on in every run of chaos with twins.
var regionalMischiefs = []mischief{
	{2, func(s *schedule, h *host) { s.each(regionOf(s.net.near, h.id), (*host).kill) }},
	{2, func(s *schedule, h *host) { s.each(regionOf(s.net.near, h.id), (*host).restart) }},
	{1, func(s *schedule, h *host) { s.isolate(regionOf(s.net.near, h.id)) }},
	{2, func(s *schedule, _ *host) {
		s.each(s.pick(allSites&^s.up()), (*host).start)
		s.awaitChange(7 * time.Second)
	}},
	{3, func(s *schedule, h *host) { s.rollBack(h); h.start() }},
	{1, func(s *schedule, h *host) { s.empty(h); h.start() }},
}

// relabelling changes the labels to any others, true or not, and tells only some hosts.
var relabelling = mischief{3, func(s *schedule, _ *host) {
	s.relabel(oneOf(s.world, slices.Concat(labellings, []quorum.Regions{nil})...))
	s.spreadLayout()
}}

// RunTwinsSeed is a run in a cluster with regions. Most begin with only the twins of one region left.
// Some fail one host at a time, some let chaos loose, and in some an operator also changes the layout and its labels.
func RunTwinsSeed(seed uint64, options Options) (Outcome, error) {
	return runSchedule(seed, options, func(s *schedule) {
		s.lacksEvidence = false
		for _, region := range oneOf(s.world, labellings...) {
			s.foundWithRegion(region)
		}
		if s.oneIn(4) {
			s.operate(slices.Concat(repairs, chores, regionalMischiefs, []mischief{relabelling}))
			return
		}
		s.startCluster()
		s.shrinkToTwins(s.net.near[0]&allSites | oneOf(s.world, 0, 0, s.someOf(allSites)))
		s.each(oneOf(s.world, 0, 0, s.pick(allWitnesses), s.someOf(allWitnesses)), func(h *host) { s.killAndSettle(h.set()) })
		s.keepBackups()
		if s.oneIn(3) {
			s.failOneByOne()
		} else {
			s.looseChaos(slices.Concat(repairs, regionalMischiefs))
			s.demandProgressWithout(s.hosts[s.victim()])
		}
	})
}
