package voting

import (
	"cmp"
	"time"

	"holdout/internal/logpos"
	"holdout/internal/voting/linkstat"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// Invariant: load alone leaves no voter behind that keeps the minimum rate. The leader waits for such
// a voter once it lacks more than its window. A slower one has failed, and the lag bound removes it.
//
// If the operator states Timing.MinLinkRate, the minimum and the window follow from that. Its default says nothing
// of the links, so until the load has shown that they carry it, both follow from what they have been carrying.

const (
	// DefaultMinLinkRate is 100 Mbit/s, over which the largest write takes a third of a second.
	DefaultMinLinkRate = 12_500_000
	// Trickle is the bytes a second, 1 Mbit/s, under which a link is of no use to a voter that falls behind, whatever the load.
	Trickle = 125_000
	// queueTime is the longest that an admitted write should wait for a full link that it needs.
	// It is half of Timing.Lately, so a follower behind that queue can still be handed the lead.
	queueTime = 250 * time.Millisecond
	// firstWindow is the bytes that a voter may lack although it has shown nothing. It is a second of a Trickle.
	firstWindow = Trickle
	// longestCrossing is how long a voter may take over one entry. Promise 1 needs it to have that, or be dropped, before the next failure.
	longestCrossing = 2 * LongestLagBound
)

// Backlog is the bytes that a voter may lack before writes wait for it, and so the size of the largest entry.
// It takes the slowest sound link half of the lag bound.
func (t Timing) Backlog() uint64 { return uint64(float64(t.MinLinkRate) * t.LagBound.Seconds() / 2) }

// ThinBelow is the reading under which a link has failed. It is less than the stated rate, of which headers and heartbeats take a part.
func (t Timing) ThinBelow() uint64 { return t.MinLinkRate * 4 / 5 }

func (n *Node) isThin(limit uint64) bool { return limit != 0 && limit < n.cfg.Timing.ThinBelow() }

// goesByLoad reports that nobody has stated what the links carry, and that the load has not shown them to carry the default.
func (n *Node) goesByLoad() bool {
	return n.cfg.Timing.MinLinkRate == DefaultMinLinkRate && n.measured.Demand.Log < DefaultMinLinkRate
}

// pacedByLoad reports that this goes for a follower. It does not for one with a slow disk or busy cores,
// since the allowance is for links, unless its link has lately shown a limit too.
func (n *Node) pacedByLoad(h quorum.Host) bool {
	if !n.goesByLoad() || n.links[h] == nil {
		return false
	}
	slowDisk := !n.syncsPromptly(h) || n.late.Slow[h] != 0 || n.slowOnAverage[h].so || n.AwaitedSyncs() != 0
	return n.awake < n.lead.peers[h].limitUntil || !slowDisk && n.starvation(h) < ShortOfCores
}

// leastRate is the bytes a second under which a follower has failed. Half of the load is what the policy asks of a voter's link.
// A flood does not raise the load beyond that link, because of the window and the ceiling.
func (n *Node) leastRate(h quorum.Host) uint64 {
	if n.pacedByLoad(h) {
		return max(Trickle, n.measured.Demand.Log/2)
	}
	return n.cfg.Timing.ThinBelow()
}

// linkFails reports that a reading of the link to a follower is under that rate.
func (n *Node) linkFails(h quorum.Host, limit uint64) bool {
	return limit != 0 && limit < n.leastRate(h)
}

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

// LoadCeiling is the most that the load can be said to have risen to, or zero for any rate. It is what the voters
// carry for which writes wait. The others release a window's worth at once, which shows nothing that could be kept up.
func (n *Node) LoadCeiling() uint64 {
	ceiling := n.LogLimit()
	if n.lead == nil {
		return ceiling
	}
	for h := range n.pacers().All() {
		if n.missingBytes(h) > firstWindow && n.pacedByLoad(h) {
			rate := cmp.Or(n.measured.Capacity[h].Out, max(Trickle, n.taken(h)))
			ceiling = min(cmp.Or(ceiling, rate), rate)
		}
	}
	return ceiling
}

// pacers is the followers for which writes wait once their windows are full.
func (n *Node) pacers() quorum.HostSet {
	return (n.members.Voters.Sites & n.lead.verdict.fit).Without(n.cfg.Host).Where(func(h quorum.Host) bool { return n.inTouch(h) && n.keepsMinimum(h) })
}

// LinksLimitLoad reports that the link to a voter or to an entry point shows a limit, so that clients may want more than is served.
func (n *Node) LinksLimitLoad() bool {
	return (n.members.VotingSites() | n.cfg.Witnesses).Where(func(h quorum.Host) bool { return n.measured.Capacity[h] != protocol.Capacity{} }) != 0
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
func (n *Node) Room() (room Room) {
	if n.lead == nil {
		return Ample
	}
	if n.linksFull() {
		return Congested
	}
	for h := range n.pacers().All() {
		room = max(room, n.roomAt(h))
	}
	return room
}

// roomAt is the room that one follower leaves.
func (n *Node) roomAt(h quorum.Host) Room {
	l, lacks, window := n.lead, n.missingBytes(h), n.cfg.Timing.Backlog()
	var large uint64
	if lacks > firstWindow && n.pacedByLoad(h) {
		window = min(window, n.window(h))
		if l.reached(h) < l.large.index && n.measured.Capacity[h].Out == 0 { // small writes may follow it, unless the link is full
			large = l.large.bytes
		}
	}
	switch {
	case lacks > window+large:
		return Congested
	case lacks > window/2:
		return Crowded
	}
	return Ample
}

// window is the bytes that a follower may lack, by what it has been taking. Like TCP's, it doubles with each round trip until
// a queue has formed, which is then half a second long. The share for the load lets a new leader go on where the last one
// stopped. It is under a second's worth, or the load that it admits would raise it without end.
func (n *Node) window(h quorum.Host) uint64 {
	return firstWindow + max(n.taken(h), n.measured.Demand.Log/2)
}

// taken is the bytes that a follower has synced of the last second's writes, or a little more.
func (n *Node) taken(h quorum.Host) uint64 {
	t, link := &n.lead.timeline, n.links[h]
	underWay := 2*queueTime + link.RoundTrip() + 2*link.disk
	has := n.syncedBytes(h)
	return has - min(has, t.BytesBefore(n.awake-2*underWay))
}

// largeWrite is a leader's latest write of more than firstWindow.
type largeWrite struct {
	index logpos.Index // of its last entry
	bytes uint64
}

// missingBytes is the bytes of this term that a site has not synced, whether or not the leader has.
func (n *Node) missingBytes(h quorum.Host) uint64 {
	return n.lead.timeline.Total() + n.pendingBytes - n.syncedBytes(h)
}

// syncedBytes is those that it has. It may be ahead of the leader's disk, and so of the timeline.
func (n *Node) syncedBytes(h quorum.Host) uint64 {
	reached := n.lead.reached(h)
	bytes := n.lead.timeline.BytesUpTo(reached)
	for i := 0; i < len(n.pending) && n.pending[i].last <= reached; i++ {
		bytes += n.pending[i].bytes
	}
	return bytes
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
	crossing  time.Duration // when it was last seen to wait only for a large entry to cross its link

	limit      uint64        // that its link last showed
	limitUntil time.Duration // when that is forgotten
	throughput linkstat.Throughput
}

func (n *Node) noteUptake() {
	l, t := n.lead, n.cfg.Timing
	allWork := n.followers().Where(n.syncsPromptly).With(n.cfg.Host) == n.members.VotingSites()
	for h := range n.cfg.Sites.Without(n.cfg.Host).All() {
		u, has := &l.peers[h].uptake, l.timeline.BytesUpTo(l.reached(h))
		due := float64(n.leastRate(h)) * (n.awake - u.countedAt).Seconds()
		u.shortfall = max(u.shortfall+due-float64(has-min(has, u.has)), 0)
		if u.behind = l.timeline.Age(l.reached(h), n.awake) > n.links[h].RoundTrip()+t.Lately; !u.behind || u.has == 0 && has != 0 {
			u.shortfall = 0
		}
		u.has, u.countedAt = has, n.awake
		limit := n.measured.Capacity[h].Out
		if u.throughput.Note(has, limit != 0, n.awake); limit != 0 {
			u.limit, u.limitUntil = limit, n.awake+LongestLagBound
		}
		if !allWork {
			u.crossing = 0 // writes are held back from the lag bound on, which promise 5 does not allow after a loss
		} else if n.awaitsCrossing(h) {
			u.crossing, l.awaited = n.awake, n.awake
		}
	}
}

// awaitsCrossing reports that a voter lags only because one entry needs so long on a link that has not failed.
// No entry that a stated rate allows needs two thirds of the lag bound.
func (n *Node) awaitsCrossing(h quorum.Host) bool {
	if !n.members.VotingSites().Has(h) || n.linkFails(h, n.measured.Capacity[h].Out) {
		return false
	}
	needs := n.crossingTime(h)
	return needs > n.cfg.Timing.LagBound*2/3 && needs < longestCrossing && n.lag(h) < min(2*needs, longestCrossing)
}

// crossingTime is how long the first write that a follower lacks takes on its link, or zero if that shows no limit.
func (n *Node) crossingTime(h quorum.Host) time.Duration {
	l, limit := n.lead, n.measured.Capacity[h].Out
	if limit == 0 {
		return 0
	}
	return time.Duration(float64(l.timeline.NextAfter(l.reached(h))) / float64(limit) * float64(time.Second))
}

// needlessLag is the part of a site's lag since that was last so.
func (n *Node) needlessLag(h quorum.Host) time.Duration {
	if crossing := n.lead.peers[h].crossing; crossing != 0 {
		return min(n.lag(h), n.awake-crossing)
	}
	return n.lag(h)
}

// keepsMinimum reports that a follower is current, or has taken the log at the minimum rate since it last was.
// The write that is crossing cannot be acknowledged in part, so it counts in its favor, unless it needs too long.
// A backlog from an earlier term is not counted at all, so a full link's reading speaks for that.
func (n *Node) keepsMinimum(h quorum.Host) bool {
	l, limit := n.lead, n.measured.Capacity[h].Out
	inherited := l.reached(h) < l.first && limit != 0 && n.syncsPromptly(h)
	allowed := float64(l.timeline.NextAfter(l.reached(h))) + float64(n.leastRate(h)*5/4)*queueTime.Seconds()
	return (inherited || l.peers[h].shortfall <= allowed) && !n.linkFails(h, limit) && n.crossingTime(h) < longestCrossing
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
		return n.awake >= p.limitUntil || !n.linkFails(h, p.limit)
	})
}
