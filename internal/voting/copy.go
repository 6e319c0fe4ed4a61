package voting

import (
	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// A vote is worth only as much as the data behind it. The log holds the recent past
// and the stores hold the rest, so a site has every write only while the two meet.
//
// Invariant: a voter can make itself whole from its own disks. Its owner keeps the log
// for a store that is down, and gives up what that needs only while Unseated. A voter
// whose log has no room left for that is voted out, or else writes wait: see FullLogs.
// One whose disks have failed it is voted out as soon as that is known.

// SetCopy reports the state of this site's stores. Until the first call, the
// copy is taken to have a hole.
func (n *Node) SetCopy(c protocol.Copy) { n.copy = c }

// Unseated reports whether the log may drop entries that this site's stores need.
//
// The site's own membership cannot tell, since a growth may be on its way. So it goes by
// the word in the last heartbeat. To be taken back, it must first answer later ones.
func (n *Node) Unseated() bool { return n.unseated && !n.isVoter() }

// tellsUnseated is the leader's word for Unseated. It is given only to a site that
// has asked for it, and whose probation has therefore not begun.
func (n *Node) tellsUnseated(h quorum.Host) bool {
	l, p := n.lead, n.lead.peers[h]
	return p.copy.LogFull && n.awake-p.lastUnhealthy <= n.cfg.Timing.Lately &&
		!n.members.VotingSites().Has(h) && n.applied.Index >= l.changeAt
}

// FullLogs is the voters whose logs can take no more, as far as this site knows as the
// leader. While there are any, its owner must propose nothing but what keeps time and the layout.
func (n *Node) FullLogs() quorum.HostSet {
	if n.lead == nil {
		return 0
	}
	return n.members.VotingSites().Where(func(h quorum.Host) bool { return n.copyOf(h).LogFull })
}

// allLogsFull reports that no voter has room. Their disks may then be unable to record an
// election, so a leader whose disk has stalled does not resign: it can still serve reads.
func (n *Node) allLogsFull() bool { return n.FullLogs() == n.members.VotingSites() }

func (n *Node) copyOf(h quorum.Host) protocol.Copy {
	if h == n.cfg.Host {
		return n.copy
	}
	return n.lead.peers[h].copy
}

// selfSufficient is those of the sites that could stand in for an insufficient one. A hole
// does not rule a site out, since its log is being kept for the store that is down.
func (n *Node) selfSufficient(sites quorum.HostSet) quorum.HostSet {
	return sites.Where(func(h quorum.Host) bool {
		heard := h == n.cfg.Host || n.lead.peers[h].id != 0
		return heard && n.copyOf(h).WhyInsufficient() == "" && n.keepsUp(h) && n.whyLeaving(h) == ""
	})
}

// planInsufficient drops the voters that cannot make themselves whole, at any size and
// with no grace, provided that one stays which can. The leader hands over instead.
func (n *Node) planInsufficient(p *plan) {
	if n.selfSufficient(p.voters.Sites)&^(p.retired|p.drained) == 0 {
		return
	}
	for h := range p.voters.Sites.Without(n.cfg.Host).All() {
		if why := n.copyOf(h).WhyInsufficient(); why != "" {
			p.voters.Sites = p.voters.Sites.Without(h)
			p.because("dropped %s: %s", n.cfg.name(h), why)
		}
	}
}

// withholdsSnapshot reports whether a site is to be voted out before its log is started
// over, which cuts its stores off. That is so unless no change can commit without it.
// It must also have been heard: its log may be the only one with entries that this one lacks.
func (n *Node) withholdsSnapshot(h quorum.Host) bool {
	l := n.lead
	if n.gossip(h) == nil {
		return true
	}
	if l == nil || !n.members.VotingSites().Has(h) {
		return false
	}
	rest := l.verdict.fit.Without(h) & n.hears()
	return !n.members.Joint() && l.proposal == nil && n.members.Quorum(rest)
}

// startFor is where a site's log starts over. That is usually the newest entry, since its stores can copy the rest from
// another site. If no other site is whole, they may have the only copy of some partition, and only this log leads on from
// them. The site then gets all that this log has.
//
// Its membership is the newest all the same, as no older one need name its disk. That is safe for a learner, which
// cannot stand, and whose log will be past that membership before any gives it a vote.
func (n *Node) startFor(h quorum.Host, newest logpos.Position) logpos.Position {
	l, base := n.lead, n.log.Base()
	if l == nil || n.members.VotingSites().Has(h) || base.Term == 0 {
		return newest
	}
	if whole := l.verdict.fit & n.cfg.Sites &^ l.verdict.incomplete; whole.Without(h) != 0 {
		return newest
	}
	return base
}
