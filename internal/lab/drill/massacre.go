package drill

import (
	"slices"
	"strings"
	"time"

	"holdout/internal/lab/topology"
	"holdout/internal/operator/admin"
)

func massacre() Drill {
	return Drill{"massacre", "too much is lost at once, so writes are refused until enough returns", []Variant{
		{Name: "five-to-two", About: "three sites and the witnesses die; the leader lives", Schedule: majorityDies(5, false)},
		{Name: "with-leader", About: "three sites and the witnesses die, the leader too", Schedule: majorityDies(5, true), Tested: true},
		{Name: "three-to-one", About: "two of three sites and the witnesses die", Schedule: majorityDies(3, false)},
		{Name: "four-to-two", About: "half the sites and the witnesses die, and only the witnesses return", Schedule: halfDies(4)},
		{Name: "two-to-one", About: "the leader of two and the witnesses die, and only the witnesses return", Schedule: halfDies(2)},
		{Name: "false-majority", About: "the last two voters die, and the three dropped earlier return", Schedule: falseMajority, Tested: true},
	}}
}

// majorityDies spares the gateways, so that there is somebody to refuse.
func majorityDies(sites int, leaderToo bool) func(*Stage) {
	return func(s *Stage) {
		s.ShrinkTo(sites)
		leader, dead := s.RolesAt(sites)
		if leaderToo {
			dead = slices.Insert(dead, 0, leader)
		}
		dead = dead[:sites/2+1]
		witnesses := each("%s/witness", topology.Entries()...)
		s.DoEach("kill", slices.Concat(dead, witnesses)...)
		refuses(s, "a majority is dead", s.Now(), dead)
		restores(s, dead...)
		s.DoEach("start", witnesses...)
		s.AwaitVoters(sites)
	}
}

// halfDies leaves a tie with nobody to break it.
func halfDies(sites int) func(*Stage) {
	return func(s *Stage) {
		s.ShrinkTo(sites)
		leader, followers := s.RolesAt(sites)
		witnesses := each("%s/witness", topology.Entries()...)
		s.DoEach("kill", slices.Concat([]string{leader}, followers[:sites/2-1], witnesses)...)
		refuses(s, "half the sites and the witnesses are dead", s.Now(), topology.Entries())
		restores(s, witnesses...)
	}
}

// falseMajority brings back three of the five sites, each believing that it votes,
// and with every witness to ask. They lack what the last two acknowledged.
func falseMajority(s *Stage) {
	dropped := s.ShrinkTo(2)
	leader, followers := s.RolesAt(2)
	voters := append(followers, leader)
	s.DoEach("kill", voters...)
	from := s.Now()
	s.DoEach("start", dropped...)
	refuses(s, "only dropped sites are up", from, voters)
	restores(s, voters...)
	if !s.Short {
		s.AwaitVoters(5)
	}
}

// refuses lasts beyond the commands' deadline in the long form, so that clients
// get errors and retry. The status must name somebody whose return would help.
func refuses(s *Stage, what string, from time.Duration, missing []string) {
	s.Wait(s.Pick(25*time.Second, 4*time.Second))
	status := s.Await("the status to show the refusal", func(status admin.Status) bool { return !status.Writable })
	s.MustRefuse(what, s.Since(from))
	s.Mark("status: " + status.Reason)
	s.Expect(slices.ContainsFunc(missing, func(place string) bool { return strings.Contains(status.Reason, place) }),
		"%s, but the status names none of %v: %s", what, missing, status.Reason)
}

func restores(s *Stage, targets ...string) {
	what := "start " + strings.Join(targets, " ")
	s.DoEach("start", targets...)
	from := s.Now()
	s.AwaitService()
	s.Wait(s.Pick(failureGap, time.Second))
	s.MustServe(what, s.Since(from))
	s.AimFullRate(what, s.Since(from))
}
