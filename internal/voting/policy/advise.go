// Package policy chooses an arrangement: which site leads, which sites vote, and which
// witnesses are on the panel. It is one pure function of a survey of links, disks and demand.
//
// An arrangement is scored by the demand that it serves, then by the further losses that it
// survives, and then by latency. The same function, played through every order of losses,
// says how many more sites can be lost.
//
// Nothing here is needed for safety: see voting.Policy.
package policy

import (
	"cmp"
	"fmt"
	"holdout/internal/voting/quorum"
	"slices"
	"time"

	"holdout/internal/voting"
)

// An arrangement is the best that one leader could make.
type arrangement struct {
	leader host
	seated hosts // the voting sites and the outside witnesses

	viable bool   // the present voting set could elect it, and keep it
	served int    // see graph.served
	fatal  losses // those that would stop writes
	reach  int    // see graph.reach
	whole  bool
	wait   time.Duration // of a write, as a mean over the entry points
}

// losses is the single failures that an arrangement would not survive.
type losses struct {
	hosts   hosts // each by itself
	regions int   // of two places or more
	named   hosts // those hosts, and the places of those regions
}

// worthMoving is the least gain in a write's wait that pays for a handover.
// A smaller one is within the error of the round trips, and would move the lead to and fro.
const worthMoving = 3 * time.Millisecond

// worthHaste is the gain from which the lead leaves a slow disk without waiting for calm. It is what a slow part may cost a write.
// At the peak, the gateways' windows also shrink meanwhile, so each second of waiting leaves a backlog.
// A smaller gain from the network is one for speed, and such moves are rationed.
const worthHaste = 50 * time.Millisecond

// Advise is the cluster's voting.Policy.
func Advise(s *voting.Survey) voting.Advice { return advise(s, 0) }

func advise(s *voting.Survey, witnessOnly hosts) voting.Advice {
	g := newGraph(s, 1)
	g.witnessOnly = witnessOnly
	var advice voting.Advice
	var present arrangement
	if s.Leader != 0 {
		present = g.arrange(s.Leader, s.Voters, s.Eligible&s.Fit)
		advice.Without, advice.Spare = g.whyLeftOut(present), g.spare(present.seated&(s.Voters.Sites|s.Voters.Panel))
	}
	// A host that fails the leader over a bad link may do well under another.
	hopeful := s.Eligible & (s.Fit | ^g.feeds[s.Leader])
	var options []arrangement
	for h := range (s.Contenders & hopeful &^ one(s.Leader)).All() {
		if _, reported := s.Reach[h]; reported {
			options = append(options, g.arrange(h, s.Voters, hopeful))
		}
	}
	slices.SortStableFunc(options, func(a, b arrangement) int {
		return cmp.Or(g.compare(b, a), prefer(g.Starved.Has(a.leader), g.Starved.Has(b.leader)), prefer(g.Slow[a.leader] != 0, g.Slow[b.leader] != 0),
			g.lost(a.leader)-g.lost(b.leader), cmp.Compare(a.wait, b.wait))
	})
	for _, a := range options {
		advice.Ranking = append(advice.Ranking, a.leader)
		if s.Leader == 0 {
			continue
		}
		if g.compareLinks(a, present) < 0 {
			advice.Worse |= one(a.leader)
		}
		if rival := g.challenge(a, present); rival.Reason != "" {
			advice.Rivals = append(advice.Rivals, rival)
		}
	}
	return advice
}

// compare is positive if a is the better, leaving latency aside.
func (g *graph) compare(a, b arrangement) int {
	return cmp.Or(g.compareLinks(a, b), prefer(a.whole, b.whole))
}

// compareLinks leaves the copies aside too. The stores behind a thin link fall behind, at whichever end the fault is.
func (g *graph) compareLinks(a, b arrangement) int {
	return cmp.Or(prefer(a.viable, b.viable), a.served-b.served, g.safer(a.fatal, b.fatal), a.reach-b.reach)
}

// safer is positive if a has fewer sites than b; or as many, and fewer regions; or as many of those too, and fewer witnesses.
func (g *graph) safer(a, b losses) int {
	return cmp.Or((b.hosts&g.Sites).Len()-(a.hosts&g.Sites).Len(), b.regions-a.regions, b.hosts.Len()-a.hosts.Len())
}

