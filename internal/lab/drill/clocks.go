package drill

import (
	"fmt"
	"slices"
	"time"

	"holdout/internal/lab/topology"
)

// drift is the most that two clocks may gain or lose on each other within one lease.
const drift = 500 * time.Millisecond

// promise is how long a voter keeps from electing another leader.
const promise = 1200 * time.Millisecond

// A skew moves the clocks of some places, and returns the faults that undo what lasts.
type skew func(s *Stage, by time.Duration, places ...string) (undo []string)

func clocks() Drill {
	return Drill{"clocks", "clocks err by 500 ms, or stop, while a leader that still has clients is deposed", []Variant{
		{Name: "step", About: "clocks jump, at five sites", Schedule: deposeWith(5, step)},
		{Name: "drift", About: "clocks run fast or slow, at five sites", Schedule: deposeWith(5, race)},
		{Name: "step-of-2", About: "clocks jump, at two sites, where witnesses give the lease", Schedule: deposeWith(2, step), Tested: true},
		{Name: "drift-of-2", About: "clocks run fast or slow, at two sites", Schedule: deposeWith(2, race)},
		{Name: "frozen", About: "the leader is paused together with its clock, and wakes among clients of its own", Schedule: freezeLeader(5)},
		{Name: "frozen-of-2", About: "the same at two sites, where witnesses confirm reads", Schedule: freezeLeader(2), Tested: true},
	}}
}

func step(s *Stage, by time.Duration, places ...string) []string {
	s.DoAs(fmt.Sprintf("step %v by %v", places, by), each("clock %s --step="+by.String(), places...)...)
	return nil
}

func race(s *Stage, by time.Duration, places ...string) []string {
	// A fast clock gains the whole drift in the time that it shows a promise to last.
	rate := float64(promise) / float64(promise-by)
	if by < 0 {
		rate = float64(promise+by) / float64(promise)
	}
	s.DoAs(fmt.Sprintf("run %v at %.2f", places, rate), each(fmt.Sprintf("clock %%s --rate=%g", rate), places...)...)
	return each("clock %s --rate=1", places...)
}

// deposeWith cuts the leader off with one entry point, whose clients go on reading
// from it while the others write to its successor. The first two cases are the
// dangerous ones: the leader's lease lasts longer, or the others' promises end sooner.
func deposeWith(sites int, move skew) func(*Stage) {
	return func(s *Stage) {
		s.ShrinkTo(sites)
		cases := []struct {
			ofLeader bool
			by       time.Duration
		}{{true, -drift}, {false, +drift}, {true, +drift}, {false, -drift}}
		if s.Short {
			cases = cases[:1]
		}
		for _, c := range cases {
			leader, followers := s.RolesAt(sites)
			loyal := topology.Entries()[s.Random.IntN(3)]
			served := without(topology.Entries(), loyal)
			what, places := fmt.Sprintf("the leader's clock errs by %v", c.by), []string{leader}
			if !c.ofLeader {
				what, places = fmt.Sprintf("the others' clocks err by %v", c.by), slices.Concat(followers, served)
			}
			from := s.Now()
			others := s.Divide(leader, loyal)
			inForce := s.Now()
			s.Wait(50 * time.Millisecond) // for the last heartbeats to land, so that the error counts against them
			undo := move(s, c.by, places...)
			endure(s, what, from, 2*time.Second+2*drift, served...)
			s.OneSideWrites(what, s.Since(inForce), []string{leader, loyal}, others)
			if undo != nil {
				s.DoAs("clocks run true", undo...)
			}
			reunite(s, sites)
		}
	}
}

// freezeLeader stops time for the leader, as a paused virtual machine may. When it
// wakes its lease seems to hold, and the reads of one entry point are waiting for it.
func freezeLeader(sites int) func(*Stage) {
	return func(s *Stage) {
		s.ShrinkTo(sites)
		leader, _ := s.RolesAt(sites)
		loyal := topology.Entries()[s.Random.IntN(3)]
		from := s.Now()
		s.Do("clock %s --rate=0; pause %[1]s", leader)
		others := s.Divide(leader, loyal)
		inForce := s.Now()
		endure(s, "the leader is frozen", from, 2*time.Second, without(topology.Entries(), loyal)...)
		s.Do("resume %s", leader)
		s.Wait(2 * time.Second)
		s.Expect(!s.Status().Entries[loyal].Writable, "%s calls itself writable through a deposed leader", loyal)
		s.OneSideWrites("the leader is frozen", s.Since(inForce), []string{leader, loyal}, others)
		s.Do("clock %s --rate=1", leader)
		reunite(s, sites)
	}
}
