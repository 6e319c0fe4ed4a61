package voting

import (
	"cmp"
	"fmt"
	"time"
)

// handover is a leader's wait for its successor to have the whole log. Writes
// pause, but the lease is kept, so until the leader resigns it can still abort.
type handover struct {
	to      Host
	reason  string
	started time.Duration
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

// Transit is how the links between a leader and most entry points fare.
// The core cannot see that itself: what does arrive is served at once.
type Transit struct {
	Wait    time.Duration // for an answer, while the leader had time to spare
	Inbound time.Duration // for a batch to reach it
}

// SetTransit reports on a leader's links to the entry points.
func (n *Node) SetTransit(t Transit) {
	if l := n.lead; l != nil {
		if l.transit = t; t.Inbound > n.cfg.Timing.Lately {
			l.jammedTil = n.awake + n.cfg.Timing.Stall
		}
	}
}

// starves reports that the only other voter lags while this leader's own links are full.
// Dropping it would leave the site with the bad links alone, and unable to give way.
// So writes wait instead, until the leader resigns for that.
func (n *Node) starves(h Host) bool {
	sites := n.members.votingSites()
	return n.awake < n.lead.jammedTil && sites.Len() == 2 && sites.Has(h) && n.inTouch(h) &&
		n.lead.peers[h].diskWait <= n.cfg.Timing.Lately && n.members.quorum(n.hears().without(n.cfg.Host))
}

// chokeMemory is how long a site that gave up the lead over its links to the entry points
// adds that wait to what it offers. Thin links look sound as soon as they are idle.
const chokeMemory = 2 * time.Minute

// worthMoving is the least gain in a write's wait that pays for a handover.
const worthMoving = 3 * time.Millisecond

// place starts a handover to the best site that should lead instead, or resigns
// if this one is in the way. It reports whether it did either.
func (n *Node) place() bool {
	l := n.lead
	var best *handover
	if n.awake >= l.noHandoverTil {
		mine := n.reach()
		for h := range n.members.Voters.Sites.where(n.couldLead).All() {
			theirs := n.gossip(h).Reach
			if best != nil && n.compareReach(theirs, n.gossip(best.to).Reach) <= 0 {
				continue
			}
			if reason := n.whyBetter(h, theirs, mine); reason != "" {
				best = &handover{to: h, reason: reason, started: n.awake}
			}
		}
	}
	if l.handover = best; best != nil {
		return true
	}
	// With thin links or a dead disk a leader can keep its lease and yet be
	// unable to bring any successor up to date. The others do better without it.
	waited := max(l.timeline.age(n.released.Index, n.awake), l.transit.Wait)
	stuck := max(l.stalls.length(waited, n.awake, n.cfg.Timing), n.diskWait())
	if stuck > n.cfg.Timing.LagBound && n.members.quorum(n.hears().without(n.cfg.Host)) {
		if l.transit.Wait > n.cfg.Timing.Stall {
			n.choked, n.chokedTil = stuck, n.awake+chokeMemory
		}
		n.resign("writes have been stalling for " + seconds(stuck))
		n.standBack(2 * n.cfg.Timing.Promise) // its log is the longest, so it would win: let the others survive a split vote
		return true
	}
	return false
}

func (n *Node) couldLead(h Host) bool {
	if h == n.cfg.Host || !n.members.Voters.Sites.Has(h) || n.whyLeaving(h) != "" {
		return false
	}
	p, gossip := n.lead.peers[h], n.gossip(h)
	return n.lead.verdict.fit.Has(h) && n.inTouch(h) && p.id != 0 && !p.suspect && n.lag(h) <= n.cfg.Timing.Lately &&
		gossip != nil && n.members.quorum(gossip.Reach.Hears)
}

// whyBetter gives the reason why h should lead instead, if there is one.
//
// The reasons are ranked, and a lower one never undoes a higher, so leadership
// cannot go round in circles. A rival is credited only with its steady links and
// the leader blamed only for long silences, so a flapping link moves it once.
func (n *Node) whyBetter(h Host, theirs, mine Reach) string {
	l, t, name := n.lead, n.cfg.Timing, n.cfg.name(h)
	if wait := n.diskWait(); wait > t.Stall && l.reached(h) > l.reached(n.cfg.Host) {
		return "its disk has stalled for " + seconds(wait)
	}
	if why := n.whyLeaving(n.cfg.Host); why != "" && !l.verdict.holed.Has(h) {
		return why // it never moves back, since such a site is not offered the lead
	}
	lost := n.others().where(func(o Host) bool { return n.silence(o) > t.Stall })
	for _, group := range []HostSet{n.cfg.Witnesses, n.members.Voters.Sites} {
		switch steady := (theirs.Steady & group).Len(); {
		case steady > (group &^ lost).Len():
			return fmt.Sprintf("it cannot reach %s, and %s can", n.cfg.names(theirs.Steady&group&lost), name)
		case steady < (mine.Steady & group).Len():
			return ""
		}
	}
	if l.verdict.holed.Has(h) {
		return ""
	}
	if holeFor := n.awake - l.peers[n.cfg.Host].whole; holeFor > t.Stall {
		return "its copy has had a hole for " + seconds(holeFor)
	}
	calm := !l.kept && n.awake-n.stirred >= n.links[h].lead.wait(n.awake, t.Calm, longestWait)
	if gain := mine.Wait - theirs.Wait; calm && gain >= max(worthMoving, mine.Wait/20, n.noise()) {
		return fmt.Sprintf("writes wait %d ms less at %s", gain.Milliseconds(), name)
	}
	return ""
}

// compareReach is positive if a is better placed to lead than b.
func (n *Node) compareReach(a, b Reach) int {
	reached := func(group HostSet) int { return cmp.Compare((a.Hears & group).Len(), (b.Hears & group).Len()) }
	whole := func(r Reach) int {
		if r.Whole {
			return 1
		}
		return 0
	}
	return cmp.Or(reached(n.cfg.Witnesses), reached(n.members.Voters.Sites), whole(a)-whole(b), cmp.Compare(b.Wait, a.Wait))
}

// finishHandover resigns in favour of the successor once it has the whole log,
// and reports whether it did. It waits a little for the last writes to be
// released, which spares their clients a retry.
func (n *Node) finishHandover() bool {
	l, t := n.lead, n.cfg.Timing
	h := l.handover
	if h == nil {
		return false
	}
	waited := n.awake - h.started
	if l.reached(h.to) == n.last.Index && (n.released == n.last || waited > t.Heartbeat) {
		// The heartbeat carries the commit index: Raft will not let the
		// successor stand under a membership that it knows to be outdated.
		n.sendHeartbeats(Hosts(h.to))
		n.send(h.to, &TakeOver{Term: n.term})
		n.handedOver = n.awake
		n.resign(fmt.Sprintf("handed over to %s, because %s", n.cfg.name(h.to), h.reason))
		n.standBack(t.Lease())
		return true
	}
	if waited > t.Lately {
		l.handover, l.noHandoverTil = nil, n.awake+t.Probation
		n.note(Refused, "gave up handing over to %s: it did not catch up in %s", n.cfg.name(h.to), seconds(waited))
	}
	return false
}
