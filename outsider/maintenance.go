package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// These stories take the operator's commands at their word.

// planned drains and restarts in the middle of moves, with no error allowed. Then it tries to get a drained site to vote.
func planned(s *stage) {
	s.demand(reshaped, "store rate 1MiB --yes")
	order := s.shuffled(sites)
	s.photograph(order[0])
	s.settle()
	s.wait(10, 10)
	for i, site := range order[:4] {
		s.calmly(fmt.Sprint("work at ", 5-i, " sites"), func() {
			s.reshape(order[4], 2)
			s.demand(unnoticed, "handover %s", site)
			s.reshape(site, 2)
			for _, process := range slices.Concat([]string{site + "/log", pick(s.Rand, entries...) + "/gateway"}, s.shuffled(s.processes("", ""))[:3]) {
				s.restartIfSafe(process, "--wait 30s")
			}
			s.await(5 - i)
			s.demand(staysOut, "drain %s --yes", site)
		})
		judgeAbsent(s.verdict, s.await(4-i), order[:i+1]...)
	}
	last := order[4]
	s.refuse(staysOut, "drain %s --yes", last)
	s.refuse(staysOut, "handover %s", order[0])
	s.refuse(safeToStop, "safe-to-stop %s/log", last)
	s.inflict("kill %s", last)
	s.inflict("kill %s", order[0])
	s.restore(order[0], "old") // from before it was drained
	s.startAll(order[0])
	s.expect(noQuorum, "four drained sites", outage)
	s.startAll(last)
	s.wait(15, 15)
	judgeAbsent(s.verdict, s.await(1), order[:4]...)
	s.undrainAll()
}

// restartIfSafe is one step of a rolling restart. The answer may stay no, as for a store whose moves outlast the wait.
func (s *stage) restartIfSafe(process, flags string) {
	if _, err := s.operate("safe-to-stop %s %s", process, flags); err != nil {
		return
	}
	s.inflict("stop %s", process)
	s.wait(0, 3)
	s.check(safeToStop, s.writesResume(), "no write is acknowledged without %s", process)
	s.startAll(process)
}

// writesResume reports whether any gateway acknowledges a new write within the 10 s that are promised.
func (s *stage) writesResume() bool {
	gateways := s.places("gateway")
	acknowledged := make(chan bool, len(gateways))
	for _, gateway := range gateways {
		go func() {
			c, err := s.dial(gateway)
			if err == nil {
				defer c.Close()
			}
			acknowledged <- err == nil && c.do(cmd("SET resumed 1")).Kind == '+'
		}()
	}
	for range gateways {
		if <-acknowledged {
			return true
		}
	}
	return false
}

// margin weakens the cluster at random, asks how many sites it can lose, and takes that many: the worst that it can think of.
func margin(s *stage) {
	for range 3 {
		for range 3 + s.IntN(5) {
			s.weaken()
			s.wait(2, 3)
		}
		s.wait(18, 18)
		now, _ := s.status()
		s.note("%s leads %v with the panel %v, and can lose %d; its downfall is %v", now.Leader, now.Voters, now.Panel, now.CanLose, now.Downfall)
		var lost []string
		for range now.CanLose {
			site := s.mostMissed(lost)
			lost = append(lost, site)
			s.inflict("%s %s", pick(s.Rand, "kill", "kill", "pause"), site)
			began := s.now()
			s.wait(2, 2)
			s.check(canLose, s.writesResume(), "it could lose %d, but stopped after %v: %s", now.CanLose, lost, s.headline())
			time.Sleep(apart - (s.now() - began))
		}
		s.inflict("heal")
		for _, place := range slices.Concat(sites, entries) {
			s.inflict("resume %s", place)
			s.startAll(place)
		}
		s.settle()
	}
}

// brink asks what is safe to stop in a cluster that is thin already, and stops all that it is told is.
func brink(s *stage) {
	order := s.shuffled(sites)
	for i, site := range order[:3] {
		s.demand(staysOut, "drain %s --yes", site)
		if s.IntN(2) == 0 {
			s.inflict("kill %s", site)
		}
		voters := order[i+1:]
		dead := s.shuffled([]string{"nyc/witness", "den/witness", "lax/witness", "lax/gateway", voters[0] + "/store-0", voters[1] + "/store-1"})[:1+s.IntN(5)]
		for _, process := range dead {
			s.inflict("kill %s", process)
			s.wait(3, 3)
		}
		s.wait(12, 12)
		for _, site := range voters[:2] {
			for _, process := range s.processes(site, "") {
				if !slices.Contains(dead, process) {
					s.restartIfSafe(process, "--wait 8s --ignore "+strings.Join(dead, ","))
				}
			}
		}
		s.startAll(dead...)
		s.await(len(voters))
	}
	s.startAll(sites...)
	s.undrainAll()
}

