package main

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// These stories change the layout while things fail.

const partitions = 256

// settle waits until every change is done and the cluster is healthy, with no help from an operator.
func (s *stage) settle() (now status) {
	if !eventually(150*time.Second, func() bool { now, _ = s.status(); return now.Health == "healthy" && unsettled(now) == "" }) {
		text, _ := s.holdout("status", "--all", "--dir", s.dir)
		s.check(reshaped, false, "not settled after 150 s: %s\n%s", unsettled(now), text)
		must(fmt.Errorf("the story cannot go on"))
	}
	s.check(reshaped, true, "")
	s.note("settled: %s leads %v, panel %v", now.Leader, now.Voters, now.Panel)
	return now
}

// unsettled names a site whose stores do not simply serve even shares of one or two whole copies.
func unsettled(now status, only ...string) string {
	for name, site := range now.Sites {
		least, most, sum, serving := partitions, 0, 0, true
		for _, store := range site.Stores {
			least, most, sum = min(least, store.Partitions), max(most, store.Partitions), sum+store.Partitions
			serving = serving && store.State == "serving"
		}
		even := serving && !site.Retiring && most-least <= 1 && (sum == partitions || sum == 2*partitions)
		if !even && (only == nil || slices.Contains(only, name)) {
			return fmt.Sprintf("%s has %+v", name, site)
		}
	}
	return ""
}

// settleSite is settle for one site, while others are away.
func (s *stage) settleSite(site string) {
	var now status
	if !s.check(reshaped, eventually(150*time.Second, func() bool { now, _ = s.status(); return now.Writable && unsettled(now, site) == "" }),
		"not settled after 150 s: %s: %+v", now.Reason, now.Sites[site]) {
		must(fmt.Errorf("the story cannot go on"))
	}
}

// reshape orders some change of a site's stores, and does not wait for it. It may be refused.
func (s *stage) reshape(site string, copies ...int) {
	stores := s.shuffled(s.processes(site, "store"))
	orders := []string{"replace " + stores[0]}
	if len(stores) < 5 {
		orders = append(orders, "add "+site, "add "+site+" --count 2")
	}
	if len(stores) > 2 {
		orders = append(orders, "drain "+stores[0], "drain "+stores[0], "drain "+stores[0]+" "+stores[1])
	}
	for _, n := range copies {
		orders = append(orders, fmt.Sprint("copies ", site, " ", n))
	}
	s.operate("store %s --yes --no-wait", pick(s.Rand, orders...))
}

// photograph keeps a site's disks as they are now, for restore to put back.
func (s *stage) photograph(target string) {
	s.inflict("kill %s", target)
	s.snapshot(target, "old")
	s.startAll(target)
}

// moves strikes one site at a time in the middle of its moves. Its disks come back empty, or from before the move.
func moves(s *stage) {
	s.demand(reshaped, "store rate 1MiB --yes")
	for end := s.now() + 170*time.Second; s.now() < end; {
		site := pick(s.Rand, s.leader(), pick(s.Rand, sites...))
		s.photograph(site)
		s.await(5)
		s.operate("handover %s", site) // so that clients read from the stores that move
		s.reshape(site, 1, 2)
		for range 1 + s.IntN(3) {
			s.wait(0, 3)
			if s.IntN(3) == 0 {
				s.reshape(site, 1, 2)
			}
			target := pick(s.Rand, append(s.processes(site, ""), site)...)
			harm := pick(s.Rand, "pause", "kill", "empty", "old", "old", "garble", "isolate")
			switch harm {
			case "isolate":
				s.inflict("isolate %s", site)
			case "pause":
				s.inflict("pause %s", target)
			default:
				s.inflict("kill %s", target)
			}
			if harm == "empty" {
				s.empty(target)
			} else if harm == "old" {
				s.restore(target, "old")
			} else if harm == "garble" && target != site {
				s.garbleAnything(target)
			}
			s.wait(0, 3)
			s.inflict("heal")
			s.inflict("resume %s", site)
			s.startAll(site)
		}
		s.wait(2, 2)
		s.settle()
	}
}

