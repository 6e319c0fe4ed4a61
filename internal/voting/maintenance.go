package voting

import (
	"errors"
	"fmt"
	"slices"

	"holdout/internal/voting/quorum"
)

// HandOver starts to pass leadership to another voter at an operator's request,
// or to the best placed one if to is zero, and says to whom.
func (n *Node) HandOver(now Time, to quorum.Host) (quorum.Host, error) {
	if err := n.Admit(now); err != nil {
		return 0, err
	}
	if to == n.cfg.Host {
		return 0, errors.New("it leads already")
	}
	if to == 0 {
		if to = n.bestSuccessor(); to == 0 {
			return 0, errors.New("no other voter is healthy and current, with a whole copy")
		}
	}
	if !n.couldLead(to) {
		return 0, fmt.Errorf("%s cannot lead: only a healthy, current voter can, that is in touch with a quorum and not drained", n.cfg.name(to))
	}
	if n.lead.verdict.incomplete.Has(to) {
		return 0, fmt.Errorf("%s has %s, and would pass the lead on at once", n.cfg.name(to), n.whyIncomplete(to))
	}
	n.lead.handover = &handover{to: to, reason: "it was asked to", started: n.awake}
	n.settle()
	return to, nil
}

// KeepLead says whether this leader stays, for the rest of its term, although
// another site would be faster. It still makes way for any graver reason.
func (n *Node) KeepLead(now Time, keep bool) error {
	err := n.Admit(now)
	if err == nil {
		n.lead.kept = keep
	}
	return err
}

// bestSuccessor is zero if no site with a whole copy could take over.
func (n *Node) bestSuccessor() quorum.Host {
	for _, h := range n.successors() {
		if !n.lead.verdict.incomplete.Has(h) {
			return h
		}
	}
	return 0
}

// Drain asks the leader to take a site out of the voting set and keep it out, or
// to let it back. The wish dies with this leader unless it gets into the
// membership, so ask again until Status shows it.
func (n *Node) Drain(now Time, site quorum.Host, drained bool) error {
	n.advance(now)
	if err := n.checkLease(); err != nil {
		return err
	}
	l, name := n.lead, n.cfg.name(site)
	switch {
	case !n.cfg.Sites.Has(site):
		return fmt.Errorf("%s is not a site", name)
	case !drained:
		l.drain, l.undrain = l.drain.Without(site), l.undrain.With(site)
	case n.members.Voters.Sites.Has(site) && n.carriers(n.members.Voters.Sites.Without(site)&^l.drain) == 0:
		return fmt.Errorf("no voter but %s is healthy and current, with a whole copy; wait until another is", name)
	default:
		l.drain, l.undrain = l.drain.With(site), l.undrain.Without(site)
	}
	return nil
}

func (n *Node) planDrains(p *plan) {
	l := n.lead
	l.drain, l.undrain = l.drain&^p.drained, l.undrain&p.drained
	if l.drain != 0 {
		p.because("draining %s", n.cfg.names(l.drain))
	}
	if l.undrain != 0 {
		p.because("%s is no longer drained", n.cfg.names(l.undrain))
	}
	p.drained = p.drained&^l.undrain | l.drain
}

// planDepartures votes out the sites that are meant to go. Unlike a failure this
// can wait, so it does until those that stay can carry the load without a pause.
// The leader does not vote itself out: it hands over, and its successor does.
func (n *Node) planDepartures(p *plan) {
	for h := range p.voters.Sites.Without(n.cfg.Host).All() {
		var why string
		switch {
		case p.retired.Has(h):
			why = "retired"
		case p.drained.Has(h):
			why = "drained"
		case n.lead.peers[h].stopping && !n.stopping && p.voters.LeansOn(h):
			why = "stopping"
		default:
			continue
		}
		rest := p.voters.Sites.Without(h)
		if !n.lead.peers[h].stopping && n.hasOnlyRoom(h, rest&^(p.retired|p.drained)) {
			continue
		}
		if quorum.MostOf(rest, rest.Where(n.keepsUp)) && n.carriers(rest)&^(p.retired|p.drained) != 0 {
			p.voters.Sites, p.excused = rest, p.excused.With(h)
			p.because("voted out %s: it is %s", n.cfg.name(h), why)
		}
	}
}

