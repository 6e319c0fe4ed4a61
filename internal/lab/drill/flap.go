package drill

import (
	"fmt"
	"time"
)

const flapPeriod = 3 * time.Second

// A flapper starts links flapping, and returns a follower that has no part in
// it, if there are three sites or more.
type flapper func(s *Stage) (bystander string)

func flap() Drill {
	d := Drill{Name: "flap", About: "links cut and restored every 3 s, for two minutes"}
	for _, sites := range []int{5, 3, 2} {
		add := func(name, about string, start flapper, withLoss bool) {
			d.Variants = append(d.Variants, Variant{
				Name: fmt.Sprintf("%s-of-%d", name, sites), About: fmt.Sprintf("%s, at %d sites", about, sites),
				Schedule: flapping(sites, start, withLoss), Tested: name == "leader-and-loss" && sites == 5,
			})
		}
		add("link", "the link from the leader to a follower", flapLink, false)
		add("follower", "all of a follower's links", flapFollower, false)
		add("leader", "all of the leader's links", flapLeader, false)
		if sites > 2 {
			add("link-and-loss", "the link from the leader to a follower, and another site is killed", flapLink, true)
			add("follower-and-loss", "all of a follower's links, and another site is killed", flapFollower, true)
			add("leader-and-loss", "all of the leader's links, and another site is killed", flapLeader, true)
		}
	}
	d.Variants = append(d.Variants, Variant{
		Name: "link-and-loss-of-2", About: "the link between the last two sites, and the one voted out is killed", Schedule: flapThenLoseTheOther,
	})
	return d
}

func flapLink(s *Stage) string {
	leader, followers := s.Roles()
	s.Do("flap %s %s %v", leader, followers[0], flapPeriod)
	return followers[len(followers)-1]
}

func flapFollower(s *Stage) string {
	_, followers := s.Roles()
	flapAllLinks(s, followers[0])
	return followers[len(followers)-1]
}

func flapLeader(s *Stage) string {
	leader, followers := s.Roles()
	flapAllLinks(s, leader)
	return followers[0]
}

func flapAllLinks(s *Stage, site string) {
	others := without(s.Demo.Cluster().Places(), site)
	s.DoAs("flap all links of "+site, between("flap %s %s "+flapPeriod.String(), []string{site}, others)...)
}

func flapping(sites int, start flapper, withLoss bool) func(*Stage) {
	return func(s *Stage) {
		s.ShrinkTo(sites)
		from, half := s.Now(), s.Pick(time.Minute, 3*flapPeriod)
		bystander := start(s)
		s.Wait(half)
		ofVoters, ofLeader := 2, 1
		if withLoss {
			if leader, _ := s.Roles(); leader == bystander {
				ofLeader++
			}
			ofVoters++
			s.Do("kill %s", bystander)
		}
		s.Wait(half)
		endFlap(s, from, ofVoters, ofLeader)
		if withLoss {
			s.Do("start %s", bystander)
		}
		s.AwaitVoters(sites)
	}
}

// flapThenLoseTheOther spares the last voter, whose loss nothing can make good.
func flapThenLoseTheOther(s *Stage) {
	s.ShrinkTo(2)
	from, half, both := s.Now(), s.Pick(time.Minute, 3*flapPeriod), s.AwaitWritable().Voters
	flapLink(s)
	s.Wait(half)
	leader, _ := s.Roles()
	s.DoEach("kill", without(both, leader)...)
	s.Wait(half)
	endFlap(s, from, 3, 1)
}

func endFlap(s *Stage, from time.Duration, ofVoters, ofLeader int) {
	span := s.Since(from)
	s.MustServe("the flap", span)
	s.AimChanges("the flap", span, ofVoters, ofLeader)
	s.AimPrompt("the flap", span, 0.95)
	s.Do("heal")
}
