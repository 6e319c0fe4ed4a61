package drill

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"holdout/internal/lab/topology"
	"holdout/internal/operator/admin"
)

const (
	farBehindWrites = 2_000_000
	// trickleMbit carries heartbeats, and next to nothing of the log.
	trickleMbit = 0.5
	// backboneBitsPerWrite is about what a write takes in the log.
	backboneBitsPerWrite = 1000
	// justInside is a lag short of 1.7 s, from which on a voter must be catching up.
	justInside = 1300 * time.Millisecond
)

func laggard() Drill {
	return Drill{"laggard", "a site is throttled and falls behind, and then the others die", []Variant{
		{Name: "two-million", About: "it is 2 million writes behind when the others are killed one by one", Schedule: farBehind, Tested: true},
		{Name: "inside-of-5", About: "it is just inside the lag bound when the leader is killed", Schedule: insideTheBound(5, true)},
		{Name: "inside-of-3", About: "the same at three sites, where the next leader needs it", Schedule: insideTheBound(3, true)},
		{Name: "needed-of-3", About: "the other follower is killed instead, so that writes wait for it", Schedule: insideTheBound(3, false)},
		{Name: "leader", About: "the leader's links to the other sites are throttled", Schedule: throttledLeader},
		{Name: "leader-of-5", About: "so are its links to the entry points", Schedule: chokedLeader(5)},
		{Name: "leader-of-4", About: "the same at four sites, where the panel would let it drop two", Schedule: chokedLeader(4)},
		{Name: "leader-of-3", About: "the same at three sites", Schedule: chokedLeader(3)},
		{Name: "leader-of-2", About: "the same at two sites, where it must not drop the other", Schedule: chokedLeader(2)},
		{Name: "one-by-one-of-2", About: "the link to the other is throttled 2 s before the rest", Schedule: linksThinOneByOne},
		{Name: "narrow-of-2", About: "at two sites, its links carry the clients' requests, but not the log", Schedule: narrowLeader},
		{Name: "overnight", About: "its links are throttled while the load is low, and then the load returns", Schedule: throttledOvernight},
		{Name: "backbone", About: "every link between sites is too thin for the load, so that no leader does better", Schedule: thinBackbone},
		{Name: "leader-to-clients", About: "only its links to the entry points are, so that all looks well from inside", Schedule: leaderFarFromClients},
	}}
}

func throttle(site string, mbit float64) []string {
	return between(fmt.Sprintf("throttle %%s %%s %g", mbit), []string{site}, without(topology.Sites(), site))
}

// trickle is less than half of what the load needs, however light that is.
func (s *Stage) trickle() float64 { return min(trickleMbit, s.options.Load.WriteRate/1000) }

func farBehind(s *Stage) {
	_, followers := s.RolesAt(5)
	slow, from, wanted := followers[0], s.Now(), uint64(farBehindWrites)
	if s.Short {
		wanted = uint64(3 * s.options.Load.WriteRate)
	}
	s.DoAs("throttle "+slow, throttle(slow, s.trickle())...)
	status := s.Await(slow+" alone to be voted out", func(status admin.Status) bool {
		return status.Writable && len(status.Voters) == len(followers) && !slices.Contains(status.Voters, slow)
	})
	s.Mark(fmt.Sprintf("%s is voted out, %d writes behind: %s", slow, status.Sites[slow].LagWrites, whyDropped(status, slow)))
	s.aimTook(slow+" voted out after", s.Since(from), s.Demo.Cluster().Settings.LagBound+2*time.Second)
	for last := s.Now(); status.Sites[slow].LagWrites < wanted; s.Wait(time.Second) {
		before := status.Sites[slow].LagWrites
		if status = s.AwaitWritable(); status.Sites[slow].LagWrites > before {
			last = s.Now()
		} else if s.Now()-last > patience {
			s.Abandon("%s does not fall behind; it lacks %d writes", slow, before)
		}
	}
	s.Mark(fmt.Sprintf("%s is %d writes behind", slow, status.Sites[slow].LagWrites))
	s.MustServe("throttle "+slow, s.Since(from))
	s.AimWait("throttle "+slow, s.Since(from), 250*time.Millisecond)

	for voters := len(followers); voters > 1; voters-- {
		leader, others := s.RolesAt(voters)
		s.Expect(leader != slow && !slices.Contains(others, slow), "%s votes again, though it is far behind", slow)
		site := anySite(s, leader, others)
		lose(s, site, killed, site == leader, len(others))
	}
	last := s.AwaitWritable().Leader
	s.Do("kill %s; heal", last)
	refuses(s, slow+" is alone with the witnesses", s.Now(), []string{last})
	restores(s, last)
	if from = s.Now(); !s.Short {
		s.AwaitVoters(2)
		s.Mark(fmt.Sprintf("%s has caught up, and votes", slow))
		s.MustServe(slow+" catches up", s.Since(from))
	}
}

