package policy

import (
	"slices"
	"time"

	"holdout/internal/voting"
)

// Downfall is the shortest list of sites whose loss, in that order and with time to rearrange in between,
// could stop writes. So the cluster can lose one fewer than that, whichever they are. It is empty if writes
// need no loss to stop. covers reports whether some sites have a current copy of every partition between them.
//
// The answer errs only on the low side. It counts on no host that the leader doubts, and on no
// repair: no site is taken back, no link heals, and no hole is filled.
func Downfall(s voting.Survey, covers func(voting.HostSet) bool) []voting.Host {
	p := playout{graph: graphAt(s, swing, headroom), lenient: graphAt(s, 1/swing, 1/headroom), covers: covers, afterLoss: map[situation][]host{}, afterSettling: map[situation][]host{}}
	p.quick &^= where(s.Sites, func(h host) bool { return s.Disks[h] > steadiestLog })
	if s.Fit == 0 || p.entries == 0 { // there is no leader, or no client can reach any site
		return nil
	}
	downfall := p.unsettled(situation{voters: s.Voters, outgoing: s.Outgoing, alive: s.Fit, suspects: s.Suspects})
	if len(p.afterSettling) > mostSituations {
		return slices.Collect(s.Voters.Sites.All())[:1]
	}
	return downfall
}

// swing is the factor by which the log's rate may rise or fall from one moment to the next.
const swing = 2.5

// graphAt is what a leader would see at a multiple of the log's present rate, and with a margin on every limit.
func graphAt(s voting.Survey, demand, margin float64) *graph {
	s.Demand.Log = uint64(demand * float64(s.Demand.Log))
	return newGraph(&s, margin)
}

// steadiestLog is the longest sync at which a site is sure to keep its seat. A write that begins a new
// segment of the log takes three syncs, and may wait for a fourth; and a second's wait counts as a stall.
const steadiestLog = 200 * time.Millisecond

// Without is the survey once a host has been taken out of service in good order.
func Without(s voting.Survey, h voting.Host) voting.Survey {
	s.Fit &^= one(h)
	s.Voters, s.Outgoing = voting.Seat(s.Voters.Sites&s.Fit, s.Voters.Panel&s.Fit&^s.Sites), voting.Half{}
	return s
}

// situation is a point in a series of losses.
type situation struct {
	voters, outgoing voting.Half
	alive, suspects  hosts
}

func (at situation) elects(yes hosts) bool {
	return at.voters.Elects(yes, at.suspects) && (at.outgoing.Sites == 0 || at.outgoing.Elects(yes, at.suspects))
}

func (at situation) seated() hosts { return (at.voters.Sites | at.voters.Panel) & at.alive }

// playout tries every order of losses, and assumes the worst wherever timing decides.
type playout struct {
	*graph
	lenient                  *graph // by which a leader may go, since measurements waver: it then keeps a link that cannot be counted on
	covers                   func(hosts) bool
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
	for victim := range p.victims(at).All() {
		next := at
		next.alive &^= one(victim)
		if losses := slices.Concat([]host{victim}, p.settle(next)); worst == nil || len(losses) < len(worst) {
			worst = losses
		}
	}
	p.afterLoss[at] = worst
	return worst
}

// victims leaves out all but the first and the last of the voters that differ
// only in rank, or the search would double with each site.
func (p *playout) victims(at situation) hosts {
	sites := at.alive & p.Sites
	alike := sites & at.voters.Sites &^ (p.Holed | at.suspects)
	for h := range sites.All() {
		if alike &= p.usable(h); at.alive&^p.usable(h) != 0 || p.served[h] < 2*p.entries.Len() {
			alike &^= one(h)
		}
	}
	return sites &^ where(alike, func(h host) bool { return alike&(one(h)-1) != 0 && alike>>h != 1 })
}

// settle elects a leader, and has it make its arrangement.
func (p *playout) settle(at situation) []host {
	worst, known := p.afterSettling[at]
	if known || len(p.afterSettling) > mostSituations {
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
	p.afterSettling[at] = worst
	return worst
}

// outcomes lists the arrangements of the voters that could be elected, and would then keep the lead.
func (p *playout) outcomes(at situation) []arrangement {
	if p.sureToElect(at.seated()|at.outgoing.Panel&at.alive&^p.Sites, at.elects) == 0 {
		return nil
	}
	var all []arrangement
	for h := range (at.alive & at.voters.Sites & p.quick).All() {
		if at.elects(p.joined[h] & at.alive & p.quick) {
			a := p.arrange(h, at.voters, at.seated())
			a.reach = p.reach(h, at.alive|^p.Fit)
			all = append(all, a)
		}
	}
	return slices.DeleteFunc(slices.Clone(all), func(a arrangement) bool {
		return slices.ContainsFunc(all, func(rival arrangement) bool {
			return p.usable(a.leader).Has(rival.leader) && p.Contenders.Has(rival.leader) && p.compare(rival, a) > 0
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
		return situation{voters: voting.Seat(seated&p.Sites, seated&^p.Sites), alive: at.alive}
	}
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
