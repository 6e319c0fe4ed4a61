package main

import (
	"fmt"
	"slices"
	"time"
)

// These stories stop, race and step clocks, which may cost time, and never an answer.

// shrinkTo kills sites until so many vote, and returns those that are left.
func (s *stage) shrinkTo(voters int) []string {
	now, _ := s.status()
	for i, site := range s.shuffled(now.Voters)[voters:] {
		s.inflict("kill %s", site)
		s.await(len(now.Voters) - 1 - i)
		s.wait(3, 3)
	}
	return s.await(voters).Voters
}

// warp runs the clocks of some places at other rates while something happens. Afterwards every place
// jumps to the clock that is furthest ahead. A gateway owes no deadline while its own clock is slow.
func (s *stage) warp(rates map[string]float64, meanwhile func()) {
	began, ahead, most := s.now(), map[string]time.Duration{}, time.Duration(0)
	set := map[string]time.Duration{}
	for place, rate := range rates {
		s.inflict("clock %s --rate=%g", place, rate)
		set[place] = s.now()
	}
	meanwhile()
	for place, rate := range rates {
		s.inflict("clock %s --rate=1", place)
		ahead[place] = time.Duration(float64(s.now()-set[place]) * (rate - 1))
		most = max(most, ahead[place])
	}
	for _, place := range slices.Concat(sites, entries) {
		if step := most - ahead[place]; step > 0 {
			s.inflict("clock %s --step=%s", place, step.Round(time.Millisecond))
		}
		if ahead[place] < 0 {
			s.mark(window{gatewayDown, place, began, s.now()})
		}
	}
}

// standstill is the rate of a clock that has stopped.
const standstill = 1e-6

// frozen strands a leader whose clock has stopped with one entry point, whose clock may have stopped too, at each size.
// The clients there go on asking it, while the others write under its successor.
func frozen(s *stage) {
	for _, voters := range []int{5, 4, 3, 2} {
		s.shrinkTo(voters)
		for _, paused := range []bool{true, false} {
			s.wait(5, 5)
			leader, gate := s.await(voters).Leader, pick(s.Rand, entries...)
			rates := map[string]float64{leader: standstill}
			if s.IntN(2) == 0 {
				rates[gate] = standstill
			}
			s.warp(rates, func() {
				if paused {
					s.inflict("pause %s", leader)
				}
				s.split([]string{leader, gate}, s.shuffled(slices.Concat(sites, entries), leader, gate))
				s.wait(2, 3)
				s.inflict("resume %s", leader)
				s.wait(2, 3)
				s.inflict("heal")
				s.wait(0, 2)
			})
			s.await(voters)
		}
	}
	s.startAll(sites...)
}

// wild has clocks at any rate on several places at once, with cuts and pauses, while one voter goes back to an old disk.
// The next disk goes back only when that one has caught up.
func wild(voters int) func(*stage) {
	return func(s *stage) {
		alive := s.shrinkTo(voters)
		for range 4 {
			forgetful := pick(s.Rand, alive...)
			s.photograph(forgetful)
			s.wait(6, 6)
			leader, rates := s.await(voters).Leader, map[string]float64{}
			for _, place := range append(s.shuffled(slices.Concat(alive, entries))[:2], leader) {
				rates[place] = pick(s.Rand, standstill, 0.3, 3, 30)
			}
			s.warp(rates, func() {
				order := s.shuffled(slices.Concat(alive, entries), leader)
				s.wait(0, 1)
				s.split(append([]string{leader}, order[:1]...), order[1+s.IntN(2):])
				s.wait(0.5, 3)
				s.inflict("kill %s", forgetful)
				if voters > 2 { // one of two may have been the last voter since, and alone have had its writes
					s.restore(forgetful, "old")
				}
				s.startAll(forgetful)
				s.inflict("heal %s", pick(s.Rand, forgetful, leader))
				s.jolt(pick(s.Rand, alive...))
				s.inflict("clock %s --step=%s", pick(s.Rand, order...), fmt.Sprint(s.IntN(900), "ms"))
				s.wait(1, 4)
				s.inflict("heal")
			})
			s.await(voters)
			s.wait(15, 15)
		}
		s.startAll(sites...)
	}
}

// hasty leaves one site and one entry point, so that no majority of clocks can outvote the site's.
// That one is then behind, and races, and an id must still be remembered for as long as was promised.
func hasty(s *stage) {
	s.boot(`id_retention = "20s"`)
	last := s.shrinkTo(1)[0]
	for _, entry := range s.shuffled(entries, "den") {
		s.wait(8, 8)
		s.inflict("kill %s", entry)
	}
	s.wait(8, 8)
	c := s.open("den")
	defer c.Close()
	exchange("OPEN a 100 | OPEN b 0 => :1 | :1").play(s.verdict, retained, c)
	s.inflict("clock den --step=10m")
	s.wait(3, 3)
	s.inflict("clock %s --rate=3", last)
	for began := s.now(); s.now() < began+18*time.Second; s.wait(1, 1) {
		r := c.do(cmd("TRANSFER t a b 1"))
		s.check(retained, r.refused() || r.number() == 99, "%v after the first attempt: %v", s.now()-began, r)
	}
	exchange("BALANCE b => [[:1 :0]]").play(s.verdict, retained, c)
}
