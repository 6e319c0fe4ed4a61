package policy

import (
	"holdout/internal/voting/quorum"
	"maps"

	"holdout/internal/voting"
)

// For gives the policy of a cluster in which some entry points have only a witness.
// No client is there, so the distance to those does not count when a leader is chosen.
func For(witnessOnly quorum.HostSet) voting.Policy {
	return func(s *voting.Survey) voting.Advice { return advise(s, witnessOnly) }
}

// voting leaves out the twins that would stand by under a leader.
func (g *graph) voting(leader host, seated hosts) hosts {
	return g.Regions.Voting(seated&g.Sites, one(leader)) | seated&^g.Sites
}

func (g *graph) seat(seated hosts) quorum.Half {
	return g.Regions.Seat(seated&g.Sites, seated&^g.Sites)
}

// crowding is the witnesses whose seats might give one region most of the panel. The panel decides
// the loss of a region only once two sites or fewer vote. Until then every witness keeps its seat.
func (g *graph) crowding(leader host, all hosts) hosts {
	if (g.voting(leader, all) & g.Sites).Len() > 2 {
		return 0
	}
	return where(all&^g.Sites, func(h host) bool { return g.Regions.Of(h) != one(h) })
}

// fewestWitnesses is how many are kept even if they make a region's loss fatal. They also guard against
// old disks, which matters more: two regions need one witness for that, and the last region needs two.
func (g *graph) fewestWitnesses(leader host, seated hosts) int {
	if seated&g.Sites&^g.Regions.Of(leader) == 0 {
		return 2
	}
	return 1
}

// SurplusWitnesses is the healthy witnesses that the leader keeps off the panel on purpose,
// because with one more seat a region would hold so much of it that its loss would stop writes.
func SurplusWitnesses(s voting.Survey) quorum.HostSet {
	if len(s.Regions) == 0 || s.Leader == 0 {
		return 0
	}
	g, seated := newGraph(&s, 1), s.Voters.Sites|s.Voters.Panel
	return where(g.usable(s.Leader)&^(s.Sites|seated), func(h host) bool { return g.crowds(s.Leader, seated, h) })
}

// crowds reports that a witness is better left out for its region's sake, and not for its links.
func (g *graph) crowds(leader host, seated hosts, witness host) bool {
	with, without := g.fatalLosses(g.voting(leader, seated|one(witness))), g.fatalLosses(g.voting(leader, seated))
	return g.crowding(leader, seated|one(witness)).Has(witness) && with.regions > without.regions
}

// AfterLosing is the survey just after some places have been lost at once, gateways included, and before the leader has acted.
func AfterLosing(s voting.Survey, lost quorum.HostSet) voting.Survey {
	s.Fit &^= lost
	return withoutGateways(s, lost)
}

func withoutGateways(s voting.Survey, entries hosts) voting.Survey {
	s.Reach = maps.Clone(s.Reach)
	for site, reach := range s.Reach {
		reach.Gateways &^= entries
		s.Reach[site] = reach
	}
	return s
}

// Planned is the survey of a cluster in which nothing is wrong, once its leader has arranged the seats.
func Planned(sites, witnesses, witnessOnly quorum.HostSet, regions quorum.Regions) voting.Survey {
	s := withoutGateways(Sound(regions.Voting(sites, 0), witnesses), witnessOnly)
	s.Regions = regions
	g := newGraph(&s, 1)
	for leader := range s.Sites.All() { // with sound links, every leader makes the same arrangement
		s.Leader, s.Voters = leader, g.seat(g.arrange(leader, s.Voters, s.Eligible).seated)
		break
	}
	return s
}

// shape is all that tells one region from another while every link is sound, except for rank.
type shape struct{ sites, voters, witnesses, seated, gateways int }

// isOneSite reports that a region has nothing left to lose but one site, or not even that.
func (p *playout) isOneSite(region hosts, at situation) bool {
	return region&(at.alive&^p.Sites|p.entries) == 0 && (region&at.alive).Len() <= 1
}

// regionVictims lists the regions that are more than one site, and have something left to lose. Like victims,
// it leaves out all but the first and the last of those that differ only in rank.
func (p *playout) regionVictims(at situation) (victims []hosts) {
	sound := where(at.alive&p.Sites, func(h host) bool { return !p.isSound(h, at) || (p.Holed | at.suspects).Has(h) }) == 0
	last := map[shape]int{}
	for _, region := range p.regions {
		alive := region & at.alive
		if p.isOneSite(region, at) {
			continue
		}
		count := func(among hosts) int { return (alive & among).Len() }
		like := shape{count(p.Sites), count(at.voters.Sites), count(^p.Sites), count(at.voters.Panel &^ p.Sites), (region & p.entries).Len()}
		switch i, seen := last[like]; {
		case !sound || at.outgoing.Sites != 0 || alive&at.suspects != 0:
			victims = append(victims, region)
		case !seen:
			victims, last[like] = append(victims, region), -1
		case i < 0:
			victims, last[like] = append(victims, region), len(victims)
		default:
			victims[i] = region
		}
	}
	return victims
}
