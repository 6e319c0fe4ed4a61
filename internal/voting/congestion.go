package voting

import (
	"cmp"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/logpos"
	"holdout/internal/voting/quorum"
)

// Invariant: load alone leaves no voter behind. Only the demand, which is what has been served
// without waiting, may go on regardless of a slow voter, and cost it its seat. Whatever
// comes on top of that is admitted as fast as every voter takes it, and no faster.

const (
	// queueTime is the longest that an admitted write should wait for a link whose limit is known.
	queueTime = 250 * time.Millisecond
	// freeBytes is what a voter may lack of a link that has proved nothing. It is queueTime of 2 Mbit/s.
	freeBytes = 64 << 10
	// Oversize is more than an entry of small writes can have. A leader's owner proposes
	// a larger one only if each of its Followers' links can carry that within the lag bound.
	Oversize = 640 << 10
	// huge is more than one value can have. It takes 2 Mbit/s nearly the whole lag bound.
	huge = 1088 << 10
)

// Trickle is the bytes a second, 1 Mbit/s, under which a link has failed, whatever the load. Its voter keeps its seat only while it keeps up.
const Trickle = 125_000

// WorthWaitingFor reports whether writes should rather be slowed to a link's limit than go on without its voter.
// A link that carries half of the demand may as well have met a load that grew, or a flood that kept just short
// of waiting. Its copy is then kept, and the excess refused.
func WorthWaitingFor(limit, demand uint64) bool { return limit >= max(Trickle, demand/2) }

// Followers is the other voting sites, present or outgoing, that are in touch.
func (n *Node) Followers() quorum.HostSet {
	return (n.members.VotingSites() & n.hears()).Without(n.cfg.Host)
}

// limited is the voters in touch whose links show a limit.
func (n *Node) limited() quorum.HostSet {
	if n.lead == nil || len(n.measured.Capacity) == 0 {
		return 0
	}
	return (n.members.VotingSites() & n.hears()).Where(func(h quorum.Host) bool { return n.measured.Capacity[h].Out != 0 })
}

// linkBound is those of the voters with limited links for which the leader slows down, instead of holding their lag against them.
// That is all of them if no write can be released without one, and otherwise those that are worth it.
func (n *Node) linkBound(limited quorum.HostSet) quorum.HostSet {
	if limited == 0 || n.waitsFor(limited) {
		return limited
	}
	return limited.Where(n.deservesSeat)
}

