package lognode

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/lognode/copies"
	"holdout/internal/net/bandwidth"
	"holdout/internal/voting"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// linkState is what this site last measured. It never changes once it is published.
type linkState struct {
	voting.Measurements
	// strained means that the link to every site in touch is too thin for the log, or nearly.
	strained bool
	// bottleneck says so if this site leads, and writes wait for its links to the other voters.
	bottleneck string
	// probeTargets says since when each witness has been tried in the place of its gateways.
	probeTargets map[cluster.Process]time.Duration
}

// measureLinks runs at every site, since any may have to lead.
func (s *Server) measureLinks() error {
	layout, last, now := s.layout.Current(), s.links.Load(), s.clock.Monotonic()
	timing := layout.Settings.Timing()
	gateways := s.audience.listeners(now, layout.HostOf(s.site))
	demand, limit, inTouch := s.voter.needs()

	needs := map[cluster.Process]uint64{}
	for _, site := range layout.Sites {
		if _, ok := inTouch[site.Host]; ok && site.Name != s.site {
			needs[cluster.LogAt(site.Name)] = bandwidth.Need(demand.Log, timing.MinLinkRate)
		}
	}
	for _, gateway := range gateways {
		if needs[gateway] = bandwidth.Need(demand.Replies, timing.MinLinkRate); last.strained { // to tell which end of those links is thin
			needs[gateway] = bandwidth.Need(demand.Log, timing.MinLinkRate)
		}
	}
	since := map[cluster.Process]time.Duration{}
	for _, witness := range probeTargets(layout, gateways, inTouch) {
		needs[witness], since[witness] = bandwidth.LeastNeed, cmp.Or(last.probeTargets[witness], now)
	}
	readings := s.meter.Tick(needs)
	// A gateway that falls silent for a moment casts no doubt on its link.
	maps.DeleteFunc(readings, func(peer cluster.Process, r bandwidth.Reading) bool {
		return since[peer] != 0 && now-since[peer] < probeTargetTimeout && !r.Proven
	})
	next := linkStateOf(layout, readings, demand.Log)
	next.Unproven, next.probeTargets = unproven(layout, readings, last.Unproven), since
	if r := s.leadership.Load(); r == nil {
		s.demand.set(demand)
	} else {
		released := r.releasedBytes.Swap(0)
		var ceiling uint64
		var limited bool
		s.voter.between(func() { ceiling, limited = s.voter.node.LoadCeiling(), s.voter.node.LinksLimitLoad() })
		next.Demand = s.demand.add(released, ceiling, readings, now)
		s.demand.log.ForgetBurst(limited)
	}
	if bandwidth.Full(limit, next.Demand.Log) {
		next.bottleneck = fmt.Sprintf("the links from %s to the other voters carry only %s", s.site, bandwidth.Text(limit))
	}
	s.links.Store(next)
	return nil
}

// probeTargetTimeout is how long such a witness has to prove its link, before that is doubted.
const probeTargetTimeout = 5 * time.Second

// probeTargets is the witnesses in touch whose entry points have no gateway in touch. Their links are tried instead, but only
// to prove them.
func probeTargets(layout *cluster.Cluster, gateways []cluster.Process, inTouch map[quorum.Host]time.Duration) (witnesses []cluster.Process) {
	for h := range inTouch {
		voter := layout.VoterAt(h)
		served := slices.ContainsFunc(gateways, func(g cluster.Process) bool { return g.Place() == voter.Place() })
		if voter.Role() == cluster.RoleWitness && !served {
			witnesses = append(witnesses, voter)
		}
	}
	return witnesses
}

