package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Every story stays within the limits of docs/protocol.md: one old disk at a time, and under 500 ms of drift in a lease.
// Where failures come less than 15 s apart, it demands right answers, but progress only once all is mended.

// outage is longer than the deadline, so that clients meet UNAVAILABLE and UNKNOWN.
const outage = 13 * time.Second

// countdown goes from five sites to one, and then offers the four dropped sites as a false majority.
func countdown(s *stage) {
	first := s.leader()
	order := append([]string{first}, s.shuffled(sites, first)...)
	verbs := s.shuffled([]string{"kill", "pause", "isolate", "kill"})
	for i, verb := range verbs {
		s.lose(verb, order[i])
	}
	s.inflict("kill %s", order[4])
	for i, verb := range verbs {
		s.inflict("%s %s", undo[verb], order[i])
	}
	s.expect(noQuorum, "four dropped sites", outage)
	s.startAll(order[4])
	s.await(5)
	s.wait(15, 15)
	s.lose("isolate", s.leader())
	s.inflict("heal")
}

// majorities takes most of the voters at once.
func majorities(s *stage) {
	order := s.shuffled(sites, s.leader())
	s.killAtOnce(order[:3]...)
	s.expect(noQuorum, "5 to 2", 2*outage)
	s.startAll(order[:3]...)
	s.await(5)
	s.wait(15, 15)
	order = s.shuffled(sites)
	s.lose("kill", order[0])
	gates := s.shuffled(entries)
	s.split([]string{order[1], order[2], gates[0]}, []string{order[3], order[4], gates[1], gates[2]})
	s.wait(15, 15)
	s.await(2)
	s.inflict("heal")
	s.await(4)
	s.wait(15, 15)
	s.lose("kill", order[1])
	s.killAtOnce(order[2:4]...)
	s.expect(noQuorum, "3 to 1", outage)
	s.startAll(order[:4]...)
	s.await(5)
	s.killAtOnce(sites...)
	s.startAll(sites...)
}

// disks empties and rolls back a site's folders, and then makes that site the only source of the data.
func disks(s *stage) {
	victim := s.leader()
	for _, target := range []string{victim, victim + "/" + pick(s.Rand, "log", "store-0")} {
		s.inflict("kill %s", target)
		s.snapshot(target, "old")
		s.startAll(target)
		s.await(5)
		s.wait(8, 12)
		s.inflict("kill %s", target)
		s.restore(target, "old")
		s.startAll(target)
		s.wait(5, 5)
		s.await(5)
	}
	s.inflict("kill %s", victim)
	s.empty(victim)
	s.startAll(victim)
	s.wait(5, 5)
	s.await(5)
	s.wait(15, 15)
	others := s.shuffled(sites, victim)
	for _, site := range others {
		s.lose("kill", site)
		s.empty(site)
	}
	s.startAll(others...)
}

// amnesia has the only link between two quorums forget, at three sites, and then at the last one.
func amnesia(s *stage) {
	order := s.shuffled(sites)
	s.lose("kill", order[0])
	s.lose("kill", order[1])
	leader := s.leader()
	rest := s.shuffled(order[2:], leader)
	forgetful, behind := rest[0], rest[1]
	s.inflict("kill %s", forgetful)
	s.snapshot(forgetful, "old")
	s.startAll(forgetful)
	s.wait(5, 5)
	s.await(3)
	s.inflict("isolate %s", behind)
	s.wait(0.5, 0.9)
	s.killAtOnce(leader, forgetful)
	s.restore(forgetful, "old")
	s.inflict("heal")
	s.startAll(forgetful)
	s.expect(noQuorum, "an old disk and a site that is behind", outage)
	s.startAll(leader)
	s.await(3)
	s.wait(15, 15)
	s.lose("kill", leader)
	s.lose("kill", behind)
	s.inflict("kill %s", forgetful)
	s.snapshot(forgetful, "old")
	s.startAll(forgetful)
	s.await(1)
	s.wait(3, 3)
	s.inflict("kill %s", forgetful)
	s.snapshot(forgetful, "true")
	s.restore(forgetful, "old")
	s.startAll(forgetful, behind)
	s.expect(noQuorum, "the last site on an old disk", outage)
	s.inflict("kill %s", forgetful)
	s.restore(forgetful, "true")
	s.startAll(sites...)
}

// witnesses splits the last two sites around a witness that forgets, and then does without witnesses.
func witnesses(s *stage) {
	order, gates := s.shuffled(sites), s.shuffled(entries)
	forgetful := gates[0] + "/witness"
	s.inflict("kill %s", forgetful)
	s.snapshot(forgetful, "old")
	s.startAll(forgetful)
	s.wait(15, 15)
	for _, site := range order[:3] {
		s.lose("kill", site)
	}
	a, b := order[3], order[4]
	s.split([]string{a, gates[0], gates[1]}, []string{b, gates[2]})
	s.wait(5, 8)
	s.inflict("kill %s", forgetful)
	if s.IntN(2) == 0 {
		s.empty(forgetful)
	} else {
		s.restore(forgetful, "old")
	}
	s.split([]string{a, gates[1]}, gates[:1])
	s.inflict("heal %s %s", b, gates[0])
	s.inflict("heal %s %s", gates[2], gates[0])
	s.startAll(forgetful)
	s.wait(12, 12)
	s.inflict("heal")
	s.await(2)
	for _, gate := range gates {
		s.wait(15, 15)
		s.inflict("kill %s/witness", gate)
	}
	s.wait(15, 15)
	if slices.Index(sites, a) > slices.Index(sites, b) {
		a, b = b, a
	}
	s.inflict("kill %s", a)
	s.expect(noQuorum, "the top-ranked of two, with no witness", outage)
	s.startAll(a)
	s.expect(noQuorum, "nobody can speak for its disk", outage)
	now, _ := s.status()
	if remedy := vouchRemedy.FindStringSubmatch(now.Reason + now.Remedy); s.check(vouched, remedy != nil, "status names no command: %s %s", now.Reason, now.Remedy) {
		s.demand(vouched, "%s --yes", remedy[1])
	}
	s.startAll(append(slices.Clone(sites), entries...)...)
}

