package policy

import (
	"holdout/internal/voting/quorum"
	"slices"

	"holdout/internal/voting"
)

// Downfall is the shortest list of sites whose loss, in that order and with time to rearrange in between,
// could stop writes. So the cluster can lose one fewer than that, whichever they are. It is empty if writes
// need no loss to stop. covers reports whether some sites have a current copy of every partition between them.
//
// The answer errs only on the low side. It counts on no host that the leader doubts, and on no
// repair: no site is taken back, no link heals, and no hole is filled.
func Downfall(s voting.Survey, covers func(quorum.HostSet) bool) []quorum.Host {
	return downfall(s, nil, covers)
}

// RegionDownfall is Downfall where each loss is of a whole region, with its witnesses and gateways, or of a site
// that is in none of them. Each is given by one of its hosts. It is never longer than the Downfall of sites.
func RegionDownfall(s voting.Survey, regions []quorum.HostSet, covers func(quorum.HostSet) bool) []quorum.Host {
	if len(regions) == 0 {
		return Downfall(s, covers)
	}
	return shorter(downfall(s, regions, covers), Downfall(s, covers))
}

func downfall(s voting.Survey, regions []hosts, covers func(hosts) bool) []host {
	s.Fit &^= s.Standbys // to take one in is a repair, and each would double the search
	s.Fit &^= s.Voteless
	all := &search{survey: s, regions: regions, covers: covers, playouts: map[hosts]*playout{}}
	p := all.playoutWithout(0)
	if s.Fit == 0 || p.entries == 0 { // there is no leader, or no client can reach any site
		return nil
	}
	downfall := p.unsettled(situation{voters: s.Voters, outgoing: s.Outgoing, alive: s.Fit, suspects: s.Suspects})
	if all.situations > mostSituations {
		return slices.Collect(s.Voters.Sites.All())[:1]
	}
	return downfall
}

// search is what the playouts of one question share.
type search struct {
	survey     voting.Survey
	regions    []hosts
	covers     func(hosts) bool
	playouts   map[hosts]*playout // by the entry points whose gateways are lost
	situations int                // that have been settled
}

// playoutWithout goes on once some gateways are lost, which changes whom a site could serve, and so who would lead.
func (all *search) playoutWithout(gateways hosts) *playout {
	if p := all.playouts[gateways]; p != nil {
		return p
	}
	s := withoutGateways(all.survey, gateways)
	p := &playout{
		search: all, lostGateways: gateways, graph: graphAt(s, swing, headroom), lenient: graphAt(s, 1/swing, 1/headroom),
		afterLoss: map[situation][]host{}, afterSettling: map[situation][]host{},
	}
	all.playouts[gateways] = p
	return p
}

// swing is the factor by which the log's rate may rise or fall from one moment to the next.
const swing = 2.5

// graphAt is what a leader would see at a multiple of the log's present rate, and with a margin on every limit.
func graphAt(s voting.Survey, demand, margin float64) *graph {
	s.Demand.Log = uint64(demand * float64(s.Demand.Log))
	return newGraph(&s, margin)
}

// Without is the survey once a host has been taken out of service in good order.
func Without(s voting.Survey, h quorum.Host) voting.Survey {
	s.Fit &^= one(h)
	s.Voters, s.Outgoing = s.Regions.Seat(s.Voters.Sites&s.Fit, s.Voters.Panel&s.Fit&^s.Sites), quorum.Half{}
	return s
}

// situation is a point in a series of losses.
type situation struct {
	voters, outgoing quorum.Half
	alive, suspects  hosts
}

func (at situation) elects(yes hosts) bool {
	return at.voters.Elects(yes, at.suspects) && (at.outgoing.Sites == 0 || at.outgoing.Elects(yes, at.suspects))
}

func (at situation) seated() hosts { return (at.voters.Sites | at.voters.Panel) & at.alive }

// playout tries every order of losses, and assumes the worst wherever timing decides.
type playout struct {
	*search
	*graph
	lenient                  *graph // by which a leader may go, since measurements waver: it then keeps a link that cannot be counted on
	lostGateways             hosts
	afterLoss, afterSettling map[situation][]host
}

// mostSituations bounds the search. Beyond it, no site is said to be spare.
const mostSituations = 5000

// unsettled lets the next loss come before the leader has acted on what it sees, or after.
func (p *playout) unsettled(at situation) []host { return shorter(p.settle(at), p.lose(at)) }

func (p *playout) lose(at situation) []host {
	worst, known := p.afterLoss[at]
	if known {
		return worst
	}
	for _, lost := range p.victims(at) {
		next := at
		next.alive &^= lost
		after := p.playoutWithout(p.lostGateways | lost&p.entries).settle(next)
		if worst == nil || 1+len(after) < len(worst) {
			worst = slices.Concat(slices.Collect(lost.All())[:1], after)
		}
	}
	p.afterLoss[at] = worst
	return worst
}

