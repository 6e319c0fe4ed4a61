package main

import (
	"slices"
	"strings"
	"time"
)

// These stories leave a fault in place while the next one comes.

// lasting has one lasting fault at so many voters, and then loses as many sites as status says that it can, up to two.
// With three sites or more and one such fault, some arrangement always survives a further loss.
func lasting(voters int) func(*stage) {
	return func(s *stage) {
		alive := s.shrinkTo(voters)
		for _, kind := range s.shuffled([]string{"cut", "thin", "slow", "entry", "process"})[:4] {
			s.wait(5, 5)
			leader := s.await(voters).Leader
			a := pick(s.Rand, leader, pick(s.Rand, alive...))
			link, gate := a+" "+s.shuffled(alive, a)[0], pick(s.Rand, entries...)
			fault := map[string]string{
				"cut":     "cut " + link + pick(s.Rand, "", " --one-way"),
				"thin":    "throttle " + link + pick(s.Rand, " 0.5", " 4"),
				"slow":    "delay " + link + pick(s.Rand, " 400ms", " 1500ms", " 3s"),
				"entry":   pick(s.Rand, "cut "+leader+" "+gate, "throttle "+leader+" "+gate+" 0.5", "delay "+leader+" "+gate+" 2s"),
				"process": "kill " + pick(s.Rand, a+"/store-0", gate+"/witness"),
			}[kind]
			s.inflict("%s", fault)
			time.Sleep(apart)
			now, _ := s.status()
			s.note("%s leads %v with the panel %v, and can lose %d", now.Leader, now.Voters, now.Panel, now.CanLose)
			s.check(rearranged, now.Writable && (voters < 3 || now.CanLose > 0), "15 s after %s: %s", fault, s.headline())
			lost := s.shuffled(sites, alive...)
			for range min(now.CanLose, 2) {
				site := s.mostMissed(lost)
				lost = append(lost, site)
				s.inflict("%s %s", pick(s.Rand, "kill", "pause", "isolate"), site)
				began := s.now()
				s.wait(2, 2)
				resumed := s.writesResume() && s.now()-began <= resumeWithin+schedulingSlack
				s.check(canLose, resumed, "after %s it could lose %d, but stopped without %v: %s", fault, now.CanLose, lost, s.headline())
				time.Sleep(apart - (s.now() - began))
			}
			s.inflict("heal")
			for _, site := range alive {
				s.inflict("resume %s", site)
			}
			s.startAll(slices.Concat(alive, entries)...)
			s.await(voters)
		}
		s.startAll(sites...)
	}
}

// lastTwo has a store down at one of the last two sites while the logs turn over many times.
// If that site still votes, every other disk is then destroyed, and it must make itself whole when its store returns.
func lastTwo(s *stage) {
	pair := s.shuffled(s.shrinkTo(2))
	s.wait(10, 10)
	s.inflict("kill %s/store-0", pair[0])
	s.wait(40, 40)
	now, _ := s.status()
	s.note("%s", s.headline())
	if !slices.Contains(now.Voters, pair[0]) {
		pair[0], pair[1] = pair[1], pair[0]
	}
	s.inflict("kill %s", pair[1])
	for _, site := range s.shuffled(sites, pair[0]) {
		s.empty(site)
	}
	s.wait(15, 15)
	s.startAll(pair[0])
	whole := eventually(time.Minute, func() bool { now, _ = s.status(); return now.Writable && now.Sites[pair[0]].Whole })
	s.check(selfRepair, whole, "%s", s.headline())
	s.startAll(sites...)
}

// spare leaves a store dead, and strikes its site while that rebuilds the store's partitions. The site must then serve alone,
// with every other disk destroyed, while the store returns on a disk from long ago.
func spare(s *stage) {
	site := pick(s.Rand, s.leader(), pick(s.Rand, sites...))
	store := site + "/store-1"
	s.photograph(store)
	s.wait(15, 15)
	s.inflict("kill %s", store)
	s.wait(10, 12)
	neighbour := site + pick(s.Rand, "/log", "/store-0")
	s.inflict("kill %s", neighbour)
	s.startAll(neighbour)
	rebuilt := eventually(90*time.Second, func() bool {
		now, _ := s.status()
		return now.Sites[site].Whole && now.Sites[site].State == "voting"
	})
	if s.check(hotSpare, rebuilt, "%s", s.headline()) {
		s.await(5)
		s.wait(15, 15)
		for _, other := range s.shuffled(sites, site) {
			s.lose("kill", other)
			s.empty(other)
		}
		s.restore(store, "old")
		s.startAll(store)
		s.wait(10, 10)
	}
	s.startAll(sites...)
}

// retention has outages of every kind that outlast the memory of ids, and a restore. What was paid just before each is then sent again.
func retention(s *stage) {
	const settings, longer = `id_retention = "20s"`, 25
	s.boot(settings)
	clerks := s.startLedger()
	defer clerks.sendHome()
	across := func(what string, outage func()) {
		s.await(5)
		s.wait(6, 6)
		began := s.now()
		outage()
		s.check(retained, eventually(time.Minute, s.writesResume), "no write after %s", what)
		var paid, again []op
		for _, o := range clerks.history.groups("ledger")[""] {
			if o.Reply.Kind == ':' && o.Call > began-2*time.Second && o.Return < began {
				paid, again = append(paid, o), append(again, single("", "", o.Commands[0]))
			}
		}
		c := s.auditor(&history{began: s.began})
		defer c.hangUp()
		err := c.answer(again)
		if err != nil && strings.Contains(err.Error(), "cannot tell how old the command is") { // for a second after so long an outage
			s.wait(2, 2)
			err = c.answer(again)
		}
		must(err)
		s.check(retained, len(paid) > 0, "nothing was paid before %s", what)
		for i, o := range paid {
			s.check(retained, again[i].Reply.String() == o.Reply.String(), "after %s: %v, but %v", what, o, again[i])
		}
	}
	for _, outage := range []struct {
		what, fault string
		targets     []string
	}{
		{"a lost majority", "kill", s.shuffled(sites)[:3]},
		{"a pause of every site", "pause", sites},
		{"a cut of every site", "isolate", sites},
		{"a cut of every entry point", "isolate", entries},
		{"the death of every gateway", "kill", s.processes("", "gateway")},
		{"the death of every store", "kill", s.processes("", "store")},
	} {
		across(outage.what, func() {
			s.note("%s", outage.what)
			s.atOnce(outage.fault+" %s", outage.targets)
			s.wait(longer, longer)
			s.atOnce(undo[outage.fault]+" %s", outage.targets)
		})
	}
	across("a racing leader", func() { s.warp(map[string]float64{s.leader(): 30}, func() { s.wait(3, 3) }) })
	across("a restore", func() {
		s.demand(retained, "backup %s.backup", s.dir)
		s.restoreLater(s.dir+".backup", longer, settings)
	})
}
