package lognode

import (
	"cmp"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/voting"
	"holdout/internal/voting/policy"
	"holdout/internal/voting/quorum"
)

// confirmedStatus is the core's status, but a leader has a refusal unless a quorum
// confirms its term, in a round that is sent now. So a status without one is as good
// as a read: its released position covers all that was acknowledged before the call.
func (s *Server) confirmedStatus() voting.Status {
	asked := s.voter.status()
	if asked.Refusal != "" {
		return asked
	}
	confirmed := s.rounds.Await(asked.Term, func() bool {
		p, _ := s.voter.watch()
		return p.leading && p.term == asked.Term && p.refusal == ""
	})
	core := s.voter.status()
	if core.Released.Term != core.Term { // it does not know yet what earlier leaders acknowledged
		core.Refusal = cmp.Or(core.Refusal, errNoOwnEntry.Error())
	}
	if !confirmed || core.Term != asked.Term {
		core.Refusal = cmp.Or(core.Refusal, "no quorum of the voters has confirmed that "+s.site+" still leads")
	}
	return core
}

// Status may be called from any goroutine. On the leader it takes a round trip to the nearest quorum.
func (s *Server) Status() logapi.Status { return s.describe(s.confirmedStatus()) }

// Unconfirmed is Status by this log's own belief, and takes no time. A deposed leader may call itself writable in it.
func (s *Server) Unconfirmed() logapi.Status { return s.describe(s.voter.status()) }

func (s *Server) describe(core voting.Status) logapi.Status {
	layout, standing := s.layout.Current(), s.standing()
	refusal := cmp.Or(s.whyDiskFull(), core.Refusal, standing.Refusal, whyShortOfSpace(s.stores.Routes()))
	if why := s.superseded(); why != "" && core.Refusal != "" {
		refusal = why + "; " + refusal
	}
	status := logapi.Status{
		Site:       s.site,
		Suspended:  s.layout.Suspended() != 0,
		Voting:     core,
		Leader:     layout.VoterAt(core.Leader).Place(),
		Voters:     placesOf(layout, core.Voters),
		Panel:      placesOf(layout, core.Panel),
		Writable:   standing.Leading && refusal == "",
		Refusal:    refusal,
		Memory:     s.memory.Status(),
		Backup:     s.backupStatus(),
		Meters:     s.meters.status(),
		Starvation: s.starved(),
		Damage:     s.damage(core),
		Base:       s.log.Base().Index,
		LogBytes:   s.log.Bytes(),
		Room:       s.room.Load().Room,
		Writes:     s.stores.Furthest().Writes,
		Sites:      map[string]logapi.SiteStatus{},
		Layout:     layout.Version,
		Moves:      planner.Moves(layout, s.stores.Living()),
		Outages:    planner.Outages(layout, s.requests.Facts()),
		Events:     s.events.list(),
		History:    s.milestones(shownMilestones),
	}
	if r := s.leadership.Load(); r != nil {
		status.Writes = max(status.Writes, r.releasedWrites.Load())
		status.Scrub, status.Hedges = s.scrubber.Status(), r.hedger.Hedges()
		status.ParkedBatches = r.parkedBatches.Load()
		r.describeRules(&status, layout)
		status.HoldsSlowed = r.now().HoldsSlowed
	}
	for _, site := range layout.Sites {
		status.Sites[site.Name] = s.siteStatus(layout, site.Name, core.Sites[site.Host], status.Writes)
	}
	s.voter.between(func() { status.ClockStill = s.voter.stillness.still() })
	s.lookAround(&status)
	s.describeLinks(&status)
	return status
}

func (s *Server) siteStatus(layout *cluster.Cluster, name string, core voting.SiteStatus, writes uint64) logapi.SiteStatus {
	slowest, whole := s.stores.Site(name)
	site := logapi.SiteStatus{
		InTouch: core.InTouch, Match: core.Match, Problem: core.Problem,
		Whole: whole, Writes: slowest.Writes, Stores: map[cluster.Process]logapi.StoreStatus{},
	}
	for _, store := range layout.Stores(name) {
		r, inTouch := s.stores.Last(store)
		site.Stores[store] = logapi.StoreStatus{InTouch: inTouch, Serving: r.Serving, Applied: r.Applied.Index, Flushed: r.Flushed, Writes: r.Writes,
			ShortOfSpace: inTouch && r.ShortOfSpace(), RunningLow: inTouch && r.RunningLow(),
			PassedOver: s.stores.PassedOver(store), Foreign: s.whyForeign(r.Applied)}
	}
	site.LagWrites = writes - min(writes, site.Writes)
	return site
}

func placesOf(layout *cluster.Cluster, hosts quorum.HostSet) []string {
	names := []string{}
	for h := range hosts.All() {
		names = append(names, layout.VoterAt(h).Place())
	}
	return names
}

// lookAround fills in what a status says of links and of redundancy.
func (s *Server) lookAround(status *logapi.Status) {
	outlook, roundTrips := s.voter.surroundings()
	status.RoundTrips = map[string]float64{}
	for h, trip := range roundTrips {
		status.RoundTrips[s.layout.Current().VoterAt(h).Place()] = float64(trip.Microseconds()) / 1000
	}
	layout := s.layout.Current()
	status.Standby = layout.StandsBy(s.site, status.Voters)
	if outlook.Sites == 0 {
		return
	}
	status.Outlook = logapi.Outlook{Voting: outlook, Regions: layout.RegionHosts()}
	status.Outlook.Copies = s.requests.InServiceBy(status).WritableCopies()
	status.Foresee(layout)
	if len(status.Outlook.Regions) == 0 {
		return
	}
	for h := range policy.SurplusWitnesses(outlook).All() {
		status.SurplusWitnesses = append(status.SurplusWitnesses, layout.VoterAt(h).Place())
	}
}
