package voting

import (
	"cmp"
	"time"

	"holdout/internal/voting/linkstat"
	"holdout/internal/voting/quorum"
)

// Invariant: load alone leaves no voter behind that takes the log at Timing.MinLinkRate. The leader
// waits for such a voter once it lacks a fixed amount. A slower one has failed, and the lag bound removes it.

const (
	// DefaultMinLinkRate is 100 Mbit/s, over which the largest write takes a third of a second.
	DefaultMinLinkRate = 12_500_000
	// Trickle is the bytes a second, 1 Mbit/s, under which a link is of no use to a voter that falls behind, whatever the load.
	Trickle = 125_000
	// queueTime is the longest that an admitted write should wait for a full link that it needs.
	// It is half of Timing.Lately, so a follower behind that queue can still be handed the lead.
	queueTime = 250 * time.Millisecond
)

// Backlog is the bytes that a voter may lack before writes wait for it, and so the size of the largest entry.
// It takes the slowest sound link half of the lag bound.
func (t Timing) Backlog() uint64 { return uint64(float64(t.MinLinkRate) * t.LagBound.Seconds() / 2) }

// ThinBelow is the reading under which a link has failed. It is less than the stated rate, of which headers and heartbeats take a part.
func (t Timing) ThinBelow() uint64 { return t.MinLinkRate * 4 / 5 }

func (n *Node) isThin(limit uint64) bool { return limit != 0 && limit < n.cfg.Timing.ThinBelow() }

// followers is the other voting sites, present or outgoing, that are in touch.
func (n *Node) followers() quorum.HostSet {
	return (n.members.VotingSites() & n.hears()).Without(n.cfg.Host)
}

// limited is the followers whose links show a limit.
func (n *Node) limited() quorum.HostSet {
	if n.lead == nil || len(n.measured.Capacity) == 0 {
		return 0
	}
	return n.followers().Where(func(h quorum.Host) bool { return n.measured.Capacity[h].Out != 0 })
}

// waitsFor reports that no write can be released without one of these sites.
func (n *Node) waitsFor(sites quorum.HostSet) bool {
	for half := range n.members.Halves {
		if half.Sites&sites != 0 && !quorum.MostOf(half.Sites, n.hears()&^sites) {
			return true
		}
	}
	return false
}

// linksFell reports that writes wait for links which have become too thin for what they had just carried.
// Busy cores at either end make a link read like that too, and slowparts.go deals with those.
func (n *Node) linksFell() bool {
	return n.waitsFor(n.limited().Where(func(h quorum.Host) bool {
		limit := n.measured.Capacity[h].Out
		return n.isThin(limit) && n.lead.peers[h].throughput.FellTo(limit) && max(n.starvation(h), n.starvation(n.cfg.Host)) < ShortOfCores
	}))
}

// LogLimit is the bytes a second that the thinnest link to a voter carries, if writes need such links, and otherwise zero.
func (n *Node) LogLimit() (limit uint64) {
	if limited := n.limited(); n.waitsFor(limited) {
		for h := range limited.All() {
			rate := n.measured.Capacity[h].Out
			limit = min(cmp.Or(limit, rate), rate)
		}
	}
	return limit
}

// Room is how much more the links to the voters can take.
type Room uint8

const (
	// Ample is room for anything.
	Ample Room = iota
	// Crowded is room for small entries only. A large one could put a voter past the lag bound.
	Crowded
	// Congested is room for no write.
	Congested
)

// Room is what a leader's owner must go by.
func (n *Node) Room() Room {
	l := n.lead
	if l == nil {
		return Ample
	}
	var most uint64
	for h := range (n.members.Voters.Sites & l.verdict.fit).Without(n.cfg.Host).All() {
		if lacks := n.missingBytes(h); lacks > most && n.inTouch(h) && n.keepsMinimum(h) {
			most = lacks
		}
	}
	switch backlog := n.cfg.Timing.Backlog(); {
	case most > backlog || n.linksFull():
		return Congested
	case most > backlog/2:
		return Crowded
	}
	return Ample
}

