package main

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
)

// In the stories of this file, places that were retired or voted out must stay out.

// retirement gives the command that retires a place, and stops expecting status to miss that place.
func (s *Story) retirement(place string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.retiring = append(s.retiring, place); slices.Contains(entries, place) {
		return "entry retire --yes " + place
	}
	return "site retire --yes " + place
}

// retiredReturn replaces most sites and retires an entry point, amid kills. Then the retired return on their old disks.
func retiredReturn(s *Story) {
	s.begin()
	s.allowExits()
	s.keepClusterFile()
	original, newcomers := s.processes(), w("atl mia")
	for _, site := range newcomers { // before any retirement, so that none gets the ports of a retired place
		s.must("D44", "site add --yes "+site)
	}
	stays := sites[s.rnd.Intn(len(sites))]
	retired, living := append(without(sites, stays), "lax"), append(newcomers, stays)
	for i, place := range retired {
		s.fault("kill " + place)
		s.shell("cp", "-a", s.dir+"/"+place, s.work+"/retired-"+place)
		if i%2 == 1 { // the others are retired while they are dead
			s.fault("start " + place)
		}
		s.resume(3, "D44")
		s.insist("D44", s.retirement(place)+" --no-wait")
		victim := living[s.rnd.Intn(len(living))] + "/log"
		s.fault("kill " + victim)
		s.fault("start " + victim)
		s.must("D44", "layout follow")
		s.rejoin(max(3, 6-i), "D44")
	}

	for _, p := range original {
		if place, _, _ := strings.Cut(p.Name, "/"); slices.Contains(retired, place) {
			c := exec.Command(holdout, "serve", p.Name, "--cluster", s.work+"/old.toml", "--dir", s.work+"/retired-"+p.Name)
			c.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
			if err := c.Start(); err != nil {
				s.abandon("%v", err)
			}
			defer func() { c.Process.Kill(); c.Wait() }()
		}
	}
	s.lastFault, s.lastText = s.rec.now(), "the retired places back on old disks"
	st, back := s.await(10, func(st *Status) bool {
		return slices.ContainsFunc(slices.Concat(st.Voters, st.Panel), func(place string) bool { return slices.Contains(retired, place) })
	})
	s.seen(!back, "D44", "a retired place is back: %+v", *st)
	s.serve(10, "D44")
	s.shrink(stays, "mia")
	s.fault("kill atl")
	s.refuse(13, "D44 B7")
	s.fault(each("start", living...)...)
	s.resume(3, "D44")
	s.rejoin(3, "D44")
	s.finish("D44")
	s.scrub("D44")
}

// lastSiteReplaced orders each retirement as soon as the successor is added. A site that let go too early would take the only copy with it.
func lastSiteReplaced(s *Story) {
	s.begin("log_size=2MiB")
	s.allowExits()
	s.mark(Mark{Kind: "other-keys"})
	holder := sites[s.rnd.Intn(len(sites))]
	for _, site := range without(sites, holder) {
		s.must("D44", s.retirement(site))
	}
	for i, successor := range w("atl mia pdx slc phx") {
		if entry := map[int]string{1: "lax", 3: "nyc"}[i]; entry != "" { // with ever fewer witnesses
			s.fault("stop " + entry + "/gateway")
			s.must("D44", s.retirement(entry))
		}
		s.fillLog()
		s.must("D44", fmt.Sprintf("site add %s --count %d --yes --no-wait", successor, 1+s.rnd.Intn(3)))
		_, ordered := s.operate("", s.retirement(holder)+" --no-wait")
		s.awaitRunning(successor + "/log")
		sleep(1 + s.rnd.Float64()) // less than its probation, so it has no vote yet
		s.fault("kill " + successor)
		s.swap("empty", successor+cmd("", "/log", "/store-0")[s.rnd.Intn(3)])
		s.fault("start " + successor)
		s.resume(2, "D44")
		if !ordered {
			s.settle(2)
			s.insist("D44", s.retirement(holder)+" --no-wait")
		}
		sleep(3 * s.rnd.Float64())
		s.fault("kill " + successor + w("/log /store-0")[s.rnd.Intn(2)])
		s.fault("start " + successor)
		s.resume(2, "D44")
		st, ok := s.await(90, func(st *Status) bool {
			return st.Writable && len(st.Sites) == 1 && st.Leader == successor
		})
		if !s.seen(ok, "D44", "%s did not replace %s: %+v", successor, holder, *st) {
			s.abandon("the last site was not replaced")
		}
		holder = successor
	}
	s.finish("D44")
}

// awaitRunning waits for the demo to start a process that has just been added.
func (s *Story) awaitRunning(name string) {
	running := func(p process) bool { return p.Name == name && p.Running }
	for end := s.rec.now() + 30*sec; !slices.ContainsFunc(s.processes(), running); sleep(.1) {
		if s.rec.now() > end {
			s.abandon("the demo did not start %s", name)
		}
	}
}

// fourDroppedReturn goes from five sites to one, and then offers the four dropped sites as a false majority.
func fourDroppedReturn(s *Story) {
	s.begin()
	verbs := w("kill pause isolate kill")
	s.rnd.Shuffle(len(verbs), func(i, j int) { verbs[i], verbs[j] = verbs[j], verbs[i] })
	var undos []string
	for i, verb := range verbs {
		s.rejoin(5-i, "D4")
		victim := s.leader()
		if i > 0 {
			victim = s.settle(5 - i).Voters[s.rnd.Intn(5-i)]
		}
		s.fault(verb + " " + victim)
		s.serve(15, "B5 B6")
		undos = append(undos, map[string]string{"kill": "start ", "pause": "resume ", "isolate": "heal "}[verb]+victim)
	}
	last := s.settle(1).Leader
	s.fault("kill " + last)
	s.fault(undos...)
	s.refuse(13, "B4 B7 D10")
	s.fault("start " + last)
	s.resume(3, "")
	s.rejoin(5, "D4")
	s.spaced()
	s.fault("isolate " + s.leader())
	s.serve(5, "B5")
	s.fault("heal")
	s.finish("B1")
}