// clocks strands the leader with one gateway, while its clock loses what the others' gain.
func clocks(s *stage) {
	for range 6 {
		leader, gate := s.await(5).Leader, pick(s.Rand, entries...)
		others := append(s.shuffled(sites, leader), s.shuffled(entries, gate)...)
		s.inflict("clock %s --rate=0.99", leader)
		s.inflict("clock %s --rate=1.01", others[0])
		s.wait(2, 3)
		paused := s.IntN(3) == 0
		if paused {
			s.inflict("pause %s", leader)
		}
		s.split([]string{leader, gate}, others)
		s.inflict("clock %s --step=-450ms", leader)
		s.wait(2, 4)
		if paused {
			s.inflict("resume %s", leader)
		}
		s.wait(1, 9)
		s.inflict("heal")
		s.inflict("clock %s --step=%s", pick(s.Rand, others...), pick(s.Rand, "450ms", "-450ms"))
		s.wait(2, 3)
	}
}

// links spoils a few links at a time, the leader's above all.
func links(s *stage) {
	for end := s.now() + 150*time.Second; s.now() < end; {
		for range 1 + s.IntN(3) {
			s.spoilLink()
		}
		s.wait(3, 13)
		s.inflict("heal")
		s.wait(0, 4)
	}
}

func (s *stage) spoilLink() {
	a := pick(s.Rand, s.leader(), pick(s.Rand, sites...))
	pair := s.shuffled([]string{a, s.shuffled(slices.Concat(sites, entries, entries), a)[0]})
	link := pair[0] + " " + pair[1]
	s.inflict("%s", pick(s.Rand, "cut "+link, "cut "+link+" --one-way", "isolate "+pair[0],
		"flap "+link+" "+pick(s.Rand, "300ms", "1s", "3s"), "throttle "+link+" 0.5", "delay "+link+" 280ms"))
}

// storm kills and pauses processes and places in quick succession, with cuts and emptied stores on top.
func storm(s *stage) {
	s.rage(160*time.Second, pick(s.Rand, sites...)) // always the same site's, so that four copies stay
}

// thin is a storm at the last two sites. Then the last site loses a store, which only its own log can rebuild.
func thin(s *stage) {
	order := s.shuffled(sites)
	for _, site := range order[:3] {
		s.lose("kill", site)
	}
	s.rage(80*time.Second, "", order[:3]...)
	s.await(2)
	s.wait(15, 15)
	s.lose("kill", order[3])
	s.inflict("kill %s/store-0", order[4])
	s.empty(order[4] + "/store-0")
	s.startAll(order[4])
	s.wait(5, 5)
	s.startAll(order[:4]...)
}

// damage garbles one disk at a time, and then takes every copy of half the data away until the small log is full.
// All the while one entry point is cut off, so that what it sent arrives very late.
func damage(s *stage) {
	s.inflict("isolate %s", pick(s.Rand, entries...))
	for _, part := range s.shuffled([]string{"/log", "/store-0", "/log", "/store-1"}) {
		s.wait(10, 10)
		target := s.leader() + part
		s.inflict("kill %s", target)
		s.garble(target)
		s.startAll(target)
		s.wait(5, 5)
		s.await(5)
	}
	for _, site := range s.shuffled(sites) {
		s.inflict("kill %s/store-0", site)
		s.wait(3, 3)
	}
	s.wait(25, 25)
	s.inflict("heal")
	s.startAll(sites...)
}

// rage strikes the leader and a few other places at a time, and mends them, but leaves the spared alone.
func (s *stage) rage(length time.Duration, emptied string, spared ...string) {
	for end := s.now() + length; s.now() < end; s.wait(0, 4) {
		var mend []string
		for _, place := range s.shuffled(slices.Concat(sites, entries), append(slices.Clone(spared), s.leader())...)[:s.IntN(3)] {
			mend = append(mend, s.strike(place, emptied))
		}
		if s.IntN(3) == 0 {
			s.spoilLink()
		}
		if leader := s.leader(); !slices.Contains(spared, leader) {
			mend = append(mend, s.strike(leader, emptied))
		}
		mend = append(mend, "heal")
		s.wait(0, pick(s.Rand, 2.0, 4, 13))
		for _, words := range s.shuffled(mend) {
			s.inflict("%s", words)
		}
	}
}

// jolt strikes a place, and soon mends it.
func (s *stage) jolt(place string) {
	mend := s.strike(place, "")
	s.wait(0, 2)
	s.inflict("%s", mend)
}

// strike stops all or part of a place, and returns the fault that undoes it.
func (s *stage) strike(place, mayEmpty string) string {
	part := strings.TrimPrefix(pick(s.Rand, append([]string{place}, s.processes(place, "")...)...), place)
	verb := pick(s.Rand, "kill", "pause")
	s.inflict("%s %s%s", verb, place, part)
	if verb == "kill" && place == mayEmpty && part == "/store-1" {
		s.empty(place + part)
	}
	s.wait(0, 1.5)
	return fmt.Sprintf("%s %s%s", undo[verb], place, part)
}
