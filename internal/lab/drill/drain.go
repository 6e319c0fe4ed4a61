package drill

import (
	"fmt"
	"time"

	"holdout/internal/lab/topology"
	"holdout/internal/operator/maintenance"
)

// plannedWait is the longest that planned work may cost a client.
const plannedWait = 500 * time.Millisecond

// drainAll drains a follower and lets it back at each size, and then drains the leader and kills it.
func drainAll(s *Stage) {
	from := s.Now()
	for sites := len(topology.Sites()); sites > 1; sites-- {
		_, followers := s.Roles()
		s.drain(followers[0], fmt.Sprint("a follower of ", sites))
		s.must(maintenance.Undrain(s.ctx, s.Demo.Operator(), followers[0]))
		leader := s.AwaitVoters(sites).Leader
		s.drain(leader, fmt.Sprint("the leader of ", sites))
		s.planned("kill "+leader+", drained", func() { s.Do("kill %s", leader) })
	}
	s.expectNoHarm(s.Since(from), 2)
}

func (s *Stage) drain(site, role string) {
	s.planned("drain "+site+", "+role, func() {
		s.Mark("drain " + site)
		s.must(maintenance.Drain(s.ctx, s.Demo.Operator(), site))
	})
}

func handOverAll(s *Stage) {
	from := s.Now()
	for sites := len(topology.Sites()); sites > 1; sites-- {
		leader, followers := s.Roles()
		for _, site := range append(followers, leader) {
			s.planned(fmt.Sprintf("handover to %s, of %d", site, sites), func() {
				s.Mark("handover " + site)
				_, err := maintenance.HandOver(s.ctx, s.Demo.Operator(), site)
				s.must(err)
			})
			s.Expect(s.Status().Leader == site, "%s did not keep the lead", site)
		}
		s.must(maintenance.Drain(s.ctx, s.Demo.Operator(), followers[0]))
	}
	s.expectNoHarm(s.Since(from), 2)
}

// planned does one step, which no client should notice, and lets the cluster come to rest.
func (s *Stage) planned(what string, do func()) {
	from := s.Now()
	do()
	s.Wait(s.Pick(7*time.Second, 2*time.Second))
	s.MustServe(what, s.Since(from))
	s.AimWait(what, s.Since(from), plannedWait)
}