func prefer(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// challenge gives the reason why a is clearly better than the present arrangement, if it is.
func (g *graph) challenge(a, present arrangement) voting.Rival {
	r, name := voting.Rival{Host: a.leader, Urgent: true}, g.name(a.leader)
	oneEntry := present.served > 0 && a.served-present.served <= 2 // more than that, no one thief can feign
	r.Outside = present.viable && oneEntry && a.whole == present.whole && g.reach(a.leader, g.Sites) <= g.reach(present.leader, g.Sites)
	switch gain := present.wait - a.wait; {
	case !a.viable || g.compare(a, present) < 0:
	case !g.quick.Has(present.leader):
		r.Reason, r.Outside = g.WhySlow(present.leader), false
	case !present.viable:
		r.Reason = "its links to a quorum are too slow or lossy"
	case a.served > present.served:
		r.Reason = name + " can serve more of the entry points' requests"
	case g.safer(a.fatal, present.fatal) > 0:
		r.Reason = fmt.Sprintf("losing %s would stop writes, and %s can do better", g.Named(present.fatal.named), name)
	case g.relieves(a.leader, present.leader): // before the next, since a starved leader's links look poor, and that move can wait
		r.Reason, r.Outside = fmt.Sprintf("its log or a store is kept from running for %d%% of the time", g.Reach[present.leader].Starvation), false
	case g.outruns(a.leader):
		r.Reason, r.Outside = fmt.Sprintf("writes queue for its cores, of which its host takes %d%%", g.Stolen), false
	case a.reach > present.reach:
		r.Reason = fmt.Sprintf("its links to %s are cut, slow or thin, and those of %s are sound", g.Named(g.feeds[a.leader]&^g.feeds[present.leader]|g.ample[a.leader]&^g.ample[present.leader]), name)
		// Haste must be able to save a seat. A voter that has died, as after any failover, loses its seat under every leader.
		atRisk := (g.Voters.Sites | g.Voters.Panel) &^ present.seated
		r.Urgent = atRisk&g.usable(a.leader) != 0
	case a.whole != present.whole:
		r.Reason = "it has " + g.WhyHoled
	case g.Starved.Has(a.leader) || g.Starved.Has(present.leader) || g.shorterOfCores(a.leader, present.leader) || g.Slow[a.leader] != 0:
	case !g.Cold.Has(a.leader) && gain >= max(worthMoving, present.wait/20, g.Noise):
		r.Reason, r.Urgent, r.ForSpeed = fmt.Sprintf("writes wait %d ms less at %s", gain.Milliseconds(), name), false, gain < worthHaste
		if g.Slow[present.leader] != 0 {
			r.Reason, r.Urgent, r.ForSpeed = g.WhySlow(present.leader), gain >= worthHaste, false
		}
	}
	return r
}

// relieves reports that the leader is starved, and that a site should take over for that reason.
// One that is far better shows that the fault is the leader's. The successor need only be clearly better.
func (g *graph) relieves(site, leader host) bool {
	if !g.Starved.Has(leader) || g.Starved.Has(site) {
		return false
	}
	farBetter := where(g.Contenders&g.Fit, func(h host) bool { return g.runsTwiceAsMuch(h, leader) })
	return farBetter.Has(site) || farBetter != 0 && g.shorterOfCores(leader, site)
}

// outruns reports that writes queue for the leader's cores, and that a site has a tenth more time to run.
// Such moves are 10 s apart at least, so each gains a second of work, which is more than its pause costs.
func (g *graph) outruns(site host) bool {
	return !g.Cold.Has(site) && g.Slow[site] == 0 && 10*(100-int(g.Reach[site].Starvation)) >= 11*(100-int(g.Stolen))
}

// lost is the tenths of its time that a site loses. While cores cap the rate, that counts for more than its place.
func (g *graph) lost(site host) int {
	if g.Stolen == 0 {
		return 0
	}
	return int(g.Reach[site].Starvation) / 10
}

// shorterOfCores reports that a site is short of cores, and loses over twice as much time as another.
func (g *graph) shorterOfCores(site, than host) bool {
	lost := g.Reach[site].Starvation
	return lost >= voting.ShortOfCores && lost/2 > g.Reach[than].Starvation
}

// runsTwiceAsMuch compares the time that is left to each, since that is what carries the load.
// The times that they lose would look alike as soon as every host took a little.
func (g *graph) runsTwiceAsMuch(site, as host) bool {
	runs := func(h host) int { return 100 - int(g.Reach[h].Starvation) }
	_, reported := g.Reach[site]
	return reported && runs(site) >= 2*runs(as)
}

// whyLeftOut advises no change if the leader has no quorum to count on: the fault may be anywhere.
func (g *graph) whyLeftOut(a arrangement) map[host]string {
	without := map[host]string{}
	for h := range (g.Eligible &^ a.seated).All() {
		switch {
		case !a.viable && (g.Voters.Sites|g.Voters.Panel).Has(h) || !g.Fit.Has(h):
		case !g.usable(a.leader).Has(h):
			without[h] = g.flaw(a.leader, h)
		case g.crowds(a.leader, a.seated, h):
			without[h] = "with its seat, one region would have most of the panel, and the loss of that region would stop writes"
		default:
			without[h] = fmt.Sprintf("its links are not all sound, so that with it the loss of %s would stop writes", g.Named(g.fatalLosses(g.voting(a.leader, a.seated|one(h))).named))
		}
	}
	return without
}

// spare is the sites with a hole that can go without making any loss fatal. Most of a copy may still be a vote that counts.
func (g *graph) spare(seated hosts) hosts {
	return where(seated&g.Holed, func(h host) bool { return g.safer(g.fatalLosses(seated&^one(h)), g.fatalLosses(seated)) >= 0 })
}

// mostDoubtful bounds the search for seats, which doubles with each host that has a bad link.
const mostDoubtful = 8

// arrange finds the seats with the fewest fatal losses, and then the most copies, among those that
// serve all the demand that can reach the leader. So no voter's link may be too thin for the log.
func (g *graph) arrange(leader host, now quorum.Half, eligible hosts) arrangement {
	all := eligible&g.usable(leader) | one(leader)
	a := arrangement{
		leader: leader, seated: all, fatal: g.fatalLosses(g.voting(leader, all)),
		viable: g.quick.Has(leader) && now.Elects(g.joined[leader]&g.quick, 0),
		served: g.served[leader], reach: g.reach(leader, ^hosts(0)), whole: !g.Holed.Has(leader),
	}
	if a.fatal.named != 0 {
		doubtful, had := g.doubtful(leader, all), now.Sites|now.Panel
		optional := doubtful
		if a.fatal.regions > 0 {
			optional |= atMost(mostDoubtful-doubtful.Len(), g.crowding(leader, all)&^doubtful)
		}
		for out := optional; out != 0; out = (out - 1) & optional {
			seated := all &^ out
			if out&^doubtful != 0 && (seated&^g.Sites).Len() < g.fewestWitnesses(leader, seated) {
				continue
			}
			if whole := g.Sites &^ g.Holed; seated&whole == 0 && all&whole != 0 {
				continue
			}
			more := func(group hosts) int { return (seated & group).Len() - (a.seated & group).Len() }
			if fatal := g.fatalLosses(g.voting(leader, seated)); cmp.Or(g.safer(fatal, a.fatal), more(g.Sites&^g.Holed), more(g.Sites), more(all), more(had), prefer(seated < a.seated, false)) > 0 {
				a.seated, a.fatal = seated, fatal
			}
		}
	}
	a.wait = g.wait(leader, g.voting(leader, a.seated)&g.Sites)
	return a
}

// doubtful is those of the hosts that are at either end of a bad link among them, or that no client can reach.
func (g *graph) doubtful(leader host, all hosts) (doubtful hosts) {
	for site := range (all & g.Sites).All() {
		if bad := all &^ g.usable(site); bad != 0 || g.stranded(site) {
			doubtful |= bad | one(site)
		}
	}
	return atMost(mostDoubtful, doubtful&^one(leader))
}

// atMost keeps the n lowest-ranked hosts of a set.
func atMost(n int, set hosts) hosts {
	for set.Len() > n {
		set &= set - 1
	}
	return set
}

// fatalLosses is the seated hosts, and the regions, without any one of which no leader could serve.
func (g *graph) fatalLosses(seated hosts) losses {
	seats := g.seat(seated)
	fatal, known := g.fatal[seats]
	if known {
		return fatal
	}
	sureWithout := func(lost hosts) hosts {
		return g.sureToElect(seated&^lost, func(yes hosts) bool { return seats.Elects(yes, 0) })
	}
	fatal.hosts = where(seats.Sites|seats.Panel, func(victim host) bool {
		sure := sureWithout(one(victim))
		return where(sure, g.stranded) == sure
	})
	fatal.named = fatal.hosts
	for _, region := range g.Regions {
		if where(sureWithout(region), func(site host) bool { return g.entries == 0 || g.serves[site]&^region != 0 }) == 0 {
			fatal.regions, fatal.named = fatal.regions+1, fatal.named|region
		}
	}
	g.fatal[seats] = fatal
	return fatal
}

// sureToElect is a group of the living voters of which the one with the longest log can win, and commit.
//
// That some site reaches a quorum is not enough: one that does not may have a longer log, and refuse its vote.
// So each site that cannot win is struck off, with its vote, until all that remain can.
func (g *graph) sureToElect(alive hosts, elects func(yes hosts) bool) hosts {
	for alive &= g.quick; ; {
		hopeless := where(alive&g.Sites, func(site host) bool { return !elects(g.usable(site) & alive) })
		if hopeless == 0 {
			return alive & g.Sites
		}
		alive &^= hopeless
	}
}

// wait is the floor under a write: the mean round trip to the entry points, and one to the nearest majority of voters.
// A slow disk adds its sync. The leader's own runs beside that second trip.
func (g *graph) wait(leader host, voters hosts) (wait time.Duration) {
	entries := g.Reach[leader].Hears &^ (g.Sites | g.witnessOnly)
	for h := range entries.All() {
		wait += g.link(leader, h).RoundTrip / time.Duration(entries.Len())
	}
	trips := make([]time.Duration, 0, voters.Len())
	for h := range voters.All() {
		trips = append(trips, g.link(leader, h).RoundTrip+g.Slow[h])
	}
	slices.Sort(trips)
	return wait + max(trips[len(trips)/2], g.Slow[leader])
}