func whyDropped(status admin.Status, site string) string {
	for _, event := range slices.Backward(status.Events) {
		if _, why, found := strings.Cut(event.Text, "dropped "+site+": "); found {
			return why
		}
	}
	return "for no reason given"
}

func insideTheBound(sites int, killLeader bool) func(*Stage) {
	return func(s *Stage) {
		s.ShrinkTo(sites)
		victim, followers := s.Roles()
		if !killLeader {
			victim = followers[1]
		}
		lag, votes := squeeze(s, followers[0])
		s.Aim(func(*Result) Aim {
			return Aim{followers[0] + " still votes, and lags", "≥ " + seconds(justInside), seconds(lag), votes && lag >= justInside}
		})
		from, what := s.Now(), "kill "+victim
		s.Do("%s", what)
		s.Wait(s.Pick(2*failureGap, 4*time.Second))
		s.AwaitService()
		s.MustServe(what, s.Since(from))
		s.AimFullRate(what, s.Since(from))
	}
}

// squeeze narrows a voter's links until they carry a little less than the log, and
// returns when its lag has grown to just inside the bound, or it has lost its vote.
func squeeze(s *Stage, site string) (lag time.Duration, votes bool) {
	const ampleBitsPerWrite, narrower, every, noticeable = 4000, 0.9, 700 * time.Millisecond, 350 * time.Millisecond
	rate := s.options.Load.WriteRate
	mbit, next := trickleMbit+rate*ampleBitsPerWrite/1e6, s.Now()
	s.Await(site+" to lag", func(status admin.Status) bool {
		lag = time.Duration(float64(status.Sites[site].LagWrites) / rate * float64(time.Second))
		if votes = slices.Contains(status.Voters, site); lag < noticeable && s.Now() >= next {
			mbit, next = mbit*narrower, s.Now()+every
			s.DoAs(fmt.Sprintf("throttle %s to %.2f Mbit/s", site, mbit), throttle(site, mbit)...)
		}
		return !votes || lag >= justInside
	})
	return lag, votes
}

func throttledLeader(s *Stage) {
	leader, _ := s.Roles()
	from, what := s.Now(), "throttle "+leader+", the leader"
	s.DoAs(what, throttle(leader, s.trickle())...)
	s.Wait(s.Pick(time.Minute, 12*time.Second))
	s.MustServe(what, s.Since(from))
	s.AimFullRate(what, s.Since(from))
	s.AimChanges(what, s.Since(from), 1, 1)
}

// chokedLeader throttles the way to the clients too, so that writes come and go in bursts.
func chokedLeader(sites int) func(*Stage) {
	return func(s *Stage) {
		s.ShrinkTo(sites)
		leader, _ := s.Roles()
		from, what := s.Now(), "throttle all links of "+leader+", the leader"
		s.DoAs(what, between("throttle %s %s 0.5", []string{leader}, without(s.Demo.Cluster().Places(), leader))...)
		s.Wait(s.Pick(time.Minute, 12*time.Second))
		s.MustServe(what, s.Since(from))
		s.AimFullRate(what, s.Since(from))
		s.AimChanges(what, s.Since(from), 1, 2) // it alone is dropped, and the lead may then move to a faster site
	}
}

// linksThinOneByOne leaves the leader a while in which either of the two sites may be at fault.
func linksThinOneByOne(s *Stage) {
	s.ShrinkTo(2)
	leader, followers := s.Roles()
	from, what := s.Now(), "throttle the links of "+leader+", the leader, one by one"
	s.Do("throttle %s %s 0.2", leader, followers[0])
	s.Wait(2 * time.Second)
	s.DoAs(what, between("throttle %s %s 0.2", []string{leader}, topology.Entries())...)
	s.Wait(s.Pick(time.Minute, 12*time.Second))
	s.MustServe(what, s.Since(from))
	s.AimFullRate(what, s.Since(from))
	s.Expect(s.AwaitWritable().Leader == followers[0], "%s does not lead, though its links are sound", followers[0])
}

