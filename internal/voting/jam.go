package voting

import "time"

// With thin links or a dead disk, a leader can keep its lease and yet serve nobody, nor bring
// a successor up to date. This file is how it finds out that it is the one in the way.

// Transit is how the links between a leader and most entry points fare.
// The core cannot see that itself: what does arrive is served at once.
type Transit struct {
	Wait     time.Duration // for an answer, while the leader had time to spare
	Inbound  time.Duration // for a batch to reach it
	Outbound time.Duration // for the ballast that it has sent them to arrive
}

// SetTransit reports on a leader's links to the entry points.
func (n *Node) SetTransit(t Transit) {
	if n.lead != nil {
		n.lead.transit = t
	}
}

// noteJam looks for signs that the leader's own links are full. One site that lags shows nothing,
// since a link has two ends. It takes every other voter, and at least two, or most entry points.
//
// A sign counts for a while after it has gone: the voters never catch up at quite the same moment.
func (n *Node) noteJam() {
	l, t := n.lead, n.cfg.Timing
	narrow := l.transit.Inbound > t.Lately || l.transit.Outbound > t.Lately && n.Ballast() > 0
	if narrow {
		l.narrowTil, l.staysTil = n.awake+t.LagBound, 0
	}
	n.prolongStay()
	if narrow || n.allLagging().Len() >= 2 && !n.stays() {
		l.jammedTil = n.awake + t.Stall
	}
}

// allLagging is the other voters in touch if each of them lags on a sound disk, and otherwise nobody.
func (n *Node) allLagging() HostSet {
	voters := (n.members.votingSites() & n.hears()).without(n.cfg.Host)
	if voters.where(func(h Host) bool { return n.ownLag(h) <= n.cfg.Timing.Lately || n.diskIsSlow(h) }) != 0 {
		return 0
	}
	return voters
}

// Ballast is how many bytes a leader should send to each entry point, to find out which end
// of the link to its only follower is thin: as many as that follower lacks. It is usually zero.
// A leader of more sounds its links only if it might stay.
//
// Once both have given way in turn, the lead is no better off at the other end, and the follower goes.
func (n *Node) Ballast() uint64 {
	l, t := n.lead, n.cfg.Timing
	if l == nil || l.transit.Inbound > t.Lately {
		return 0
	}
	lagging := n.allLagging()
	if lagging == 0 || lagging.Len() > 1 && !n.othersFailed() || !n.dispensable() {
		return 0
	}
	h := lagging.first()
	justGaveWay := n.awake < n.chokedTil-chokeMemory+oneTurn
	if lagging.Len() == 1 && justGaveWay && n.hasChoked(h) {
		return 0
	}
	return l.timeline.total() - l.timeline.bytesUpTo(l.reached(h))
}

func (n *Node) diskIsSlow(h Host) bool { return n.lead.peers[h].diskWait > n.cfg.Timing.Lately }

func (n *Node) jammed() bool { return n.awake < n.lead.jammedTil }

// dispensable reports whether the others could elect a leader without this one.
func (n *Node) dispensable() bool { return n.members.quorum(n.hears().without(n.cfg.Host)) }

// starves reports that a voter's lag is the leader's own fault. Dropping sound sites for it would
// leave the one with the bad links alone, and unable to give way. So writes wait until it resigns.
func (n *Node) starves(h Host) bool {
	return n.jammed() && n.dispensable() && n.members.votingSites().Has(h) && n.inTouch(h) && !n.diskIsSlow(h)
}

// chokeMemory is how long a site that gave up the lead over its links adds that wait
// to what it offers. Thin links look sound as soon as they are idle.
const chokeMemory = 2 * time.Minute

// oneTurn is enough for a successor to give way in its turn. A jam after that is taken for a new one.
const oneTurn = 30 * time.Second

// giveWay resigns if writes have been stalling for too long, and reports whether it did.
// A leader that knows itself jammed waits less: that leaves time for an election to go wrong.
func (n *Node) giveWay() bool {
	l, t := n.lead, n.cfg.Timing
	unreleased := l.timeline.age(n.released.Index, n.awake)
	stuck := max(l.stalls.length(max(unreleased, l.transit.Wait), n.awake, t), n.diskWait())
	choked := n.jammed() && unreleased > 2*t.Stall
	if stuck <= t.LagBound && !choked || !n.dispensable() {
		return false
	}
	if n.considerStaying(); n.stays() && n.diskWait() <= t.Stall {
		return false
	}
	if n.jammed() || l.transit.Wait > t.Stall {
		n.choked, n.chokedTil = stuck, n.awake+chokeMemory
	}
	n.resign("writes have been stalling for " + seconds(stuck))
	n.standBack(2 * longPromise) // its log is the longest, so it would win: let the others survive a split vote
	return true
}

// spell is a run of stalls, each soon after the last. Over thin links writes get
// through in bursts, so that no single stall need be long.
type spell struct{ began, last time.Duration }

// length takes in how long the oldest unreleased entry has waited. It returns
// how long the spell has lasted, or zero if writes are not stalling now.
func (s *spell) length(waited, now time.Duration, t Timing) time.Duration {
	if waited <= t.Stall {
		return 0
	}
	if s.last == 0 || now-s.last > t.LagBound {
		s.began = now - waited
	}
	s.last = now
	return now - s.began
}