// victims lists the next losses. It leaves out all but the first and the last of the voters
// that differ only in rank, or the search would double with each site.
func (p *playout) victims(at situation) (victims []hosts) {
	sites := at.alive & p.Sites
	for _, region := range p.regions {
		if !p.isOneSite(region, at) {
			sites &^= region
		}
	}
	alike := sites & at.voters.Sites &^ (p.Holed | at.suspects)
	for h := range (at.alive & p.Sites).All() {
		if alike &= p.usable(h); !p.isSound(h, at) {
			alike &^= one(h)
		}
	}
	for h := range (sites &^ where(alike, func(h host) bool { return alike&(one(h)-1) != 0 && alike>>h != 1 })).All() {
		victims = append(victims, one(h))
	}
	return append(victims, p.regionVictims(at)...)
}

// isSound reports whether a site has a good link to every living host, and could serve every entry point in full.
func (p *playout) isSound(site host, at situation) bool {
	return at.alive&^p.usable(site) == 0 && p.served[site] >= 2*p.entries.Len()
}

// settle elects a leader, and has it make its arrangement.
func (p *playout) settle(at situation) []host {
	worst, known := p.afterSettling[at]
	if known || p.entries == 0 || p.situations > mostSituations {
		return worst
	}
	for i, a := range p.outcomes(at) {
		losses := p.arranged(a, at)
		if kept := p.lenient.arrange(a.leader, at.voters, at.seated()).seated; kept != a.seated {
			a.seated = kept
			losses = shorter(losses, p.arranged(a, at))
		}
		if i == 0 || len(losses) < len(worst) {
			worst = losses
		}
	}
	if len(worst) > 0 {
		for _, a := range p.doubtfulOutcomes(at) {
			worst = shorter(worst, p.lose(situation{voters: p.seat(p.voting(a.leader, a.seated)), alive: at.alive}))
		}
	}
	p.afterSettling[at] = worst
	p.situations++
	return worst
}

// outcomes lists the arrangements of the voters that could be elected, and would then keep the lead.
func (p *playout) outcomes(at situation) []arrangement {
	if p.sureToElect(at.seated()|at.outgoing.Panel&at.alive&^p.Sites, at.elects) == 0 {
		return nil
	}
	return p.lastingLeaders(at)
}

// doubtfulOutcomes is outcomes for the voters that only links which are not counted on could elect.
// No promise rests on such a leader, but it may win all the same, and drop the sites that it cannot feed.
func (p *playout) doubtfulOutcomes(at situation) []arrangement {
	doubtful := p.lenient.electable(at) &^ p.electable(at)
	if doubtful == 0 {
		return nil
	}
	return slices.DeleteFunc(p.lenient.lastingLeaders(at), func(a arrangement) bool { return !doubtful.Has(a.leader) })
}

func (g *graph) electable(at situation) hosts {
	return where(at.alive&at.voters.Sites&g.quick, func(h host) bool { return at.elects(g.joined[h] & at.alive & g.quick) })
}

// lastingLeaders lists the arrangements of the electable voters that would hand over to no other.
func (g *graph) lastingLeaders(at situation) []arrangement {
	var all []arrangement
	for h := range g.electable(at).All() {
		a := g.arrange(h, at.voters, at.seated())
		a.reach = g.reach(h, at.alive|^g.Fit)
		all = append(all, a)
	}
	return slices.DeleteFunc(slices.Clone(all), func(a arrangement) bool {
		return slices.ContainsFunc(all, func(rival arrangement) bool {
			return g.usable(a.leader).Has(rival.leader) && g.Contenders.Has(rival.leader) && g.compare(rival, a) > 0
		})
	})
}

// arranged lets the next loss come before or after each voter with a hole is dropped:
// each has a grace of its own, which starts again with every new leader.
func (p *playout) arranged(a arrangement, at situation) []host {
	// A leader whose quorum lies beyond thin links may never get a change through them.
	if p.stranded(a.leader) || !at.elects(p.usable(a.leader)&at.alive) || !p.covers(p.joined[a.leader]&at.alive&p.Sites) {
		return nil
	}
	keeping := func(seated hosts) situation {
		return situation{voters: p.seat(seated), alive: at.alive}
	}
	a.seated = p.voting(a.leader, a.seated)
	worst := p.lose(keeping(a.seated))
	if voters := a.seated & p.Sites; (voters &^ p.Holed).Len() >= 2 {
		for h := range (p.spare(a.seated) &^ one(a.leader)).All() {
			worst = shorter(worst, p.unsettled(keeping(a.seated&^one(h))))
		}
	}
	return worst
}

func shorter(a, b []host) []host {
	if len(b) < len(a) {
		return b
	}
	return a
}
