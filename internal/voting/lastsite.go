package voting

import (
	"time"

	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// The last site's panel breaks no tie. It is there to speak for that site's disk after a restart, so the site keeps
// its last witness, and stops while that is away. If it went on alone, a copy of its disk from that moment
// could not be told from the disk itself. journal/bug-old-disk-second-leader.md has the proof.
//
// A witness that loses its disk must not end the cluster, then. So a last site that is clean lets any disk of its panel
// stand in for the seated one. Every quorum of its half includes it, so it has forgotten nothing that the lost disk knew.

// ownPanel is the outside witnesses of a half in which this is the last site.
func (n *Node) ownPanel() (panel quorum.HostSet) {
	for half := range n.members.Halves {
		if half.Sites == quorum.Hosts(n.cfg.Host) {
			panel |= half.Panel &^ half.Sites
		}
	}
	return panel
}

// counts reports whether a disk is the seated one, or may stand in for it.
func (n *Node) counts(id protocol.ID) bool {
	return n.members.Counts(id) || !n.suspect && n.ownPanel().Has(id.Host())
}

// countable strikes the replacement disks from yes, unless each half that has other sites does without them.
// There the lost disk may have helped those sites to a decision that this one never heard of.
func (n *Node) countable(yes, suspects, replacements quorum.HostSet) quorum.HostSet {
	if replacements == 0 {
		return yes
	}
	for half := range n.members.Halves {
		if half.Sites != quorum.Hosts(n.cfg.Host) && !half.Elects(yes&^replacements, suspects) {
			return yes &^ replacements
		}
	}
	return yes
}

// planReplacements seats the disks that stand in, once they have caught up. It reports whether there are
// any, since that is a change of its own: the new disks count in both of its halves.
func (n *Node) planReplacements(p *plan) bool {
	for h := range (n.ownPanel() & n.lead.verdict.fit).All() {
		if peer := n.lead.peers[h]; peer.id != 0 && !peer.suspect && !n.members.Counts(peer.id) {
			p.disks = append(p.disks, peer.id)
			p.because("seated the new disk of %s", n.cfg.name(h))
		}
	}
	return len(p.disks) > 0
}

// lastResort is the witnesses to seat when none has earned it. With none at all, a site may become a loner.
func (n *Node) lastResort(p *plan) quorum.HostSet {
	l, witnesses := n.lead, n.cfg.Witnesses&^p.retired
	var onProbation quorum.HostSet
	switch {
	case n.measured.Gateways == 0 && n.mayBeShuttingDown(p):
		return p.voters.Panel & witnesses
	case p.voters.Sites.Len() <= 2 && n.members.Voters.Loner() == 0:
		onProbation = (l.advice.eligible & l.verdict.fit & witnesses &^ p.voters.Panel).Where(func(h quorum.Host) bool { return !l.advice.unwanted[h].so })
	}
	if onProbation == 0 && p.voters.Sites.Len() == 1 { // one that cannot vote still speaks for the last site's disk
		return p.voters.Panel & witnesses & l.verdict.fit & n.voteless()
	}
	return onProbation
}

// shutdownPause is the longest pause in a shutdown that nobody announces. It ends within the 15 s between two failures.
const shutdownPause = 10 * time.Second

// mayBeShuttingDown is for a leader with no client to go on for, and no witness to seat. If it unseats the last, a site
// becomes a loner, and its next start needs an operator. If it does not, the loss of either of two sites stops writes.
// So at two sites it does, once the witnesses are known to have died unasked, and nothing more has stopped for a while.
//
// The layout's only witness is awaited however long it is silent, since no client can come back but through its entry point.
// The cluster then resumes by itself once all have returned. journal/bug-restart-after-the-entry-died-needs-vouch.md has the price.
func (n *Node) mayBeShuttingDown(p *plan) bool {
	if p.voters.Sites.Len() != 2 || p.voters.Sites != n.members.Voters.Sites || n.awake-max(n.lead.began, n.lead.shrank) < shutdownPause {
		return true
	}
	return (p.voters.Panel & n.cfg.Witnesses).Where(func(h quorum.Host) bool {
		l := n.links[h]
		wouldHaveSaid := l.clock.Known() // but not to a site that has restarted since
		awaited := n.silence(h) < shutdownPause || n.cfg.Witnesses&^p.retired == quorum.Hosts(h)
		return l.stopping || !wouldHaveSaid || awaited && !l.clock.Stopped()
	}) != 0
}

// fencedByPanel reports whether a half should have FencedByPanel set. With fewer than three outside witnesses it would change nothing.
func fencedByPanel(h quorum.Half) bool {
	return h.Sites.Len() == 1 && (h.Panel&^h.Sites).Len() >= 3
}

// planFence comes after every other change to the sites and the panel.
func (n *Node) planFence(p *plan) {
	was := p.voters.FencedByPanel
	if p.voters.FencedByPanel = fencedByPanel(p.voters); p.voters.FencedByPanel != was && len(p.reasons) == 0 {
		p.because("an upgrade has changed what fences the last site")
	}
}

// unfenced is those who answer, and so are in no later era. If all sites do, that stands for everybody:
// the founder of such an era would be among them, and be the one old disk. Not so once a host has
// left for good: it may be a site that never heard of that, and can still found one. Nor after a recovery,
// which may have lost the news of a site that was added.
func (n *Node) unfenced(answered quorum.HostSet) quorum.HostSet {
	left := (n.cfg.Retired | n.members.Retired) &^ (n.cfg.Sites | n.cfg.Witnesses)
	if left == 0 && n.term.Era() == 0 && (n.cfg.Sites|n.members.Sites)&^answered == 0 {
		return ^quorum.HostSet(0)
	}
	return answered
}

// trusts is the test for the recent answers to heartbeats. As in an election, a host that answers from
// another disk than the seated one has no vote, but shows that it is in no later era.
func (n *Node) trusts(recent func(*peer) bool) bool {
	yes, suspects := n.answered(recent)
	answered := yes
	if suspects != 0 {
		answered |= n.members.Electors().Where(func(h quorum.Host) bool { return n.lead.peers[h].id != 0 && recent(n.lead.peers[h]) })
	}
	return n.members.TrustsAmong(n.unfenced(answered), yes, suspects)
}