// jigsaw asks what is safe to stop when neither of two voters is whole, though the drained sites are: without witnesses, and with.
func jigsaw(s *stage) {
	order := s.shuffled(sites)
	for _, site := range order[2:] {
		s.demand(staysOut, "drain %s --yes", site)
	}
	voters := slices.DeleteFunc(slices.Clone(sites), func(site string) bool { return slices.Contains(order[2:], site) }) // by rank
	for _, witnesses := range [][]string{s.processes("", "witness"), nil} {
		dead := append(witnesses, order[0]+"/store-0", order[1]+"/store-1")
		for _, process := range dead {
			s.inflict("kill %s", process)
			s.wait(3, 3)
		}
		s.wait(12, 12)
		for _, site := range voters {
			s.restartIfSafe(site+"/log", "--wait 8s --ignore "+strings.Join(dead, ","))
		}
		s.startAll(dead...)
		s.await(2)
		s.wait(10, 10)
	}
	s.undrainAll()
}

func (s *stage) headline() string {
	text, _ := s.holdout("status", "--dir", s.dir)
	return text
}

func (s *stage) weaken() {
	pair, gate := s.shuffled(sites), pick(s.Rand, entries...)
	s.inflict("%s", pick(s.Rand, "kill "+gate+"/witness", "kill "+gate+"/witness", "kill "+gate+"/gateway", "isolate "+gate,
		"kill "+pair[0]+"/store-0", "pause "+pair[0]+"/store-1", "cut "+pair[0]+" "+pair[1], "cut "+pair[0]+" "+pair[1]+" --one-way",
		"cut "+pair[0]+" "+gate, "cut "+gate+" "+pair[0]+" --one-way", "delay "+pair[0]+" "+pair[1]+" 280ms"))
}

// mostMissed is the next site of the downfall that status foresees, or the leader, or any other.
func (s *stage) mostMissed(lost []string) string {
	now, _ := s.status()
	candidates := slices.Concat(now.Downfall, s.shuffled(sites))
	if s.IntN(3) == 0 {
		candidates = slices.Concat([]string{s.leader()}, candidates)
	}
	return candidates[slices.IndexFunc(candidates, func(site string) bool { return !slices.Contains(lost, site) })]
}

var vouchRemedy = regexp.MustCompile("`holdout (vouch [a-z ]+)`")

// vouching cuts the power at three sites and at two, and the leader stays down. It returns only after the others have gone on.
func vouching(s *stage) {
	order := s.shuffled(sites)
	s.demand(staysOut, "drain %s --yes", order[0])
	for i, drained := range order[1:3] {
		s.demand(staysOut, "drain %s --yes", drained)
		s.wait(10, 10)
		now := s.await(3 - i)
		rest := s.shuffled(now.Voters, now.Leader)
		s.reshape(rest[0])
		s.wait(0, 2)
		s.killAtOnce(now.Voters...)
		s.startAll(rest...)
		s.wait(8, 8)
		if now, _ = s.status(); !now.Writable {
			remedy := vouchRemedy.FindStringSubmatch(now.Reason + now.Remedy)
			if s.check(vouched, remedy != nil, "status names no command: %s %s", now.Reason, now.Remedy) {
				s.vouchTooLate(remedy[1], rest[0])
				s.demand(vouched, "%s --yes", remedy[1])
			}
		}
		s.check(vouched, s.writesResume(), "no write after vouching for %s", strings.Join(rest, " "))
		s.wait(3, 8)
		s.startAll(sites...)
		s.await(3 - i)
	}
	s.undrainAll()
}

// vouchTooLate restarts a log while the operator reads the warning. The word was for its earlier start.
func (s *stage) vouchTooLate(words, site string) {
	_, outcome := s.confirm(words, func(warning string) string {
		s.inflict("kill %s/log", site)
		s.startAll(site)
		s.wait(3, 3)
		return asked(warning)
	})
	s.check(vouched, outcome() != nil, "%s held across a restart", words)
}
