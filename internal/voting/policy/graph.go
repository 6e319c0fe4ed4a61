package policy

import (
	"fmt"
	"time"

	"holdout/internal/voting"
	"holdout/internal/voting/linkstat"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

type (
	host  = quorum.Host
	hosts = quorum.HostSet
)

const (
	// slowest is the longest round trip or sync that an election or a lease can count on.
	// A lease lasts 600 ms at most, and must be renewed within that.
	slowest = 500 * time.Millisecond
	// lossiest is the highest percentage of probes that a link may lose, and be counted on.
	// Beyond that, TCP spends much of its time backing off, and heartbeats miss their leases.
	lossiest = 20
	// steadiestLink is the highest percentage that Downfall counts on: one probe of the last thirty. The estimate of a link
	// that loses a fifth of its packets wavers down to a third of that, and a few percent can stall it for a second.
	steadiestLink = linkstat.DoubtfulLoss - 1
	// heartbeats is the bytes a second that a witness is sent once it has a seat. Until then, a thinner link looks quick.
	heartbeats = 1500
	// headroom is the margin by which a link must carry the log for a site to get a seat, as against keeping one.
	// Downfall asks it of every limit, since whatever is near one may be judged on its other side a moment later.
	headroom = 1.25
	// tolerance is the share of the demand that a link must carry to serve it in full. A link that is full carries
	// about all of the demand, and either figure may err. A voter keeps its seat with half, since a copy is worth more than a flood.
	tolerance = 0.9
)

// graph is a survey, reduced to which links and disks are good enough for what.
type graph struct {
	*voting.Survey
	quick  hosts                     // whose disks sync in time
	joined [quorum.MaxHost + 1]hosts // by site: whom it can exchange votes and heartbeats with, and itself
	feeds  [quorum.MaxHost + 1]hosts // by site: those of them to which its link also carries the log
	ample  [quorum.MaxHost + 1]hosts // by site: those of them whose link also has headroom, both ways
	served [quorum.MaxHost + 1]int   // by site: 2 for each entry point that it could serve in full, and 1 for each in part
	// entries is the entry points with a gateway that some site hears.
	entries hosts
	serves  [quorum.MaxHost + 1]hosts // by site: the entry points that it could serve, in full or in part
	// witnessOnly is the entry points that are known never to have a gateway.
	witnessOnly hosts
	fatal       map[quorum.Half]losses // remembers fatalLosses
}

// newGraph counts only on what is better than the limits by a factor of margin.
//
// With a margin above one it is for a promise, and not for a choice. A leader makes do with a link that works
// in part, but a promise counts on none that is unproven or loses probes, or is known to be a trickle in either direction, or to carry only some requests.
func newGraph(s *voting.Survey, margin float64) *graph {
	wary := margin > 1
	g := &graph{Survey: s, quick: ^s.Capping, fatal: map[quorum.Half]losses{}}
	disks := s.Slow
	if wary {
		disks = s.Disks
	}
	for h, sync := range disks {
		limit := slowest
		if s.Sites.Has(h) {
			limit = voting.SlowestLog
		}
		if sync > time.Duration(float64(limit)/margin) && (wary || !s.Needed.Has(h)) {
			g.quick &^= one(h)
		}
	}
	for site, reach := range s.Reach {
		g.entries |= reach.Gateways
		g.joined[site], g.feeds[site], g.ample[site] = one(site), one(site), one(site)
		for _, l := range reach.Links {
			l, answers := g.bothEnds(site, l), reach.Hears.Has(l.To)
			if !wary {
				l, answers = g.noBetterThanLeaders(site, l, answers)
			}
			if margin < 1 && l.Loss >= linkstat.DoubtfulLoss { // the limit of such a link shows only at times
				l.Capacity = protocol.Capacity{}
			}
			timely := g.timely(site, l, margin) && (g.Sites.Has(l.To) || carries(l.Capacity.Out, heartbeats, 1))
			trickles := wary && !(carries(l.Capacity.Out, voting.Trickle, 1) && carries(l.Capacity.In, voting.Trickle, 1))
			// A host that pauses looks lossy from the other end only, and a link that resends from both.
			lossy := l.Loss > steadiestLink || min(l.Loss, g.link(l.To, site).Loss) >= linkstat.SlightLoss
			if wary && lossy || trickles {
				continue
			}
			if answers && timely {
				g.joined[site] |= one(l.To)
				kept := !wary && g.Voters.Sites.Has(l.To) && carries(l.Capacity.Out, max(voting.Trickle, s.Demand.Log/2), 1)
				if kept || carries(l.Capacity.Out, s.Demand.Log, g.marginFor(l.To, margin)) {
					g.feeds[site] |= one(l.To)
				}
				inward := s.Demand.Requests
				if g.Sites.Has(l.To) { // requests can be many times the log, and no site sends them
					inward = min(inward, s.Demand.Log)
				}
				if carries(l.Capacity.Out, s.Demand.Log, headroom) && carries(l.Capacity.In, inward, headroom) {
					g.ample[site] |= one(l.To)
				}
			}
			if reach.Gateways.Has(l.To) && (!wary || carries(l.Capacity.In, s.Demand.Requests, tolerance)) {
				g.served[site]++
				g.serves[site] |= one(l.To)
				if timely && carries(l.Capacity.In, s.Demand.Requests, tolerance) && carries(l.Capacity.Out, s.Demand.Replies, tolerance) {
					g.served[site]++
				}
			}
		}
	}
	return g
}

// noBetterThanLeaders holds a host's lack of cores against its links to all sites alike. It shows most on the leader's, which carries
// the load, and on the others at other moments. So each leader in turn would seem to be the worst placed.
func (g *graph) noBetterThanLeaders(site host, l protocol.Link, answers bool) (protocol.Link, bool) {
	short := l.To
	if short == g.Leader {
		short = site
	}
	if g.Leader == 0 || g.Short[short] == 0 {
		return l, answers
	}
	leaders := g.bothEnds(g.Leader, g.link(g.Leader, short))
	if l.RoundTrip, l.Loss = max(l.RoundTrip, leaders.RoundTrip), max(l.Loss, leaders.Loss); g.Sites.Has(short) && leaders.Capacity != (protocol.Capacity{}) {
		l.Capacity = leaders.Capacity // that of an entry point is its gateways', which run elsewhere
	}
	return l, answers && g.Reach[g.Leader].Hears.Has(short)
}

// timely asks headroom of the links between a site without a seat and the other followers, as Downfall does.
// So taking a site back never lowers what the status says can be lost, and a link near a limit does not flap.
func (g *graph) timely(site host, l protocol.Link, margin float64) bool {
	if ends := one(site) | one(l.To); ends&g.Sites&^g.Voters.Sites != 0 && !ends.Has(g.Leader) {
		margin = headroom
	}
	return l.RoundTrip <= time.Duration(float64(slowest)/margin) && l.Loss <= uint8(lossiest/margin)
}

// marginFor is the multiple of the log's rate that a link must carry to feed a host.
func (g *graph) marginFor(h host, margin float64) float64 {
	if g.Sites.Has(h) && !g.Voters.Sites.Has(h) {
		return headroom
	}
	return margin * tolerance
}

// reach counts the hosts that a site could feed, and twice those that it has headroom for. The more it feeds, the sooner
// it can take any site back. And the demand is only what was served, so clients may want more than a full link carries.
func (g *graph) reach(site host, among hosts) int {
	return (g.feeds[site] & among).Len() + (g.ample[site] & among).Len()
}

// bothEnds gives a link the lower of the capacities that its two ends have seen, if that is under the stated minimum.
// So no load moves the lead or costs a seat while the links are sound: its excess is refused.
func (g *graph) bothEnds(site host, l protocol.Link) protocol.Link {
	if in := g.link(l.To, site).Capacity.In; in != 0 && carries(l.Capacity.Out, in, 1) {
		l.Capacity.Out = in
	}
	l.Capacity = protocol.Capacity{Out: g.ifThin(l.Capacity.Out), In: g.ifThin(l.Capacity.In)}
	return l
}

func (g *graph) ifThin(limit uint64) uint64 {
	if g.ThinBelow != 0 && limit >= g.ThinBelow {
		return 0
	}
	return limit
}

// link is what a site says of its link to a host.
func (g *graph) link(site, to host) protocol.Link {
	for _, l := range g.Reach[site].Links {
		if l.To == to {
			return l
		}
	}
	return protocol.Link{To: to}
}

func carries(capacity, demand uint64, margin float64) bool {
	return capacity == 0 || float64(capacity) >= margin*float64(demand)
}

// usable is the hosts that could have a seat under a leader. A witness is not sent the log.
func (g *graph) usable(leader host) hosts {
	return (g.feeds[leader]&g.Sites | g.joined[leader]&^g.Sites) & g.quick
}

// stranded reports that no client could reach a site if it led.
func (g *graph) stranded(site host) bool { return g.entries != 0 && g.served[site] == 0 }

// flaw says why a host is not usable under a leader.
func (g *graph) flaw(leader, h host) string {
	l := g.bothEnds(leader, g.link(leader, h))
	from := g.name(leader)
	switch {
	case !g.quick.Has(h):
		return g.WhySlow(h)
	case g.Short[h] >= voting.Starved:
		return g.WhyShort(h)
	case !g.Reach[leader].Hears.Has(h):
		return "it is out of touch with " + from
	case l.RoundTrip > slowest:
		return fmt.Sprintf("round trips from %s take %d ms", from, l.RoundTrip.Milliseconds())
	case l.Loss > lossiest:
		return fmt.Sprintf("over %d%% of probes from %s are lost or late", lossiest, from)
	}
	return fmt.Sprintf("its link from %s carries %.3g Mbit/s, and the log takes %.3g", from, mbits(l.Capacity.Out), mbits(g.Demand.Log))
}

func mbits(bytes uint64) float64 { return float64(bytes) * 8 / 1e6 }

func (g *graph) name(h host) string { return g.Named(one(h)) }

func one(h host) hosts { return quorum.Hosts(h) }

func where(set hosts, keep func(host) bool) (kept hosts) {
	for h := range set.All() {
		if keep(h) {
			kept |= one(h)
		}
	}
	return kept
}
