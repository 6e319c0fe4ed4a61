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
	told    bool // the successor knows, and is inviting the gateways
}

// worthMoving is the least gain in a write's wait that pays for a handover.
const worthMoving = 3 * time.Millisecond

// passLead starts a handover to the best site that should lead instead, or resigns
// if this one is in the way. It reports whether it did either.
func (n *Node) passLead() bool {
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
	l.handover = best
	return best != nil || n.giveWay()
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
	if wait := n.diskWait(); wait > 2*t.Lately && l.reached(h) > l.reached(n.cfg.Host) {
		return "its disk has stalled for " + seconds(wait) // early enough for its successor to drop it after Stall
	}
	if why := n.whyLeaving(n.cfg.Host); why != "" && !l.verdict.holed.Has(h) {
		return why // it never moves back, since such a site is not offered the lead
	}
	if why := n.copy.whyInsufficient(); why != "" && n.selfSufficient(Hosts(h)) != 0 {
		return why
	}
	if n.copyOf(h).whyInsufficient() != "" && n.copy.whyInsufficient() == "" {
		return "" // it would hand back at once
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
	if l.peers[h].copy.Cold {
		return "" // its stores would take the reads, at thirty times the cost
	}
	if n.awake-l.peers[h].whole > t.Stall {
		return "" // its stores are falling behind, and it might have to pass the lead on again
	}
	calm := !l.kept && !n.seatsInFlux() && n.awake-n.stirred >= n.links[h].lead.wait(n.awake, t.Calm, longestWait)
	if gain := mine.Wait - theirs.Wait; calm && gain >= max(worthMoving, mine.Wait/20, n.noise()) {
		return fmt.Sprintf("writes wait %d ms less at %s", gain.Milliseconds(), name)
	}
	return ""
}

// seatsInFlux reports whether a seat is changing hands, or soon may. A new leader
// would start the waits for that afresh, so a move for speed comes after.
func (n *Node) seatsInFlux() bool {
	l, m := n.lead, &n.members
	seated := m.Voters.Sites | m.Voters.Panel
	return m.Joint() || n.applied.Index < l.changeAt || n.others().where(func(h Host) bool {
		p := l.peers[h]
		if seated.Has(h) {
			return n.cfg.Witnesses.Has(h) && n.awake-p.marked > n.cfg.Timing.Stall
		}
		return p.ailed < n.awake && !(m.Drained | m.Retired).Has(h)
	}) != 0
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

// finishHandover resigns in favour of the successor once it has the whole log, or is
// about to, and reports whether it did. It waits a little for the last writes to be
// released, which spares their clients a retry.
func (n *Node) finishHandover() bool {
	l, t := n.lead, n.cfg.Timing
	h := l.handover
	if h == nil {
		return false
	}
	waited := n.awake - h.started
	current := l.reached(h.to) == n.last.Index || n.keepsPace(h.to)
	if current && !h.told {
		h.told = true
		n.sendHeartbeats(Hosts(h.to))
	}
	if current && (n.released == n.last || waited > 2*t.Heartbeat) {
		// The heartbeat carries the commit index: Raft will not let the
		// successor stand under a membership that it knows to be outdated.
		n.sendHeartbeats(Hosts(h.to))
		n.send(h.to, &TakeOver{Term: n.term, Last: n.last})
		n.handedOver = n.awake
		n.resign(fmt.Sprintf("handed over to %s, because %s", n.cfg.name(h.to), h.reason))
		n.standBack(roundTime)
		return true
	}
	if waited > t.Lately {
		l.handover, l.noHandoverTil = nil, n.awake+t.Probation
		n.note(Refused, "gave up handing over to %s: it did not catch up in %s", n.cfg.name(h.to), seconds(waited))
	}
	return false
}

// keepsPace reports whether a site lacks only writes that it has had no time to acknowledge.
func (n *Node) keepsPace(h Host) bool {
	l, p := n.lead, n.lead.peers[h]
	settled := n.applied.Index >= l.changeAt && p.knows >= n.members.Index
	return settled && !p.probing && n.links[h] != nil && n.lag(h) <= n.links[h].roundTrip.value()+TickEvery
}
