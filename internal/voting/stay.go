package voting

import "time"

// If all links between sites are too thin for the load, every leader is jammed, and giving way
// is a round of elections without end, in which reads stop too. This file is how that round ends.

// noteLeader keeps, for othersFailed, until when each other site counts as having just led.
// That is too short for two failures that are 15 s apart to look like a round.
func (n *Node) noteLeader() {
	if l := n.links[n.currentLeader()]; l != nil {
		l.ledTil = n.awake + oneTurn/2
	}
}

// hasChoked reports that another site still pays for having given way. See chokeMemory.
func (n *Node) hasChoked(h Host) bool {
	theirs := n.gossip(h)
	return theirs != nil && theirs.Reach.Wait > n.cfg.Timing.Stall
}

// othersFailed reports that two other sites have just led, and given way.
// One proves nothing, since its links may be the thin ones.
func (n *Node) othersFailed() bool {
	failed := func(h Host) bool { return n.awake < n.links[h].ledTil && n.hasChoked(h) }
	return (n.cfg.Sites & n.others()).where(failed).Len() >= 2
}

// deference is how long a site that has just given way lets the others stand first. Its links
// are still full of its last term. Without this, two sites of three can pass the lead back and
// forth for good, since the third gets each entry a moment later, and so the round never ends.
func (n *Node) deference() time.Duration {
	if n.members.Voters.Sites.Len() > 2 && n.awake < n.chokedTil-chokeMemory+oneTurn/2 {
		return n.cfg.Timing.Stall
	}
	return 0
}

// considerStaying is for a leader that is about to give way. Its links to the entry
// points must be sound, or it could end up alone, and with the worst links of all.
func (n *Node) considerStaying() {
	if l := n.lead; !n.stays() && n.jammed() && n.awake >= l.narrowTil && n.othersFailed() {
		l.staysTil = n.awake + n.cfg.Timing.LagBound
		n.note(Refused, "keeps the lead though writes stall: two leaders before it did no better")
	}
}

// stays reports that the leader does not give way over its voters' lag, and drops laggards as usual.
func (n *Node) stays() bool { return n.awake < n.lead.staysTil }

// prolongStay keeps a stay going until no voter has lagged for a while.
func (n *Node) prolongStay() {
	lags := func(h Host) bool { return n.lag(h) > n.cfg.Timing.Lately }
	if n.stays() && n.members.votingSites().where(lags) != 0 {
		n.lead.staysTil = n.awake + n.cfg.Timing.LagBound
	}
}
