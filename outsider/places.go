package main

import (
	"math"
	"os"
	"path/filepath"
	"slices"
)

// These stories add and retire whole places while things fail.

// turnover replaces most sites and an entry point, each step with a fault on top. Then the retired come back.
func turnover(s *stage) {
	oldFile := s.dir + ".old.toml"
	must(os.WriteFile(oldFile, []byte(s.demand(reshaped, "layout")), 0o644))
	if s.secure {
		must(copyWhole(filepath.Join(s.dir, "keys"), s.dir+".old.keys"))
	}
	s.demand(reshaped, "entry add bos --yes")
	s.mark(window{gatewayDown, "bos", 0, s.now()})
	s.crowd.join("bos", "den")
	for _, process := range []string{s.leader() + "/log", "bos/witness"} {
		s.demand(reshaped, "layout readdress %s --yes --no-wait", process)
		s.wait(2, 4)
		s.settle()
	}
	newcomers := []string{"atl", "mia", "pdx", "slc"}
	for _, site := range newcomers { // all before any retirement, so that none gets the ports of a ghost
		s.demand(reshaped, "site add %s --count %d --yes", site, 1+s.IntN(2))
	}
	retired := s.shuffled(append(s.shuffled(sites)[:4], pick(s.Rand, "nyc", "lax")))
	var ghosts []string
	for i, place := range retired {
		ghosts = append(ghosts, s.processes(place, "")...)
		s.retire(place)
		s.wait(0, 1)
		s.jolt(pick(s.Rand, s.shuffled(s.places("log"), retired[:i+1]...)...))
		s.settle()
	}
	for _, place := range retired {
		s.refuse(staysOut, "site add %s --yes --no-wait", place)
	}
	defer s.haunt(oldFile, ghosts)()
	s.wait(10, 10)
	now := s.await(5)
	judgeAbsent(s.verdict, now, retired...)
	last := pick(s.Rand, newcomers...)
	for _, site := range s.shuffled(now.Voters, last) {
		s.lose("kill", site)
	}
	s.inflict("kill %s", last)
	s.expect(noQuorum, "four retired sites", outage)
	s.startAll(now.Voters...)
}

// retire keeps the place's disks for a ghost. A site may be dead by then, or lead.
func (s *stage) retire(place string) {
	s.inflict("kill %s", place)
	s.snapshot(place, "ghost")
	if slices.Contains(entries, place) {
		s.demand(reshaped, "entry retire %s --yes --no-wait", place)
		return
	}
	if s.IntN(3) > 0 {
		s.startAll(place)
		s.settle()
		s.operate("handover %s", place)
	}
	s.demand(reshaped, "site retire %s --yes --no-wait", place)
}

// relay leaves one site, which is retired in the same breath as its successor is added: again and again, with faults.
// A site that let go too early would take the only copy with it.
func relay(s *stage) {
	order := s.shuffled(sites)
	for _, site := range order[1:] {
		s.demand(reshaped, "site retire %s --yes --no-wait", site)
	}
	s.settle()
	holder := order[0]
	s.refuse(staysOut, "site retire %s --yes --no-wait", holder)
	for i, heir := range []string{"atl", "mia", "pdx", "slc", "phx"} {
		if i%2 == 1 { // and with ever fewer witnesses
			gate := entries[i-1]
			s.mark(window{gatewayDown, gate, s.now(), math.MaxInt64})
			s.demand(reshaped, "entry retire %s --yes --no-wait", gate)
		}
		s.demand(reshaped, "site add %s --count %d --yes --no-wait", heir, 1+s.IntN(3))
		_, tooEarly := s.operate("site retire %s --yes --no-wait", holder)
		s.check(demoWorks, eventually(apart, func() bool { return running(s.pid(heir + "/log")) }), "%s was not started", heir)
		s.wait(1, 2)
		s.inflict("kill %s", heir) // it cannot have a vote yet
		s.empty(pick(s.Rand, append(s.processes(heir, ""), heir)...))
		s.startAll(heir)
		s.reshape(heir)
		if tooEarly != nil {
			s.await(2)
			s.demand(reshaped, "site retire %s --yes --no-wait", holder)
		} else {
			s.wait(3, 8)
		}
		s.jolt(heir)
		s.settle()
		holder = heir
	}
	for _, heir := range []string{"okc", "stl"} {
		s.demand(reshaped, "site add %s --yes", heir)
		s.wait(10, 10) // for the small log to forget how the copy was made
		s.retireOntoAHole(holder, heir)
		holder = heir
	}
	readdress := func(process string) {
		s.demand(reshaped, "layout readdress %s --yes --no-wait", process)
		s.wait(3, 3)
		s.settle()
	}
	s.refuse(reshaped, "layout readdress %s/log --yes --no-wait", holder) // it would stop, and no other log could give the new file
	s.demand(reshaped, "site add mem --yes")
	s.await(2)
	readdress(holder + "/log")
	s.demand(reshaped, "site retire mem --yes")
	s.await(1)
	s.mark(window{gatewayDown, "den", s.now(), math.MaxInt64})
	readdress("den/witness") // each the last of its kind
	readdress("den/gateway")
}

// retireOntoAHole gives the order just after a store of the heir has hung, never to come back with its disk.
func (s *stage) retireOntoAHole(holder, heir string) {
	victim := pick(s.Rand, s.processes(heir, "store")...)
	s.inflict("%s %s", pick(s.Rand, "pause", "kill"), victim)
	_, inDoubt := s.operate("site retire %s --yes --no-wait", holder)
	s.wait(6, 6)
	s.inflict("kill %s", victim)
	s.empty(victim)
	s.startAll(heir)
	if _, stays := s.settle().Sites[holder]; stays {
		s.check(reshaped, inDoubt != nil, "%s is still there", holder)
		s.demand(reshaped, "site retire %s --yes", holder)
	}
}

func judgeAbsent(v *verdict, now status, places ...string) {
	for _, place := range places {
		v.check(staysOut, now.Leader != place && !slices.Contains(slices.Concat(now.Voters, now.Panel), place), "%s is back: %+v", place, now)
	}
}

// haunt runs retired processes by hand, on disks and with a file from before they were retired.
func (s *stage) haunt(file string, ghosts []string) (banish func()) {
	var kills []func()
	for _, name := range ghosts {
		args := cmd("%s --cluster %s --dir %s.ghost", name, file, filepath.Join(s.dir, name))
		if s.secure {
			args = append(args, "--keys", s.dir+".old.keys")
		}
		kills = append(kills, s.serve(name, args))
	}
	return func() {
		for _, kill := range kills {
			kill()
		}
	}
}
