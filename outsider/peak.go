package main

import (
	"os"
	"slices"
	"time"
)

// These stories are short enough to run beside the peak load: see -flood. They run without it too.

// rush has one of each kind of fault and of change, with no time to spare.
func rush(s *stage) {
	leader := s.leader()
	others := s.shuffled(sites, leader)
	s.demand(reshaped, "store add %s --yes --no-wait", leader)
	s.photograph(others[0] + "/log")
	s.wait(2, 3)
	s.inflict("kill %s/store-2", leader)
	s.empty(leader + "/store-2")
	s.startAll(leader)
	s.wait(15, 15)
	s.inflict("kill %s/log", others[0])
	s.restore(others[0]+"/log", "old")
	s.startAll(others[0])
	s.wait(15, 15)
	s.demand(reshaped, "store replace %s/store-0 --yes --no-wait", others[1])
	leader = s.leader()
	s.inflict("clock %s --step=-450ms", leader)
	s.lose("isolate", leader)
	s.inflict("heal")
	s.inflict("flap %s %s 1s", s.leader(), pick(s.Rand, entries...))
	s.wait(8, 8)
	s.inflict("heal")
	s.inflict("stop nyc/gateway")
	s.startAll("nyc")
	s.wait(7, 7)
	s.lose("kill", others[2])
	s.demand(reshaped, "site retire %s --yes --no-wait", others[2])
	s.demand(reshaped, "site add atl --yes --no-wait")
	s.wait(3, 5)
	s.inflict("pause %s", s.leader()+"/log")
	s.wait(4, 4)
	for _, site := range s.places("log") {
		s.inflict("resume %s", site)
	}
}

// ebb goes down to one site by drains and deaths, with a move on the way, and back.
func ebb(s *stage) {
	leader := s.leader()
	order := append([]string{leader}, s.shuffled(sites, leader)...)
	last := order[4]
	s.calmly("a drain and a handover", func() {
		s.demand(staysOut, "drain %s --yes", order[0])
		s.demand(unnoticed, "handover %s", order[1])
	})
	s.demand(reshaped, "store add %s --yes --no-wait", last)
	s.lose("pause", order[1])
	s.lose("isolate", order[2])
	s.lose("kill", order[3])
	s.inflict("kill %s/witness", pick(s.Rand, entries...))
	s.wait(5, 5)
	s.inflict("heal")
	s.inflict("resume %s", order[1])
	s.startAll(slices.Concat(entries, sites)...)
	s.demand(staysOut, "undrain %s", order[0])
}

// surge backs up and scrubs the leader's site while it makes second copies, and then has every site die at once.
func surge(s *stage) {
	leader, folder := s.leader(), s.dir+".backup"
	s.demand(reshaped, "store add %s --yes --no-wait", leader)
	s.demand(reshaped, "store copies %s 2 --yes --no-wait", leader)
	s.demand(backedUp, "backup %s --from %s", folder, leader)
	out, err := s.run(time.Minute, "", "backup", "verify", folder)
	s.check(backedUp, err == nil, "%v: %s", err, out)
	must(os.RemoveAll(folder))
	s.settleSite(leader)
	s.compareCopies()
	s.inflict("kill %s/store-1", leader)
	s.empty(leader + "/store-1")
	s.expect(siteLost, "one of two copies", 11*time.Second)
	s.startAll(leader)
	s.wait(1, 2)
	s.killAtOnce(sites...)
	s.expect(noQuorum, "no site", 3*time.Second)
	s.startAll(sites...)
}

// squall has the faults that are not clean: thin links at five sites and at four, a garbled store, and a deaf leader with a slow clock.
func squall(s *stage) {
	first := s.leader()
	s.chokeLeader(first, slices.Concat(sites, entries), "8", apart)
	s.lose("kill", first)
	s.inflict("heal")
	s.chokeLeader(s.leader(), slices.Concat(sites, entries), pick(s.Rand, "2", "20"), apart)
	s.inflict("heal")
	s.startAll(first)
	store := s.leader() + "/store-1"
	s.inflict("kill %s", store)
	s.garble(store)
	s.startAll(store)
	s.await(5)
	leader := s.leader()
	s.inflict("clock %s --rate=0.99", leader)
	s.note("%s hears no site", leader)
	s.atOnce("cut %s "+leader+" --one-way", s.shuffled(sites, leader))
	s.inflict("clock %s --step=-450ms", leader)
	s.expect(siteLost, "a deaf leader", 12*time.Second)
	s.inflict("heal")
}