// narrowLeader's clients are served, so writes would go on even if it dropped the other voter.
// But no site could ever catch up with it again, and each new write would have one copy.
func narrowLeader(s *Stage) {
	const bitsPerWrite = 667 // two thirds of what the log takes
	s.ShrinkTo(2)
	leader, followers := s.Roles()
	from, what := s.Now(), "narrow all links of "+leader+", the leader"
	fault := fmt.Sprintf("throttle %%s %%s %g", s.options.Load.WriteRate*bitsPerWrite/1e6)
	s.DoAs(what, between(fault, []string{leader}, without(s.Demo.Cluster().Places(), leader))...)
	s.Wait(s.Pick(time.Minute, 15*time.Second))
	s.MustServe(what, s.Since(from))
	s.Expect(slices.Contains(s.AwaitWritable().Voters, followers[0]), "%s has dropped %s, whose links are sound", leader, followers[0])
}

// throttledOvernight's links carry all that has lately been served, so no link is too thin for the demand.
func throttledOvernight(s *Stage) {
	const night, bitsPerWrite = 0.05, 333
	s.setPace(night)
	s.Wait(s.Pick(failureGap, 8*time.Second))
	leader, _ := s.Roles()
	s.DoAs("throttle "+leader+", the leader", throttle(leader, s.options.Load.WriteRate*bitsPerWrite/1e6)...)
	s.Wait(s.Pick(failureGap, 2*time.Second))
	s.setPace(1)
	morning := s.Wait(s.Pick(time.Minute, failureGap))
	s.MustServe("the load returns", morning)
	status := s.AwaitWritable()
	s.Expect(status.Leader != leader && len(status.Voters) >= 4, "%s leads %v, though only %s has thin links", status.Leader, status.Voters, leader)
}

// thinBackbone is outside the fifth promise, but must not be a round of elections for ever.
func thinBackbone(s *Stage) {
	if s.Short {
		thinBackboneEarly(s)
	}
	s.throttleBackbone(0.333)
	s.AwaitVoters(1)
	s.MustServe("one site is left", s.Wait(s.Pick(time.Minute, 12*time.Second)))
}

// thinBackboneEarly strikes when the load is a second old, and may as well be a flood. So the copies
// may be kept, but every entry point must be served, and the elections must end. It then mends the links.
func thinBackboneEarly(s *Stage) {
	const what, watch = "the links thin under a new load", 12 * time.Second
	from := s.Now()
	s.throttleBackbone(0.333)
	s.Wait(watch)
	term := s.AwaitWritable().Term
	s.Wait(watch)
	s.MustServe(what, s.Since(from))
	s.Expect(s.AwaitWritable().Term == term, "elections go on %v after %s", watch, what)
	s.Do("heal")
	s.AwaitVoters(len(s.Demo.Cluster().Sites))
	s.until("the load to count as demand", func() bool {
		return float64(8*s.leaderStatus().Demand.Log) >= 0.75*s.options.Load.WriteRate*backboneBitsPerWrite
	})
}

// throttleBackbone leaves every link between the voters a multiple of what the log takes.
func (s *Stage) throttleBackbone(times float64) {
	leader, followers := s.Roles()
	sites, fault := append(followers, leader), fmt.Sprintf("throttle %%s %%s %g", times*s.options.Load.WriteRate*backboneBitsPerWrite/1e6)
	var faults []string
	for n := range sites {
		faults = append(faults, between(fault, sites[n:n+1], sites[:n])...)
	}
	s.DoAs("throttle all links between sites", faults...)
}

// leaderFarFromClients leaves links so thin that a write is past its deadline
// by the time that its answer is back.
func leaderFarFromClients(s *Stage) {
	leader, _ := s.Roles()
	from, what := s.Now(), "throttle the links from "+leader+", the leader, to the entry points"
	s.DoAs(what, between("throttle %s %s 0.2", []string{leader}, topology.Entries())...)
	s.Wait(s.Pick(time.Minute, 25*time.Second))
	s.MustServe(what, s.Since(from))
	s.AimFullRate(what, s.Since(from))
}