// deservesSeat reports that neither the policy, nor a known limit, nor a huge write speaks against a voter.
func (n *Node) deservesSeat(h quorum.Host) bool {
	if w := &n.lead.huge; w.givenUp && n.lead.reached(h) < w.last {
		return false
	}
	limit := n.measured.Capacity[h].Out
	return !n.lead.advice.unwanted[h].so && (limit == 0 || WorthWaitingFor(limit, n.measured.Demand.Log))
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

// LogLimit is the bytes a second that the thinnest link to a voter carries, if writes wait for such links, and otherwise zero.
func (n *Node) LogLimit() (limit uint64) {
	for h := range n.linkBound(n.limited()).All() {
		rate := n.measured.Capacity[h].Out
		limit = min(cmp.Or(limit, rate), rate)
	}
	return limit
}

// Room is how much more the links to the voters can take.
type Room uint8

const (
	// Ample is room for anything.
	Ample Room = iota
	// Crowded is room for small entries only, behind a large one that some voter has yet to take.
	Crowded
	// Congested is room for no write.
	Congested
)

// Room is what a leader's owner must go by. So no backlog forms, a flood leaves no voter behind,
// a change of membership gets through, and a successor is current.
func (n *Node) Room() (room Room) {
	l := n.lead
	if l == nil {
		return Ample
	}
	if n.linksFull() {
		return Congested
	}
	written := n.written()
	for h := range (n.members.Voters.Sites & l.verdict.fit).Without(n.cfg.Host).All() {
		lacks := written - l.timeline.BytesUpTo(l.reached(h))
		if lacks <= freeBytes || !n.inTouch(h) || !n.deservesSeat(h) {
			continue
		}
		switch window := n.window(h); {
		case lacks <= window:
		case l.reached(h) < l.large.index && lacks <= window+l.large.bytes:
			room = Crowded
		default:
			return Congested
		}
	}
	return room
}

// window is the bytes that a voter may lack, whether or not its link has shown a limit. Like TCP's, it doubles
// with each round trip until a queue forms: it is what the voter has taken of the last second's writes. So that queue
// is half a second long. But it is never less than the demand has written since the voter's oldest gap.
func (n *Node) window(h quorum.Host) uint64 {
	t, reached := &n.lead.timeline, n.lead.reached(h)
	under := 2*queueTime + n.links[h].RoundTrip()
	has := t.BytesUpTo(reached)
	taken := has - min(has, t.BytesBefore(n.awake-2*under))
	return freeBytes + max(taken, n.demandIn(t.Age(reached, n.awake)+under))
}

// demandIn is the most that the usual load writes in some time.
func (n *Node) demandIn(d time.Duration) uint64 {
	return uint64(1.25 * float64(n.measured.Demand.Log) * d.Seconds())
}

// written is the bytes of this term, synced or not.
func (n *Node) written() uint64 { return n.lead.timeline.Total() + n.pendingBytes }

type largeWrite struct {
	index logpos.Index // of its last entry
	bytes uint64
}

// noteWrite keeps count of what is on its way to the disk, and a leader's latest large write.
func (n *Node) noteWrite(p pendingWrite) {
	if n.pendingBytes += p.bytes; n.lead != nil && p.bytes > freeBytes {
		n.lead.large = largeWrite{index: p.last, bytes: p.bytes}
	}
	if n.lead != nil && p.bytes > huge && n.released.Index >= n.lead.huge.last {
		n.lead.huge = hugeWrite{first: p.alters, last: p.last, at: n.awake, followers: n.Followers()}
	}
}

// noteOversize is told of all entries that a site is sent, of this term or an earlier one.
func (n *Node) noteOversize(to quorum.Host, entries []*pb.Entry) {
	for _, e := range entries {
		if n.lead != nil && len(e.GetData()) > Oversize {
			n.lead.peers[to].oversize = logpos.Index(e.GetIndex())
		}
	}
}

// awaitingOversize is the sites that have been sent an oversize entry, and have yet to sync it.
func (n *Node) awaitingOversize() quorum.HostSet {
	return n.others().Where(func(h quorum.Host) bool { return n.lead.reached(h) < n.lead.peers[h].oversize })
}

// hugeWrite is a leader's latest: see withhold.
type hugeWrite struct {
	first, last logpos.Index
	at          time.Duration  // when it was written
	followers   quorum.HostSet // as of then
	loss        streak         // of one of those
	timely      Time           // when it was last not late
	givenUp     bool           // on those that lack it
}

// A huge write was proposed for links that carry it within the lag bound, so one that needs much longer has since failed.
const (
	// hugePatience is how long it is awaited. Then the voters that lack it go, or the leader if those are needed, before the next failure.
	hugePatience = 2 * LongestLagBound
	// lossPatience is how long it is still awaited once a site is lost, which promise 5 bounds.
	lossPatience = 3 * LongestLagBound / 2
)

func (n *Node) hugeWriteIsLate() bool {
	return n.released.Index < n.lead.huge.last && n.awake-n.lead.huge.at >= hugePatience
}

func (n *Node) noteHugeWrite() {
	w := &n.lead.huge
	w.loss.note(n.released.Index < w.last && w.followers&^n.hears() != 0, n.awake)
	late := n.hugeWriteIsLate() || w.loss.lasted(lossPatience, n.awake)
	if !late {
		w.timely = n.now
		return
	}
	// Giving up commits the write, so it counts on no follower that may have died unnoticed.
	if alive, _ := n.answeredAfter(w.timely); !n.waitsFor(n.lackingHuge() | n.Followers()&^alive) {
		w.givenUp = true
	}
}

// withhold keeps a huge write from its release until every voter has it that deserves its seat. The lag
// bound runs from the release, so a majority on fast links would otherwise cost the others their seats.
func (n *Node) withhold(durable logpos.Index) logpos.Index {
	l := n.lead
	if max(durable, n.onMostSites(l.heldAck)) < l.huge.first || n.released.Index >= l.huge.last || !n.awaitsHuge() {
		return durable
	}
	l.awaited = n.awake
	return min(durable, max(l.huge.first-1, n.released.Index))
}

func (n *Node) awaitsHuge() bool {
	return (n.members.Voters.Sites & n.lead.verdict.fit & n.lackingHuge()).Where(n.deservesSeat) != 0
}

// linksFull reports that the links to most voters are known to be full, or the link to any that writes wait for, and that is to stay.
func (n *Node) linksFull() bool {
	l, bound := n.lead, n.linkBound(n.limited())
	if bound == 0 {
		return false
	}
	written := n.written()
	full := bound.Where(func(h quorum.Host) bool {
		lacks := written - l.timeline.BytesUpTo(l.reached(h))
		return float64(lacks) > float64(n.measured.Capacity[h].Out)*(n.links[h].RoundTrip()+queueTime).Seconds()
	})
	staying := (n.members.Voters.Sites & l.verdict.fit).Where(func(h quorum.Host) bool { return !l.advice.unwanted[h].so })
	return full&staying != 0 || n.waitsFor(full)
}

// burdened is the voters in touch whose lag the load may explain. Their links show a limit or lately did, since one that is kept
// just short of full shows none. Or, with a sound disk, they lack more than the demand has written: a busy machine's meter can be late.
func (n *Node) burdened() quorum.HostSet {
	l := n.lead
	return (n.members.VotingSites() & n.hears()).Without(n.cfg.Host).Where(func(h quorum.Host) bool {
		p := l.peers[h]
		lacks := l.timeline.Total() - l.timeline.BytesUpTo(p.reached)
		excess := lacks > freeBytes+n.demandIn(l.timeline.Age(p.reached, n.awake)+2*queueTime)
		return n.awake < p.limitUntil || excess && n.syncsPromptly(h)
	})
}

// syncsPromptly reports that a follower tells of no slow or stalled disk.
func (n *Node) syncsPromptly(h quorum.Host) bool {
	return max(n.lead.peers[h].diskWait, n.links[h].disk) <= n.cfg.Timing.Lately
}

// noteLimits notes which links show a limit, and which of them are busy with an oversize entry.
func (n *Node) noteLimits() {
	l := n.lead
	for h := range n.limited().All() {
		p := l.peers[h]
		p.limit, p.limitUntil = n.measured.Capacity[h].Out, n.awake+LongestLagBound
	}
	for h := range n.burdened().Where(n.deservesSeat).All() {
		// Its link may first have had a queue to clear, and the limit may be too high by a third.
		p, next := l.peers[h], l.timeline.NextAfter(l.reached(h))
		if next > Oversize && n.awake < p.limitUntil && l.timeline.Age(p.reached, n.awake).Seconds() < 1+1.5*float64(next)/float64(p.limit) {
			p.crossing = n.awake
		}
	}
}

// needlessLag leaves out the time that an oversize entry needed to cross a site's link, which no leader could have spared it.
// Promise 1 does not rest on that time: a released entry is timed from its release, with no allowance.
func (n *Node) needlessLag(h quorum.Host) time.Duration {
	return n.lagSince(h, n.lead.peers[h].crossing)
}

// oldestCrossing is when the leader synced the oldest entry whose crossing it has lately allowed for, or else now.
func (n *Node) oldestCrossing() time.Duration {
	l, oldest := n.lead, n.awake
	for h := range n.members.VotingSites().All() {
		if p := l.peers[h]; p.crossing != 0 && n.awake-p.crossing <= n.cfg.Timing.Lately {
			oldest = min(oldest, n.awake-l.timeline.Age(p.reached, n.awake))
		}
	}
	return oldest
}