// linkStateOf sums up by place. An entry point's link has a limit only if each of its gateways has met one.
func linkStateOf(layout *cluster.Cluster, readings map[cluster.Process]bandwidth.Reading, log uint64) *linkState {
	s := &linkState{Measurements: voting.Measurements{Capacity: map[quorum.Host]protocol.Capacity{}, GatewayTrips: map[quorum.Host]time.Duration{}}}
	var sites, slow, freeOut, freeIn quorum.HostSet
	for peer, r := range readings {
		h := layout.HostOf(peer.Place())
		if h == 0 || peer.Role() == cluster.RoleWitness { // see probeTargets
			continue
		}
		if peer.Role() == cluster.RoleGateway {
			s.Gateways |= quorum.Hosts(h)
			s.GatewayTrips[h] = min(cmp.Or(s.GatewayTrips[h], r.RoundTrip), r.RoundTrip)
		} else if sites |= quorum.Hosts(h); bandwidth.Full(r.Out, log) && r.Out < layout.Settings.Timing().ThinBelow() {
			slow |= quorum.Hosts(h)
		}
		if r.Out == 0 {
			freeOut |= quorum.Hosts(h)
		}
		if r.In == 0 {
			freeIn |= quorum.Hosts(h)
		}
		s.Capacity[h] = protocol.Capacity{Out: s.Capacity[h].Out + r.Out, In: s.Capacity[h].In + r.In}
	}
	for h, c := range s.Capacity {
		if freeOut.Has(h) {
			c.Out = 0
		}
		if freeIn.Has(h) {
			c.In = 0
		}
		if s.Capacity[h] = c; c == (protocol.Capacity{}) {
			delete(s.Capacity, h)
		}
	}
	s.strained = sites != 0 && slow == sites
	return s
}

// unproven is the places to which no link is proven. One that is out of touch stays as it was, since
// the gateway behind a thin link falls silent sooner than the witness beside it.
func unproven(layout *cluster.Cluster, readings map[cluster.Process]bandwidth.Reading, before quorum.HostSet) quorum.HostSet {
	var proven quorum.HostSet
	for peer, r := range readings {
		if h := layout.HostOf(peer.Place()); h != 0 {
			if before |= quorum.Hosts(h); r.Proven {
				proven |= quorum.Hosts(h)
			}
		}
	}
	return before &^ proven
}

func (s *Server) describeLinks(status *logapi.Status) {
	status.Demand, _, _ = s.voter.needs()
	status.Capacity = map[string]protocol.Capacity{}
	for h, capacity := range s.links.Load().Capacity {
		status.Capacity[s.layout.Current().VoterAt(h).Place()] = capacity
	}
}

// demand is measured by the leader. The others follow its word, so that any of them can go on from there.
type demand struct{ log, requests, replies bandwidth.Traffic }

func (d *demand) set(to protocol.Demand) {
	d.log.Set(to.Log)
	d.requests.Set(to.Requests)
	d.replies.Set(to.Replies)
}

// add takes in the bytes that were released since the last call, up to a rate, and those that the busiest entry point sent and got.
func (d *demand) add(released, ceiling uint64, readings map[cluster.Process]bandwidth.Reading, now time.Duration) protocol.Demand {
	var requests, replies uint64
	from, to := map[string]uint64{}, map[string]uint64{}
	for peer, r := range readings {
		if entry := peer.Place(); peer.Role() == cluster.RoleGateway {
			from[entry], to[entry] = from[entry]+r.Received, to[entry]+r.Sent
			requests, replies = max(requests, from[entry]), max(replies, to[entry])
		}
	}
	return protocol.Demand{Log: d.log.AddThrough(ceiling, released, now), Requests: d.requests.Add(requests, now), Replies: d.replies.Add(replies, now)}
}

// noteLinksEvery is how often the routes learn which copies are near.
const noteLinksEvery = 250 * time.Millisecond

func (s *Server) noteLinks() error {
	var trips map[quorum.Host]time.Duration
	s.voter.between(func() { trips = s.voter.node.RoundTrips() })
	for host, trip := range trips {
		if trip > 0 {
			limited := s.links.Load().Capacity[host] != protocol.Capacity{}
			s.stores.SetLink(s.layout.Current().VoterAt(host).Place(), copies.Link{RoundTrip: trip, Limited: limited})
		}
	}
	return nil
}
