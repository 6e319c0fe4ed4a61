package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// These stories run two releases side by side: -old, and the binary that is being checked.

// fromOldRelease starts the story's servers on the old release, with two gateways at each entry point.
func fromOldRelease(play func(*stage)) func(*stage) {
	return func(s *stage) {
		if *oldBinary == "" {
			s.note("without -old, both releases are the same")
		}
		s.install(s.releases()[0])
		s.flags = []string{"--gateways", "2", "--binary", s.dir + ".installed"}
		play(s)
	}
}

// releases is the old binary, and then the new.
func (d *demo) releases() []string {
	if *oldBinary == "" {
		return []string{d.binary, d.binary}
	}
	return []string{*oldBinary, d.binary}
}

// install chooses the binary for the processes that start from now on.
func (d *demo) install(binary string) {
	binary, err := filepath.Abs(binary)
	must(err)
	must(os.Symlink(binary, d.dir+".next"))
	must(os.Rename(d.dir+".next", d.dir+".installed"))
}

// roll restarts processes on a binary, as docs/maintenance.md says to. No client may notice, and status must name the release.
func (s *stage) roll(binary string, processes []string, flags string) {
	s.install(binary)
	s.calmly("a roll to "+filepath.Base(binary), func() {
		for _, process := range processes {
			s.demand(upgraded, "safe-to-stop %s --wait 90s %s", process, flags)
			s.inflict("stop %s", process)
			s.startAll(process)
		}
	})
	var want software
	out, err := (&demo{binary: binary}).holdout("version", "--json")
	must(err)
	must(json.Unmarshal([]byte(out), &want))
	s.check(upgraded, eventually(apart, func() bool {
		now, _ := s.status()
		return !slices.ContainsFunc(processes, func(process string) bool { return now.Software.Processes[process] != want })
	}), "%v should run %s: %s", processes, want.Release, s.headline())
}

// rolling goes forward, loses the leader's site, and goes all the way back without it. That site then returns on the new release,
// and the upgrade is finished.
func rolling(s *stage) {
	older, newer := s.releases()[0], s.releases()[1]
	s.roll(newer, s.shuffled(s.processes("", "")), "")
	s.await(5)
	s.wait(10, 10)
	lost := s.leader()
	s.lose("kill", lost)
	others := slices.DeleteFunc(s.processes("", ""), func(process string) bool { return strings.HasPrefix(process, lost+"/") })
	s.roll(older, s.shuffled(others), "--ignore "+lost)
	s.install(newer)
	s.startAll(lost)
	s.await(5)
	s.roll(newer, s.shuffled(others), "")
	s.settle()
	s.calmly("the end of the upgrade", func() { s.demand(upgraded, "finish-upgrade --yes") })
}

// mingled is a storm in which each process that restarts gets either release, with a stopped clock in each lull.
// At the end a site of one release is the only source from which the emptied others, on the other release, are rebuilt.
func mingled(s *stage) {
	emptied := pick(s.Rand, sites...)
	for round := range 8 {
		s.install(s.releases()[(round+1)%2])
		for _, process := range s.shuffled(s.processes("", ""))[:5] {
			s.inflict("kill %s", process)
			s.startAll(process)
		}
		s.rage(8*time.Second, emptied)
		leader := s.leader()
		s.warp(map[string]float64{leader: standstill}, func() {
			s.inflict("isolate %s", leader)
			s.wait(1, 3)
			s.inflict("heal")
		})
	}
	order, releases := s.shuffled(sites), s.shuffled(s.releases())
	s.settle()
	s.roll(releases[0], s.processes(order[0], ""), "")
	s.settle()
	s.wait(10, 10)
	for _, site := range order[1:] {
		s.lose("kill", site)
		s.empty(site)
	}
	s.install(releases[1])
	s.startAll(sites...)
}