// lastMoves has the last site move its partitions, so that one dropped too early is gone for good.
func lastMoves(s *stage) {
	order := s.shuffled(sites)
	last := order[0]
	s.demand(reshaped, "store rate 2MiB --yes")
	for _, site := range order[1:] {
		s.demand(staysOut, "drain %s --yes", site)
		s.inflict("kill %s", site)
	}
	for range 4 {
		s.reshape(last)
		for range 2 {
			s.wait(0, 3)
			s.jolt(last)
		}
		s.await(1)
	}
	s.settleSite(last)

	dying := pick(s.Rand, s.processes(last, "store")...) // it is given up for dead, though it has the only copy
	s.operate("store replace %s --yes --no-wait", dying)
	s.inflict("kill %s", dying)
	s.wait(12, 12)
	s.startAll(last)
	s.settleSite(last)

	for range 5 {
		s.loseOneOfTwo(last)
	}
	s.startAll(sites...)
	s.undrainAll()
}

// loseOneOfTwo has a store of the last site lose its disk, or get an old one: in the middle of a move, or having hung just before the order.
func (s *stage) loseOneOfTwo(site string) {
	if len(s.processes(site, "store")) < 3 {
		s.demand(reshaped, "store add %s --yes --no-wait", site)
	}
	s.operate("store copies %s 2 --yes", site) // it is refused if it would change nothing
	s.settleSite(site)
	victim := pick(s.Rand, s.processes(site, "store")...)
	s.photograph(victim)
	s.wait(10, 10) // for the small log to forget how the copies were made
	if s.IntN(2) == 0 {
		s.inflict("pause %s", victim)
		s.reshape(site, 1, 1, 1)
	} else {
		s.reshape(site)
	}
	s.wait(0, 4)
	s.inflict("kill %s", victim)
	if s.IntN(2) == 0 {
		s.empty(victim)
	} else {
		s.restore(victim, "old")
	}
	s.expect(siteLost, "one of two copies, "+victim, 11*time.Second)
	now, _ := s.status()
	s.check(twoCopies, now.Writable && now.Leader == site && now.Sites[site].Whole, "without %s: %+v", victim, now)
	s.startAll(site)
	s.wait(1, 1)
	s.settleSite(site)
}

// bedlam has an operator who gives orders at random all through a storm.
func bedlam(s *stage) {
	s.demand(reshaped, "store rate 2MiB --yes")
	var calm atomic.Bool
	done, meddler := make(chan struct{}), s.colleague()
	go func() {
		defer close(done)
		meddler.try(func(s *stage) {
			for ; !calm.Load(); s.wait(0, 4) {
				s.meddle()
			}
		})
	}()
	s.try(func(s *stage) { s.rage(170*time.Second, "") })
	calm.Store(true)
	<-done
	s.startAll(sites...)
	s.undrainAll()
}

func (s *stage) undrainAll() {
	var now status
	s.check(regrowth, eventually(90*time.Second, func() bool { now, _ = s.status(); return now.Writable }), "not writable, though all is mended: %s", now.Reason)
	for _, site := range s.places("log") {
		s.check(staysOut, eventually(apart, func() bool { _, err := s.operate("undrain %s", site); return err == nil }), "%s cannot be undrained", site)
	}
}

func (s *stage) meddle() {
	switch site := pick(s.Rand, sites...); s.IntN(8) {
	case 0:
		s.operate("drain %s --yes", site)
	case 1, 2:
		s.operate("undrain %s", site)
	case 3:
		s.operate("handover %s", site)
	case 4:
		var report scrubReport
		if out, _ := s.operate("scrub --json"); report.read(out) {
			judgeCopies(s.verdict, report, true, 0)
		}
	default:
		s.reshape(pick(s.Rand, site, s.leader()), 1, 2)
	}
}
