package lognode

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"holdout/internal/bandwidth"
	"holdout/internal/cluster"
	"holdout/internal/voting"
)

// linkState is what this site last measured. It never changes once it is published.
type linkState struct {
	voting.Measurements
	// strained means that the log queues on the way to every site that it is sent to.
	strained bool
}

// measureLinks runs at every site, since any may have to lead.
func (s *Server) measureLinks() error {
	layout, last := s.layout.Current(), s.links.Load()
	gateways := s.audience.listeners(s.clock.Monotonic(), layout.HostOf(s.site))
	demand, inTouch := s.voter.needs()

	needs := map[cluster.Process]uint64{}
	for _, site := range layout.Sites {
		if _, ok := inTouch[site.Host]; ok && site.Name != s.site {
			needs[cluster.LogAt(site.Name)] = demand.Log
		}
	}
	for gateway := range gateways {
		if needs[gateway] = demand.Replies; last.strained { // to tell which end of those links is thin
			needs[gateway] = demand.Log
		}
	}
	next := linkStateOf(layout, s.meter.Tick(needs), demand.Log)
	if r := s.reign.Load(); r == nil {
		next.strained = false
	} else {
		next.Demand = r.costs.demand(gateways)
	}
	s.links.Store(next)
	return nil
}

// linkStateOf sums up by place. An entry point's link has a limit only if each of its gateways has met one.
func linkStateOf(layout *cluster.Cluster, readings map[cluster.Process]bandwidth.Reading, log uint64) *linkState {
	s := &linkState{Measurements: voting.Measurements{Capacity: map[voting.Host]voting.Capacity{}, GatewayTrips: map[voting.Host]time.Duration{}}}
	var sites, slow, freeOut, freeIn voting.HostSet
	for peer, r := range readings {
		h := layout.HostOf(peer.Place())
		if h == 0 {
			continue
		}
		if peer.Role() == cluster.RoleGateway {
			s.Gateways |= voting.Hosts(h)
			s.GatewayTrips[h] = min(cmp.Or(s.GatewayTrips[h], r.RoundTrip), r.RoundTrip)
		} else if sites |= voting.Hosts(h); r.Queued || r.Out != 0 && r.Out < log {
			slow |= voting.Hosts(h)
		}
		if r.Out == 0 {
			freeOut |= voting.Hosts(h)
		}
		if r.In == 0 {
			freeIn |= voting.Hosts(h)
		}
		s.Capacity[h] = voting.Capacity{Out: s.Capacity[h].Out + r.Out, In: s.Capacity[h].In + r.In}
	}
	for h, c := range s.Capacity {
		if freeOut.Has(h) {
			c.Out = 0
		}
		if freeIn.Has(h) {
			c.In = 0
		}
		if s.Capacity[h] = c; c == (voting.Capacity{}) {
			delete(s.Capacity, h)
		}
	}
	s.strained = sites != 0 && slow == sites
	return s
}

// bottleneck says so if the links to the voters that a write needs carry less of the log than clients ask for.
func (s *linkState) bottleneck(site string, voters voting.HostSet) string {
	var limits []uint64
	for h := range voters.All() {
		if out := s.Capacity[h].Out; out != 0 && out < s.Demand.Log {
			limits = append(limits, out)
		}
	}
	spared := (voters.Len() - 1) / 2
	if len(limits) <= spared {
		return ""
	}
	slices.Sort(limits)
	return fmt.Sprintf("the links from %s to the other voters carry %s, and these writes need %s",
		site, bandwidth.Text(limits[spared]), bandwidth.Text(s.Demand.Log))
}

func (s *Server) describeLinks(status *Status) {
	status.Demand, _ = s.voter.needs()
	status.Capacity = map[string]voting.Capacity{}
	for h, capacity := range s.links.Load().Capacity {
		status.Capacity[s.layout.Current().VoterAt(h).Place()] = capacity
	}
}

// costs counts what a leader's light commands have taken, to price those that are only offered.
type costs struct {
	commands, requestBytes, logBytes atomic.Uint64
	answers, replyBytes              atomic.Uint64
}

// costMemory is about how many commands the prices are taken from.
const costMemory = 1 << 16

// demand takes the writes a second that each gateway is offered. It is zero until some have run.
func (c *costs) demand(offered map[cluster.Process]uint64) voting.Demand {
	commands, answers := c.commands.Load(), c.answers.Load()
	if commands == 0 || answers == 0 {
		return voting.Demand{}
	}
	var all, busiest uint64
	byEntry := map[string]uint64{}
	for gateway, rate := range offered {
		byEntry[gateway.Place()] += rate
		all, busiest = all+rate, max(busiest, byEntry[gateway.Place()])
	}
	d := voting.Demand{
		Log: all * c.logBytes.Load() / commands, Requests: busiest * c.requestBytes.Load() / commands, Replies: busiest * c.replyBytes.Load() / answers,
	}
	if answers > costMemory {
		for _, count := range []*atomic.Uint64{&c.commands, &c.requestBytes, &c.logBytes, &c.answers, &c.replyBytes} {
			count.Add(-(count.Load() / 2))
		}
	}
	return d
}
