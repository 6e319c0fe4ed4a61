package voting

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"holdout/internal/logpos"
	"holdout/internal/voting/hoststat"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// handover is a leader's wait for its successor to have the whole log. Writes
// pause, but the lease is kept, so until the leader resigns it can still abort.
type handover struct {
	to      quorum.Host
	reason  string
	started time.Duration
	settles bool // see settledFor
	told    bool // the successor knows, and is inviting the gateways
}

// urgentWait is how long a site must have been better to be given the lead at once. It outlasts
// the time in which the news of one failure goes round, and ends before a silent host is dropped.
const urgentWait = 700 * time.Millisecond

// passLead starts a handover to a site that should lead instead, or resigns if this one is
// in the way. It reports whether it did either, or may be about to: no seat changes meanwhile.
func (n *Node) passLead() bool {
	l, t := n.lead, n.cfg.Timing
	if n.awake >= l.noHandoverTil {
		if l.handover = cmp.Or(n.makeWay(), n.takeAdvice()); l.handover != nil {
			return true
		}
	}
	stalled := n.others().Where(func(h quorum.Host) bool { return n.links[h].disk > t.Lately })
	if n.waitsFor(stalled) {
		l.awaited = n.awake // any successor would wait for it too, and so would the election
	}
	// With no explanation for a stall that no drop has ended, the likeliest fault is its own.
	stuck := min(l.timeline.Age(n.released.Index, n.awake), n.awake-max(n.diskStalled, l.awaited))
	unexplained := stuck > 2*t.Stall && !n.waitsFor(n.burdened()|stalled)
	// Any explanation wears out, but only once a voter that is past the lag bound could have been dropped.
	if stuck := max(stuck, n.diskWait()); (unexplained || stuck+n.earlierPause() > t.LagBound+t.Lately && !n.persists(stuck)) && !n.allLogsFull() && n.members.Quorum(n.hears().Without(n.cfg.Host)) {
		n.stalls.note(n.released.Index)
		return n.giveWay("writes have been stalling for " + seconds(stuck))
	}
	// A leader that has yet to release anything may only be waiting to drop somebody, as its successor would.
	for _, r := range l.advice.Rivals {
		theirs := n.gossip(r.Host)
		if l.advice.urgent[r.Host].lasted(urgentWait, n.awake) && stuck > t.Lately && max(l.marker, l.first) <= n.released.Index &&
			n.inTouch(r.Host) && theirs != nil && n.members.Quorum(theirs.Reach.Hears.Without(n.cfg.Host)) && !n.letsRivalCatchUp() {
			n.gaveWayTil = n.awake + t.LagBound
			return n.giveWay(r.Reason + "; no successor can catch up with it")
		}
	}
	return n.awaitsRival()
}

// stalls counts the times in a row that a site has resigned over a stall, with nothing released in between.
type stalls struct {
	released logpos.Index
	count    int
}

func (s *stalls) note(released logpos.Index) {
	if s.released != released {
		*s = stalls{released: released}
	}
	s.count++
}

// persists reports that a change of leader has not ended this stall, so that this one waits twice as long as it last did.
// An entry may take longer to cross than a leader waits, and each new one must send it from its start.
func (n *Node) persists(stuck time.Duration) bool {
	const mostDoublings = 4 // 88 s, in which the largest write crosses a link of well under 1 Mbit/s
	t := n.cfg.Timing
	return n.stalls.released == n.released.Index && n.diskWait() <= t.Lately && stuck <= (t.LagBound+t.Lately)<<min(n.stalls.count, mostDoublings)
}

// awaitsRival reports that the lead may be about to move. Until that is known the leader does nothing
// that would shut a rival out: it drops nobody, and lets no marker run ahead.
func (n *Node) awaitsRival() bool {
	c := &n.lead.advice
	return c.contested.so && !c.contested.lasted(urgentWait+n.cfg.Timing.Lately+2*consultEvery, n.awake)
}

// letsRivalCatchUp reports that this site has just resigned for a rival's sake, and has the lead back, as the rival's log was the shorter.
// Each new write would keep it so, and two badly placed sites would take turns for ever. So it takes none while it awaits that rival.
func (n *Node) letsRivalCatchUp() bool {
	return n.awake < n.gaveWayTil && (n.lead.advice.given == 0 || n.awaitsRival())
}

// giveWay leaves it to an election. Its log is the longest, so it must not stand before the others have survived a split vote.
func (n *Node) giveWay(reason string) bool {
	n.resign(reason)
	n.standBack(2 * longGrant)
	return true
}

// makeWay is the handover of a leader that must go, whatever the policy says. The lead never moves back to such a site.
func (n *Node) makeWay() *handover {
	leaving, insufficient := n.whyLeaving(n.cfg.Host), n.copy.WhyInsufficient()
	stalled := n.diskWait() > 2*n.cfg.Timing.Lately // early enough for its successor to drop it after Stall
	if n.AwaitedSyncs() != 0 {                      // a successor would wait for this disk too, so two slow syncs in a row are no stall
		stalled = n.syncs.Latency(n.awake, n.diskWait()) > 2*n.cfg.Timing.Lately
	}
	if leaving == "" && insufficient == "" && !stalled {
		return nil
	}
	for _, h := range n.successors() {
		if stalled && n.lead.reached(h) > n.lead.reached(n.cfg.Host) && n.diskWait() > SlowFactor*n.disks[h].Worst() {
			return &handover{to: h, reason: "its disk has stalled for " + seconds(n.diskWait()), started: n.awake}
		}
		if leaving != "" && !n.lead.verdict.incomplete.Has(h) {
			return &handover{to: h, reason: leaving, started: n.awake}
		}
		if insufficient != "" && n.selfSufficient(quorum.Hosts(h)) != 0 {
			return &handover{to: h, reason: insufficient, started: n.awake}
		}
	}
	return nil
}