// missingBytes is the bytes of this term that a site has not synced, whether or not the leader has.
func (n *Node) missingBytes(h quorum.Host) uint64 {
	t := &n.lead.timeline
	return t.Total() + n.pendingBytes - t.BytesUpTo(n.lead.reached(h))
}

// linksFull reports that writes need links which have a queue. If those have failed, a backlog there would
// keep the leader from changing the voting set, and a successor from catching up, and so from ending the fault.
func (n *Node) linksFull() bool {
	return n.waitsFor(n.limited().Where(func(h quorum.Host) bool { return n.needsLonger(h, n.links[h].RoundTrip()+queueTime) }))
}

// clogged is the followers whose links cannot carry what is on its way to them within the lag bound.
func (n *Node) clogged() quorum.HostSet {
	return n.limited().Where(func(h quorum.Host) bool { return n.needsLonger(h, n.cfg.Timing.LagBound) })
}

// needsLonger is for a follower whose link shows a limit.
func (n *Node) needsLonger(h quorum.Host, than time.Duration) bool {
	return float64(n.missingBytes(h)) > float64(n.measured.Capacity[h].Out)*than.Seconds()
}

// uptake is how a follower takes the log, and what its link has shown.
type uptake struct {
	behind    bool          // by more than a round trip and a slow sync explain
	shortfall float64       // bytes by which it has since fallen short of the minimum rate
	has       uint64        // of this term
	countedAt time.Duration // when those were last brought up to date

	limit      uint64        // that its link last showed
	limitUntil time.Duration // when that is forgotten
	throughput linkstat.Throughput
}

func (n *Node) noteUptake() {
	l, t := n.lead, n.cfg.Timing
	for h := range n.cfg.Sites.Without(n.cfg.Host).All() {
		u, has := &l.peers[h].uptake, l.timeline.BytesUpTo(l.reached(h))
		due := float64(t.ThinBelow()) * (n.awake - u.countedAt).Seconds()
		u.shortfall = max(u.shortfall+due-float64(has-min(has, u.has)), 0)
		if u.behind = l.timeline.Age(l.reached(h), n.awake) > n.links[h].RoundTrip()+t.Lately; !u.behind {
			u.shortfall = 0
		}
		u.has, u.countedAt = has, n.awake
		limit := n.measured.Capacity[h].Out
		if u.throughput.Note(has, limit != 0, n.awake); limit != 0 {
			u.limit, u.limitUntil = limit, n.awake+LongestLagBound
		}
	}
}

// keepsMinimum reports that a follower is current, or has taken the log at the minimum rate since it last was.
// The write that is crossing cannot be acknowledged in part, so it counts in its favor.
func (n *Node) keepsMinimum(h quorum.Host) bool {
	l := n.lead
	allowed := float64(l.timeline.NextAfter(l.reached(h))) + float64(n.cfg.Timing.MinLinkRate)*queueTime.Seconds()
	return l.peers[h].shortfall <= allowed && !n.isThin(n.measured.Capacity[h].Out)
}

// burdened is the followers whose lag the load may explain. They keep the minimum rate, or their links
// show a limit or lately did, since one that is kept just short of full shows none.
func (n *Node) burdened() quorum.HostSet {
	return n.followers().Where(func(h quorum.Host) bool {
		p := n.lead.peers[h]
		return n.awake < p.limitUntil || p.behind && n.keepsMinimum(h)
	})
}

// linkBound is those of them whose lag counts only once it passes the lag bound. That is all of them
// if no write can be released without one, and otherwise those whose links have not failed.
func (n *Node) linkBound() quorum.HostSet {
	burdened := n.burdened()
	if n.waitsFor(burdened) {
		return burdened
	}
	return burdened.Where(func(h quorum.Host) bool {
		p := n.lead.peers[h]
		return n.awake >= p.limitUntil || !n.isThin(p.limit)
	})
}
