package voting

import "cmp"

// Outlook is what a leader knows that bears on one question: how many more
// sites could be lost? It is for operators, and decides nothing.
//
// The answer errs only on the low side. It counts on no host that the leader
// doubts, and on no repair: no site returns, no link heals, no hole is filled.
type Outlook struct {
	Voters, Outgoing Half
	Sites            HostSet          // fit and in touch, voting or not
	Witnesses        HostSet          // likewise, and seated
	Holed            HostSet          // sites with a hole in their copy
	Suspects         HostSet          // hosts whose word is not trusted alone
	Hears            map[Host]HostSet // by site
	// Stranded is the sites that no running gateway can reach, whatever its witness
	// can. The core does not know of gateways, so its owner fills this in.
	Stranded HostSet
}

// Outlook is the zero value unless this site leads. It is quick, so that the
// search can run outside the owner's lock.
func (n *Node) Outlook() Outlook {
	l := n.lead
	if l == nil {
		return Outlook{}
	}
	sound := l.verdict.fit & n.hears()
	o := Outlook{
		Voters: n.members.Voters, Outgoing: n.members.Outgoing,
		Sites: sound & n.cfg.Sites, Witnesses: sound & n.cfg.Witnesses & n.members.Voters.Panel,
		Holed:    l.verdict.holed,
		Suspects: sound.where(func(h Host) bool { return l.peers[h].suspect }),
		Hears:    map[Host]HostSet{n.cfg.Host: n.hears()},
	}
	for h := range o.Sites.All() {
		if gossip := n.gossip(h); gossip != nil {
			o.Hears[h] = gossip.Reach.Hears
		}
	}
	return o
}

// Without is the outlook once a host has been taken out of service in good order.
func (o Outlook) Without(h Host) Outlook {
	o.Sites, o.Witnesses = o.Sites.without(h), o.Witnesses.without(h)
	o.Voters, o.Outgoing = seat(o.Voters.Sites&o.Sites, o.Witnesses), Half{}
	return o
}

// Downfall is the shortest list of sites whose loss, in that order and with
// time to shrink in between, could stop writes. So the cluster can lose one
// fewer than that, whichever they are. It is empty if writes need no loss to stop.
//
// covers reports whether some sites have a current copy of every partition between them.
func (o Outlook) Downfall(covers func(HostSet) bool) []Host {
	if holed := o.Voters.Sites & o.Holed; holed.Len() > mostHoledVoters && (o.Voters.Sites&^holed).Len() >= 2 {
		return []Host{(o.Voters.Sites &^ holed).first()}
	}
	s := search{Outlook: o, covers: covers, known: map[situation][]Host{}, settled: map[situation][]Host{}}
	now := situation{voters: o.Voters, outgoing: o.Outgoing, sites: o.Sites, suspects: o.Suspects}
	// The next loss may come before the leader has acted on what it sees, or after.
	return shorter(s.afterSettling(now), s.afterALoss(now))
}

// mostHoledVoters bounds the search, which triples with each voter that is about to be
// dropped for a hole. Beyond that no site is said to be spare, until they have been.
const mostHoledVoters = 5

// seat is the voting set that the leader would make of these sites and witnesses.
func seat(sites, witnesses HostSet) Half {
	if sites == 0 {
		return Half{}
	}
	half := Half{Sites: sites, Panel: panelFor(sites, witnesses)}
	if PanelVotes(sites.Len()) {
		half.PanelID = panelBit
	}
	return half
}

// situation is a point in a series of losses.
type situation struct {
	voters, outgoing Half
	sites            HostSet // alive
	suspects         HostSet
}

func (at situation) trusts(yes HostSet) bool {
	m := Membership{Voters: at.voters, Outgoing: at.outgoing}
	return m.trusts(yes, at.suspects)
}

// search tries every order of losses, and assumes the worst wherever the protocol has a choice.
type search struct {
	Outlook
	covers func(HostSet) bool
	// The answers of afterALoss and of afterSettling, so far.
	known, settled map[situation][]Host
}

func (s *search) afterALoss(at situation) []Host {
	worst, ok := s.known[at]
	if ok {
		return worst
	}
	for victim := range s.victims(at).All() {
		next := at
		next.sites = at.sites.without(victim)
		if losses := append([]Host{victim}, s.afterSettling(next)...); worst == nil || len(losses) < len(worst) {
			worst = losses
		}
	}
	s.known[at] = worst
	return worst
}

// victims leaves out all but the first and the last of the voters that differ
// only in rank, or the search would double with each site.
func (s *search) victims(at situation) HostSet {
	everybody := at.sites | s.Witnesses
	alike := at.sites & at.voters.Sites &^ (s.Holed | s.Stranded | at.suspects)
	for h := range at.sites.All() {
		if alike &= s.Hears[h]; everybody&^s.Hears[h] != 0 {
			alike = alike.without(h)
		}
	}
	return at.sites &^ alike.where(func(h Host) bool { return h != alike.first() && alike>>h != 1 })
}

// afterSettling elects a leader, and has it drop those that it would.
func (s *search) afterSettling(at situation) []Host {
	worst, ok := s.settled[at]
	if ok {
		return worst
	}
	for i, leader := range s.leaders(at) {
		if losses := s.ledBy(leader, at); i == 0 || len(losses) < len(worst) {
			worst = losses
		}
	}
	s.settled[at] = worst
	return worst
}

// ledBy lets the next loss come before or after each voter with a hole is dropped:
// each has a grace of its own, which starts again with every new leader.
func (s *search) ledBy(leader Host, at situation) []Host {
	reached := s.reach(at, leader)
	if s.Stranded.Has(leader) || !s.covers(reached&at.sites) || s.Witnesses != 0 && reached&s.Witnesses == 0 {
		return nil
	}
	keeping := func(voters HostSet) situation {
		return situation{voters: seat(voters, reached&s.Witnesses), sites: at.sites}
	}
	voters := at.voters.Sites & reached
	worst := s.afterALoss(keeping(voters))
	if (voters &^ s.Holed).Len() >= 2 {
		for h := range (voters & s.Holed).without(leader).All() {
			worst = shorter(worst, s.afterSettling(keeping(voters.without(h))))
		}
	}
	return worst
}

// leaders lists the voters that could be elected, and would not then hand over.
func (s *search) leaders(at situation) (leaders []Host) {
	able := (at.sites & at.voters.Sites).where(func(h Host) bool { return at.trusts(s.reach(at, h)) })
	for h := range able.All() {
		if (able & s.reach(at, h)).where(func(rival Host) bool { return s.compare(at, rival, h) > 0 }) == 0 {
			leaders = append(leaders, h)
		}
	}
	return leaders
}

func (s *search) reach(at situation, h Host) HostSet {
	return s.Hears[h].with(h) & (at.sites | s.Witnesses)
}

// compare ranks two sites as whyBetter does, short of speed.
func (s *search) compare(at situation, a, b Host) int {
	reached := func(group HostSet) int {
		return cmp.Compare((s.reach(at, a) & group).Len(), (s.reach(at, b) & group).Len())
	}
	holes := func(h Host) int { return (s.Holed & Hosts(h)).Len() }
	return cmp.Or(reached(s.Witnesses), reached(at.voters.Sites), holes(b)-holes(a))
}

func shorter(a, b []Host) []Host {
	if len(b) < len(a) {
		return b
	}
	return a
}