// takeAdvice is the handover to the best rival that has been better for long enough.
func (n *Node) takeAdvice() *handover {
	l := n.lead
	for _, r := range l.advice.Rivals {
		if !n.couldLead(r.Host) || !r.Urgent && n.outOfFavour(r.Host) || r.ForSpeed && !n.mayMoveForSpeed() {
			continue
		}
		calm := (!l.kept || r.Urgent) && !n.seatsInFlux() && l.advice.better[r.Host].lasted(n.links[r.Host].lead.Wait(n.awake, n.cfg.Timing.Calm, hoststat.LongestWait), n.awake)
		wait := urgentWait
		if (n.late.tooSlow(n.cfg.Sites) | n.late.Capping).Has(n.cfg.Host) {
			wait = 0 // that verdict has taken a second already
		}
		if calm || l.advice.urgent[r.Host].lasted(wait, n.awake) {
			if r.Outside && r.Urgent {
				n.outsideMoves.Strike(n.awake, n.cfg.Timing.Calm)
			}
			// A site that could not carry the load must not get the lead back as soon as the backlog is gone.
			settles := r.ForSpeed || n.late.Capping.Has(n.cfg.Host) || n.late.Stolen != 0
			return &handover{to: r.Host, reason: r.Reason, started: n.awake, settles: settles}
		}
		break
	}
	return nil
}

// settledFor is the least time between two moves for speed. Each pauses writes for longer than it saves any of them,
// and nothing tells whether a gain will last. This leaves under one write in a thousand to meet such a pause.
const settledFor = 10 * time.Minute

// mayMoveForSpeed reports that no site has lately given up the lead for that, or because writes queued for it.
func (n *Node) mayMoveForSpeed() bool {
	return n.awake >= n.settledTil && n.cfg.Sites.Where(func(h quorum.Host) bool {
		theirs := n.gossip(h)
		return theirs != nil && theirs.Settled
	}) == 0
}

// restless reports that this site has lately given up the lead more than once for the sake
// of an entry point. A fault that follows the lead around is not cured by moving it, so such a move is urgent no more.
func (n *Node) restless() bool {
	return n.outsideMoves.Wait(n.awake, n.cfg.Timing.Calm, hoststat.LongestWait) > n.cfg.Timing.Calm
}

// successors is the sites that could take over now, best first.
func (n *Node) successors() []quorum.Host {
	all := slices.AppendSeq(slices.Clone(n.lead.advice.Ranking), n.members.Voters.Sites.All())
	return slices.DeleteFunc(all, func(h quorum.Host) bool { return !n.couldLead(h) })
}

// mayLead reports whether a voter would keep the lead if it had it.
func (n *Node) mayLead(h quorum.Host) bool {
	if theirs := n.gossip(h); theirs != nil && theirs.Retiring {
		return false
	}
	return n.whyLeaving(h) == "" && !n.lead.peers[h].suspect && (n.copyOf(h).WhyInsufficient() == "" || n.copy.WhyInsufficient() != "")
}

// couldLead reports whether a site can be handed the lead now.
func (n *Node) couldLead(h quorum.Host) bool {
	if h == n.cfg.Host || !n.members.Voters.Sites.Has(h) || n.whyLeaving(h) != "" {
		return false
	}
	p, gossip := n.lead.peers[h], n.gossip(h)
	return n.lead.verdict.fit.Has(h) && n.inTouch(h) && p.id != 0 && !p.suspect && n.lag(h) <= n.cfg.Timing.Lately &&
		gossip != nil && n.members.Quorum(gossip.Reach.Hears)
}

// seatsInFlux reports whether a seat is changing hands, or soon may. A new leader
// would start the waits for that afresh, so a move for speed comes after.
func (n *Node) seatsInFlux() bool {
	l, m := n.lead, &n.members
	seated := m.Voters.Sites | m.Voters.Panel
	return m.Joint() || n.applied.Index < l.changeAt || n.others().Where(func(h quorum.Host) bool {
		p := l.peers[h]
		if seated.Has(h) {
			return l.advice.unwanted[h].so || n.cfg.Witnesses.Has(h) && n.awake-p.marked > n.cfg.Timing.Stall
		}
		return p.lastUnhealthy < n.awake && !(m.Drained | m.Retired | l.declined | n.standbys()).Has(h)
	}) != 0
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
		n.sendHeartbeats(quorum.Hosts(h.to))
	}
	if current && (n.released == n.last || waited > 2*t.Heartbeat) {
		// The heartbeat carries the commit index: Raft will not let the
		// successor stand under a membership that it knows to be outdated.
		n.sendHeartbeats(quorum.Hosts(h.to))
		n.send(h.to, &protocol.TakeOver{Term: n.term, Last: n.last})
		if n.handedOver = n.awake; h.settles {
			n.settledTil = n.awake + settledFor
		}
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
func (n *Node) keepsPace(h quorum.Host) bool {
	l, p := n.lead, n.lead.peers[h]
	settled := n.applied.Index >= l.changeAt && p.knows >= n.members.Index
	return settled && !p.probing && n.links[h] != nil && n.lag(h) <= n.links[h].RoundTrip()+TickEvery
}
