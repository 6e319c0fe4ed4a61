package voting

import (
	"slices"
	"time"

	"holdout/internal/voting/linkstat"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// Measurements are what a site's process knows and the core cannot see for itself.
// The core times round trips, lost probes and syncs on its own.
type Measurements struct {
	// Capacity has the links to sites and entry points on which a limit has been seen.
	Capacity map[quorum.Host]protocol.Capacity
	// Unproven is the places whose links have not lately been seen to carry the load, with or without a known limit.
	Unproven quorum.HostSet
	// Starvation is the percentage of the time for which its log, or the worst of its stores, is kept from running.
	Starvation uint8
	// Stolen is the part of that percentage which the log's host takes from it. No load of its own can cause that.
	Stolen uint8
	// WritesLate says that some gateway's last answers had waited too long, and ExecutorFull that this site's executor has no time to spare.
	WritesLate, ExecutorFull bool
	// Gateways is the entry points at which a gateway is in touch with this site, both ways.
	Gateways quorum.HostSet
	// GatewayTrips is the round trip to the nearest of those gateways, where it is known.
	GatewayTrips map[quorum.Host]time.Duration
	// Room has, for the partitions of which some copy is short of space, each set of sites that has room for one.
	Room []quorum.HostSet
	// Demand is known to a leader. While it is zero, the last leader's word stands.
	Demand protocol.Demand
}

// SetMeasurements replaces the last ones. The core keeps the map, and does not modify it.
func (n *Node) SetMeasurements(m Measurements) {
	if m.Demand == (protocol.Demand{}) {
		m.Demand = n.measured.Demand
	}
	n.measured = m
	for h := range n.others().All() {
		n.links[h].out.Note(m.Capacity[h].Out, n.awake)
		n.links[h].in.Note(m.Capacity[h].In, n.awake)
	}
}

// capacityTo is what this site tells of a link's limits. It leaves out a thin reading that may yet pass, and then reports a doubt.
// Once a leader's links to the voters have fallen, all its readings count sooner, since the others show at which end the fault is.
func (n *Node) capacityTo(h quorum.Host) (c protocol.Capacity, doubtful bool) {
	steady := func(limit uint64, seen linkstat.Limit) uint64 {
		if n.isThin(limit) && !seen.Steady(n.linksFell(), n.links[h].RoundTrip(), n.awake) {
			doubtful = true
			return 0
		}
		return limit
	}
	c = n.measured.Capacity[h]
	c.Out, c.In = steady(c.Out, n.links[h].out), steady(c.In, n.links[h].in)
	return c, doubtful
}

// Demand is the latest that a leader has measured.
func (n *Node) Demand() protocol.Demand { return n.measured.Demand }

// judgeStall holds a stall against a link only if both ends ran meanwhile. A site that paused shows a gap
// in the times of its probes, which a link only delays. A witness that paused is late for every site.
func (n *Node) judgeStall(h quorum.Host) {
	l := n.links[h]
	excusedFrom, due := l.TakeStall(n.awake)
	if !due {
		return
	}
	if woke := max(n.woke, l.woke); woke != 0 && woke >= excusedFrom || n.cfg.Witnesses.Has(h) && !n.promptElsewhere(h) {
		return
	}
	l.BlameStall()
}

// lossTo is the percentage of loss that this site tells of a link. If most of its links are late alike, the cause may be
// a busy machine. But that excuses no stall during which both ends ran.
func (n *Node) lossTo(h quorum.Host) uint8 {
	l := n.links[h]
	percent := l.LossPercent()
	if !l.KeepsResending() {
		return percent
	}
	others := n.hears() & n.others().Without(h)
	if prompt := others.Where(func(other quorum.Host) bool { return n.links[other].Prompt() }); 2*prompt.Len() <= others.Len() && !l.Blamed() {
		return percent
	}
	if n.cfg.Witnesses.Has(h) && n.promptElsewhere(h) {
		return max(percent, linkstat.DoubtfulLoss)
	}
	return max(percent, linkstat.SlightLoss)
}

// promptElsewhere reports that another site sees no loss to a witness, which so does not pause. It cannot tell of its own end, as a site does.
func (n *Node) promptElsewhere(witness quorum.Host) bool {
	return n.cfg.Sites.Where(func(site quorum.Host) bool {
		theirs := n.gossip(site)
		return theirs != nil && theirs.Reach.Hears.Has(witness) && slices.ContainsFunc(theirs.Reach.Links, func(l protocol.Link) bool { return l.To == witness && l.Loss == 0 })
	}) != 0
}