// hasOnlyRoom reports whether a site has room for some partition that none of those that stay has room for.
func (n *Node) hasOnlyRoom(h quorum.Host, staying quorum.HostSet) bool {
	return slices.ContainsFunc(n.measured.Room, func(roomy quorum.HostSet) bool { return roomy.Has(h) && roomy&staying == 0 })
}

func (n *Node) keepsUp(h quorum.Host) bool {
	return h == n.cfg.Host || n.lead.verdict.fit.Has(h) && n.inTouch(h) && !n.lead.peers[h].suspect && n.lag(h) <= n.cfg.Timing.Lately
}

// carriers are those of the sites that could serve with no other's copy, and mean to stay.
func (n *Node) carriers(sites quorum.HostSet) quorum.HostSet {
	return (sites &^ n.lead.verdict.incomplete).Where(func(h quorum.Host) bool { return n.keepsUp(h) && n.whyLeaving(h) == "" })
}

// whyLeaving is empty unless the leader knows that a site is on its way out.
func (n *Node) whyLeaving(h quorum.Host) string {
	switch {
	case (n.members.Retired | n.cfg.Retired).Has(h):
		return "it is retired"
	case n.members.Drained.Has(h):
		return "it is drained"
	case n.lead.peers[h].stopping || h == n.cfg.Host && n.stopping:
		return "it is stopping"
	}
	return ""
}

// PrepareStop has this site make way, because its process is about to end: it
// hands over the lead, stands for none, and is voted out if the others lean on
// it. That cannot be taken back within this start.
func (n *Node) PrepareStop(now Time) {
	n.advance(now)
	n.stopping = true
	if n.lead != nil {
		n.lead.noHandoverTil, n.lead.judged = 0, 0
	}
	n.settle()
}

// MayStop reports whether waiting any longer after PrepareStop would help nobody.
func (n *Node) MayStop() bool {
	switch {
	case n.lead != nil:
		return n.lead.handover == nil && n.bestSuccessor() == 0
	case !n.isVoter():
		return true
	case n.currentLeader() == 0:
		return n.awake-n.handedOver > longGrant || n.handedOver == 0 // the successor may need this vote
	}
	return n.released.Term == n.term && !n.members.Joint() && !n.members.Voters.LeansOn(n.cfg.Host)
}

// unsettled says why the next planned stop should wait, or is empty.
func (n *Node) unsettled() string {
	l, m := n.lead, &n.members
	if m.Joint() || n.applied.Index < l.changeAt {
		return "the membership is changing"
	}
	for h := range (m.Voters.Sites | m.Voters.Panel).Without(n.cfg.Host).All() {
		switch p, name := l.peers[h], n.cfg.name(h); {
		case p.id == 0 || !n.inTouch(h):
			return name + " is out of touch"
		case p.problem != "":
			return name + ": " + p.problem
		case p.suspect:
			return name + " has restarted, and not yet caught up"
		case m.Sites.Has(h) && p.knows < m.Index:
			return name + " has not yet synced the membership"
		}
	}
	return ""
}

// planRetirement records the layout's retirements in the membership, where they
// bind a later leader whatever its layout, and stops sending the log to a retired
// site once it has been voted out, and a voter has a whole copy. Until then the retired site's may be the only one.
func (n *Node) planRetirement(p *plan) {
	if fresh := n.cfg.Retired &^ p.retired; fresh != 0 {
		p.retired |= fresh
		p.because("retiring %s", n.cfg.names(fresh))
	}
	if done := p.sites & p.retired &^ p.voters.Sites; done != 0 && n.carriers(p.voters.Sites) != 0 {
		p.sites, p.drained = p.sites&^done, p.drained&^done
		p.because("%s has left for good", n.cfg.names(done))
	}
}
