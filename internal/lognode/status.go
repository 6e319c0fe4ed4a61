package lognode

import (
	"cmp"

	"holdout/internal/cluster"
	"holdout/internal/lognode/planner"
	"holdout/internal/lognode/scrub"
	"holdout/internal/voting"
)

// Status is one log's view of the cluster. The leader's is the best informed.
type Status struct {
	Site     string        `json:"site"`
	Voting   voting.Status `json:"voting"`
	Leader   string        `json:"leader"`           // empty if it knows of none
	Voters   []string      `json:"voters"`           // in rank order
	Panel    []string      `json:"panel"`            // likewise
	Writable bool          `json:"writable"`         // this log leads, and would take a write now
	Refusal  string        `json:"refusal"`          // why not
	Damage   string        `json:"damage,omitempty"` // why its log is empty, if that was damaged
	Base     voting.Index  `json:"base"`             // the log holds what follows
	LogBytes int64         `json:"log_bytes"`
	Room     Room          `json:"room"`
	// Writes counts the client writes known to be released since the cluster was made.
	Writes  uint64                `json:"writes"`
	Sites   map[string]SiteStatus `json:"sites"`
	Layout  uint64                `json:"layout"` // its version
	Moves   []planner.Move        `json:"moves,omitempty"`
	Outages []planner.Outage      `json:"outages,omitempty"`
	Events  []Event               `json:"events"` // its own, since it started; oldest first

	History    []Milestone        `json:"history"`        // the cluster's latest, oldest first
	RoundTrips map[string]float64 `json:"round_trips_ms"` // to each place that is in touch
	// Capacity has the links to places on which a limit has been seen, and Demand what the leader says is asked of them.
	Capacity map[string]voting.Capacity `json:"capacity,omitempty"`
	Demand   voting.Demand              `json:"demand,omitzero"`
	// Downfall is the shortest series of sites whose loss could stop writes. Only a leader has these two.
	Downfall []string `json:"downfall,omitempty"`
	Outlook  Outlook  `json:"outlook,omitzero"`

	IDRetention  RetentionStatus `json:"id_retention,omitzero"`
	ExpiryPaused bool            `json:"expiry_paused,omitempty"` // only a leader has it

	ClockStill bool `json:"clock_still,omitempty"` // its monotonic clock has stood for a second, so it can win no election
	// HoldsSlowed means that a leader hears too few clocks to trust them, and so lets holds run a tenth longer.
	HoldsSlowed bool `json:"holds_slowed,omitempty"`

	Hedges uint64       `json:"hedges,omitempty"` // fetches that a leader has sent to second copies in its term
	Scrub  scrub.Status `json:"scrub,omitzero"`   // only a leader has it
}

// SiteStatus describes one site's copy. For a site that is down, the figures
// are the last ones heard.
type SiteStatus struct {
	// InTouch, Match and Problem are the voting core's. Only the leader has them.
	InTouch bool         `json:"in_touch"`
	Match   voting.Index `json:"match"`
	Problem string       `json:"problem,omitempty"`

	Whole bool `json:"whole"` // serving stores in touch have every partition
	// Writes counts the client writes that every partition has applied. It is 0
	// if the stores of one have been silent ever since this log started.
	Writes    uint64                          `json:"writes"`
	LagWrites uint64                          `json:"lag_writes"`
	Stores    map[cluster.Process]StoreStatus `json:"stores"`
}

// StoreStatus is a store's last report.
type StoreStatus struct {
	InTouch bool         `json:"in_touch"`
	Serving bool         `json:"serving"`
	Applied voting.Index `json:"applied"`
	Flushed voting.Index `json:"flushed"`
	Writes  uint64       `json:"writes"`
	// Foreign says why the log does not take its data for a copy, and what to do about that.
	Foreign string `json:"foreign,omitempty"`
}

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
func (s *Server) Status() Status { return s.describe(s.confirmedStatus()) }

// Unconfirmed is Status by this log's own belief, and takes no time. A deposed leader may call itself writable in it.
func (s *Server) Unconfirmed() Status { return s.describe(s.voter.status()) }

func (s *Server) describe(core voting.Status) Status {
	layout, standing := s.layout.Current(), s.standing()
	refusal := cmp.Or(s.whyDiskFull(), core.Refusal, standing.Refusal, whyCramped(s.stores.routes.Load()))
	if why := s.superseded(); why != "" && core.Refusal != "" {
		refusal = why + "; " + refusal
	}
	status := Status{
		Site:     s.site,
		Voting:   core,
		Leader:   layout.VoterAt(core.Leader).Place(),
		Voters:   placesOf(layout, core.Voters),
		Panel:    placesOf(layout, core.Panel),
		Writable: standing.Leading && refusal == "",
		Refusal:  refusal,
		Damage:   s.damage(core),
		Base:     s.log.Base().Index,
		LogBytes: s.log.Bytes(),
		Room:     *s.room.Load(),
		Writes:   s.stores.furthest().Writes,
		Sites:    map[string]SiteStatus{},
		Layout:   layout.Version,
		Moves:    planner.Moves(layout, s.stores.living()),
		Outages:  planner.Outages(layout, s.facts()),
		Events:   s.events.list(),
		History:  s.milestones(shownMilestones),
	}
	if r := s.reign.Load(); r != nil {
		status.Writes = max(status.Writes, r.releasedWrites.Load())
		status.Scrub, status.Hedges = s.scrubber.Status(), r.hedger.Hedges()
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

func (s *Server) siteStatus(layout *cluster.Cluster, name string, core voting.SiteStatus, writes uint64) SiteStatus {
	slowest, whole := s.stores.site(name)
	site := SiteStatus{
		InTouch: core.InTouch, Match: core.Match, Problem: core.Problem,
		Whole: whole, Writes: slowest.Writes, Stores: map[cluster.Process]StoreStatus{},
	}
	for _, store := range layout.Stores(name) {
		r, inTouch := s.stores.last(store)
		site.Stores[store] = StoreStatus{inTouch, r.Serving, r.Applied.Index, r.Flushed, r.Writes, s.whyForeign(r.Applied)}
	}
	site.LagWrites = writes - min(writes, site.Writes)
	return site
}

func placesOf(layout *cluster.Cluster, hosts voting.HostSet) []string {
	names := []string{}
	for h := range hosts.All() {
		names = append(names, layout.VoterAt(h).Place())
	}
	return names
}
