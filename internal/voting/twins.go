package voting

import (
	"holdout/internal/voting/quorum"
)

// Twins are two sites in one region. They can die together, and go back to old disks together.
//
// Invariant: no change that a leader proposes gives a region two votes beside another region's, by that leader's layout.
// A twin without a vote is a standby: a learner that has every write, and is given a vote as any learner is.
// It never inherits its twin's seat, since it has none of that disk's votes or acknowledgements.
//
// When only twins vote, the panel has two votes of four, and records every batch as it does for a last site. See Half.Twins.
// journal/twins.md shows how the simpler rules lose writes.

// standbys is the learners that get no vote because a twin of theirs has one.
func (n *Node) standbys() quorum.HostSet {
	return n.cfg.Regions.Standbys(n.members.Sites, n.members.Voters.Sites)
}

// readyStandbys is the standbys that are healthy, current and whole.
func (n *Node) readyStandbys() quorum.HostSet { return n.carriers(n.standbys()) }

// mayVoteTogether is those of the sites that this leader would keep, so that no region has a vote too many.
func (n *Node) mayVoteTogether(sites quorum.HostSet) quorum.HostSet {
	if len(n.cfg.Regions) == 0 {
		return sites
	}
	return n.cfg.Regions.Voting(sites, quorum.Hosts(n.cfg.Host), n.carriers(sites), sites.Where(n.keepsUp))
}

// planRelabelling votes out a site that a newer layout has made the twin of another voter.
// As with any planned departure, it waits until those that stay can carry the load.
func (n *Node) planRelabelling(p *plan) {
	rest := n.mayVoteTogether(p.voters.Sites)
	if rest != p.voters.Sites && quorum.MostOf(rest, rest.Where(n.keepsUp)) && (n.carriers(rest) != 0 || n.carriers(p.voters.Sites) == 0) {
		n.planStandingBy(p)
	}
}

// planStandingBy takes the votes that their regions may not have. It holds that against nobody.
// After a growth it must be part of the same change, or for a while two twins would be a majority of three.
func (n *Node) planStandingBy(p *plan) {
	if extra := p.voters.Sites &^ n.mayVoteTogether(p.voters.Sites); extra != 0 {
		p.voters.Sites, p.excused = p.voters.Sites&^extra, p.excused|extra
		p.because("%s stands by: a region has one vote while others vote", n.cfg.names(extra))
	}
}

// noteBetterStandbys times for how long each standby has been better than the follower that has its region's vote.
// The policy cannot tell, since it is shown no standby's seat. If that voter leads, the policy moves the lead first.
func (n *Node) noteBetterStandbys() {
	if len(n.cfg.Regions) == 0 {
		return
	}
	ready := n.readyStandbys()
	for h := range n.members.Sites.All() {
		n.lead.peers[h].outdoesTwin.note(ready.Has(h) && n.whyOutdoesTwin(h) != "", n.awake)
	}
}

// votingTwin is the voter in a standby's region.
func (n *Node) votingTwin(standby quorum.Host) quorum.Host {
	return (n.cfg.Regions.Of(standby) & n.members.Voters.Sites).First()
}

// whyOutdoesTwin is empty unless a standby is as good as its twin in every way, and better in one.
func (n *Node) whyOutdoesTwin(standby quorum.Host) string {
	twin := n.votingTwin(standby)
	own, theirs := n.gossip(standby), n.gossip(twin)
	if own == nil || theirs == nil || !n.syncsPromptly(standby) || n.measured.Capacity[standby].Out != 0 {
		return ""
	}
	others := (n.members.Voters.Sites | n.members.Voters.Panel).Without(twin)
	ownLinks, theirLinks := n.soundLinks(own.Reach)&others, n.soundLinks(theirs.Reach)&others
	switch {
	case theirLinks&^ownLinks != 0:
		return ""
	case ownLinks != theirLinks:
		return "its links to " + n.cfg.names(ownLinks&^theirLinks) + " are cut, slow or lossy"
	case n.awake-n.lead.peers[twin].whole > n.cfg.Timing.Probation:
		return "it has " + n.whyIncomplete(twin)
	}
	return ""
}

// planBetterStandby gives a region's vote to the standby that has long been the better twin. It is one joint change,
// so that the number of copies never falls. Like any drop it is held against the twin that goes, which damps it.
func (n *Node) planBetterStandby(p *plan) {
	for h := range (n.standbys() &^ (p.drained | p.retired)).All() {
		if why := n.whyOutdoesTwin(h); why != "" && n.earnedSeat(h) && n.lead.peers[h].outdoesTwin.lasted(n.cfg.Timing.Probation, n.awake) {
			twin := n.votingTwin(h)
			p.voters.Sites = p.voters.Sites.Without(twin).With(h)
			p.because("gave the vote of %s to its twin %s: %s", n.cfg.name(twin), n.cfg.name(h), why)
			n.planStandingBy(p) // in case a relabelling is still due
			return
		}
	}
}

// planPanelWeight comes after every other change to the sites and the panel.
func (n *Node) planPanelWeight(p *plan) {
	was := p.voters.Twins
	p.voters.Twins = n.cfg.Regions.AreTwins(p.voters)
	switch {
	case p.voters.Twins && !was:
		p.because("%s share a region, so the panel records every write", n.cfg.names(p.voters.Sites))
	case was && !p.voters.Twins && len(p.reasons) == 0:
		p.because("%s no longer share a region", n.cfg.names(p.voters.Sites))
	}
}

// syncsPromptly reports that a follower tells of no slow or stalled disk.
func (n *Node) syncsPromptly(h quorum.Host) bool {
	return max(n.lead.peers[h].diskWait, n.links[h].disk) <= n.cfg.Timing.Lately
}
