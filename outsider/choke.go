package main

import (
	"fmt"
	"slices"
	"time"
)

// choke makes the leader's links too thin for the load, with so many voters: all of them, or those to one kind of place,
// at once or one after another. The site is then killed, so that a leader which had shrunk onto itself takes the cluster with it.
func choke(voters int) func(*stage) {
	return func(s *stage) {
		dead := s.shuffled(sites)[voters:]
		for i, site := range dead {
			s.inflict("kill %s", site)
			s.await(4 - i)
			s.wait(3, 3)
		}
		everywhere := slices.Concat(sites, entries)
		rates := s.shuffled([]string{"0.2", "0.5", "2", "8"})
		for round, peers := range [][]string{everywhere, pick(s.Rand, sites, entries), everywhere, everywhere} {
			s.wait(15, 15)
			leader := s.await(voters).Leader
			peers = s.shuffled(peers, leader)
			for i := 1; round == 2 && i < len(peers); i++ {
				s.inflict("throttle %s %s %s", leader, peers[i], rates[round])
				s.wait(0, 0.6)
			}
			s.chokeLeader(leader, peers, rates[round], 25*time.Second)
			if now, _ := s.status(); now.CanLose > 0 && s.IntN(2) == 0 {
				s.lose("kill", leader)
			}
			s.inflict("heal")
			s.startAll(leader)
			s.await(voters)
		}
		s.startAll(sites...)
	}
}

func (s *stage) chokeLeader(leader string, peers []string, mbit string, length time.Duration) {
	peers = s.shuffled(peers, leader)
	what := fmt.Sprintf("%s has %s Mbit/s to %v", leader, mbit, peers)
	s.note("%s", what)
	s.atOnce("throttle "+leader+" %s "+mbit, peers)
	s.expect(leaderChoked, what, length)
	now, _ := s.status()
	s.note("%s leads %v, and can lose %d", now.Leader, now.Voters, now.CanLose)
}
