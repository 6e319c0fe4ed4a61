package drill

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"holdout/internal/lab/oracle"
	"holdout/internal/lab/topology"
)

func split() Drill {
	return Drill{"split", "the network parts, and at most one side writes", []Variant{
		{Name: "two-two", About: "2|2, with the witnesses divided every way", Schedule: halves(4), Tested: true},
		{Name: "one-one", About: "1|1, with the witnesses divided every way", Schedule: halves(2)},
		{Name: "one-way", About: "the leader, then a follower, cannot be heard or cannot hear", Schedule: oneWay},
		{Name: "unreachable-leader", About: "the leader is cut off from the entry points only", Schedule: unreachableLeader},
		{Name: "entry-lost", About: "at the last site, an entry point is killed, cut off and frozen", Schedule: entryLost},
	}}
}

// halves leaves the leader's half one witness, then two, none and all three.
// The half with most of them must go on, for the clients that it can reach.
func halves(sites int) func(*Stage) {
	return func(s *Stage) {
		s.ShrinkTo(sites)
		shares := []int{1, 2, 0, 3}
		if s.Short {
			shares = shares[:1]
		}
		for _, share := range shares {
			leader, followers := s.RolesAt(sites)
			entries := topology.Entries()
			s.Random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
			near, far := entries[:share], entries[share:]
			winners := far
			if len(near) > len(far) {
				winners = near
			}
			side := slices.Concat([]string{leader}, followers[:sites/2-1], near)
			what, from := "cut off "+strings.Join(side, " "), s.Now()
			others := s.Divide(side...)
			inForce := s.Now()
			endure(s, what, from, 2*time.Second, winners...)
			s.OneSideWrites(what, s.Since(inForce), side, others)
			reunite(s, sites)
		}
	}
}

// endure leaves a fault in force for a while, during which some entry points must be served.
func endure(s *Stage, what string, from, aim time.Duration, entries ...string) {
	s.Wait(s.Pick(failureGap, 4*time.Second))
	s.AwaitService(entries...)
	s.MustServe(what, s.Since(from), entries...)
	s.AimWait(what, s.Since(from), aim, entries...)
}

func reunite(s *Stage, sites int) {
	from := s.Now()
	s.Do("heal")
	s.AwaitService()
	s.AwaitVoters(sites)
	s.Wait(s.Pick(failureGap, time.Second))
	s.MustServe("heal", s.Since(from))
}

func oneWay(s *Stage) {
	for _, choose := range []victim{theLeader, aFollower} {
		for _, way := range []struct{ effect, fault string }{
			{"cannot be heard", "cut %s %s --one-way"},
			{"cannot hear", "cut %[2]s %[1]s --one-way"},
		} {
			leader, followers := s.Roles()
			site := choose(s, leader, followers)
			what, from, aim := site+" "+way.effect, s.Now(), 250*time.Millisecond
			if site == leader {
				what, aim = fmt.Sprintf("%s, the leader, %s", site, way.effect), 2*time.Second
			}
			s.DoAs(what, between(way.fault, []string{site}, without(s.Demo.Cluster().Places(), site))...)
			endure(s, what, from, aim)
			reunite(s, 5)
		}
	}
}

// unreachableLeader is the split that a quorum does not notice: all sites are well.
func unreachableLeader(s *Stage) {
	for _, entries := range [][]string{topology.Entries(), topology.Entries()[:1]} {
		leader, _ := s.Roles()
		what, from := fmt.Sprintf("cut %s from %s", leader, strings.Join(entries, " ")), s.Now()
		s.DoAs(what, between("cut %s %s", []string{leader}, entries)...)
		endure(s, what, from, oracle.ResumeWithin)
		s.AimChanges(what, s.Since(from), 0, 1)
		reunite(s, 5)
	}
}

// entryLost comes at the last site, because there each write needs the witnesses.
func entryLost(s *Stage) {
	s.ShrinkTo(1)
	var returned string
	for n, entry := range topology.Entries() {
		way, from, others := anyLoss[n], s.Now(), without(topology.Entries(), entry)
		what := way.verb + " " + entry
		s.Do("%s", what)
		s.Wait(s.Pick(failureGap, 4*time.Second))
		s.AwaitService(others...)
		s.MustServe(what, s.Since(from), others...)
		s.AimWait(what, s.Since(from), 250*time.Millisecond, without(others, returned)...)
		if s.Short { // its clients will still be working off the requests that fell due while it was away
			returned = entry
		}
		s.Do("%s %s", way.undo, entry)
		s.AwaitService()
		s.Wait(s.Pick(failureGap, time.Second))
	}
}
