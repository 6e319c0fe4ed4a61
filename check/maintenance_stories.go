package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// The stories of this file do planned work on a cluster that is already weakened.

// allowExits lets processes end by themselves, as those do that leave the layout.
func (s *Story) allowExits() {
	s.mark(Mark{Kind: "rollback"})
	os.MkdirAll(s.work+"/true", 0o755)
}

// forget stops expecting status to miss a dead place or process, which may have left the layout.
func (s *Story) forget(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.dead, name)
}

// insist repeats an operator's command, which must succeed within 30 s.
func (s *Story) insist(promises, command string) {
	for end := s.rec.now() + 30*sec; s.rec.now() < end; sleep(.5) {
		if _, ok := s.operate("yes", command); ok {
			s.seen(true, promises, "")
			return
		}
	}
	s.must(promises, command)
}

func vouching(s *Story) {
	s.begin()
	s.must("D37", "drain --yes sea")
	for i, drained := range w("sjc dal") {
		s.must("D37", "drain --yes "+drained)
		sleep(10)
		st := s.settle(3 - i)
		rest := without(st.Voters, st.Leader)
		s.must("D44", "store add --no-wait "+rest[0])
		sleep(1)
		s.fault(each("kill", st.Voters...)...)
		s.fault(each("start", rest...)...)
		if st, ok := s.await(8, func(st *Status) bool { return st.Writable }); !ok {
			remedy := regexp.MustCompile("`holdout (vouch [a-z ]+)`").FindStringSubmatch(st.Reason + st.Remedy)
			if !s.seen(remedy != nil, "D14", "status names no command: %+v", *st) {
				s.abandon("there is nothing to vouch for")
			}
			_, held := s.confirmAfter(remedy[1], func() {
				s.fault("kill " + rest[0] + "/log")
				s.fault("start " + rest[0])
				sleep(3)
			})
			s.seen(!held, "D41", "`holdout %s` held across a restart of the log", remedy[1])
			s.must("D41", remedy[1]+" --yes")
			s.note("at %d sites it waited for `holdout %s`", 3-i, remedy[1])
		}
		s.lastFault = s.rec.now()
		s.resume(3, "D41")
		s.mend()
		s.settle(3 - i)
	}
	s.finish("D41")
	s.scrub("D41")
}

func safeToStopWeakened(s *Story) {
	s.begin()
	s.snapshot("old", "sea")
	s.rejoin(5, "D4")
	for _, site := range w("sea sjc dal") {
		s.must("D37", "drain --yes "+site)
	}
	stopped := 0
	for _, dead := range [][]string{
		w("lax/witness ash/store-0"),
		w("ash/store-0 chi/store-1"), // neither voter has every partition, though the drained sites do
		append(witnesses(entries...), "ash/store-0", "chi/store-1"),
	} {
		for _, name := range dead {
			s.fault("kill " + name)
			sleep(3)
		}
		s.spaced()
		for _, name := range without(w("ash/log ash/store-1 chi/log chi/store-0 chi/store-1"), dead...) {
			if _, safe := s.operate("", "safe-to-stop --wait 3s "+name+" --ignore "+strings.Join(dead, ",")); safe {
				s.fault("stop " + name)
				s.serve(1, "D37")
				s.fault("start " + name)
				stopped++
			}
		}
		s.mend()
		s.rejoin(2, "D4")
	}
	s.note("safe-to-stop allowed %d stops", stopped)

	// Nor may the drained sites take over, though one has a disk from before its drain.
	s.fault("kill ash", "kill chi")
	s.comeBack("old", "sea")
	s.refuse(13, "D10 D37")
	s.mend()
	s.resume(5, "")
	st := s.settle(2)
	s.seen(!slices.Contains(st.Voters, "sea"), "D37", "a drained site votes: %+v", *st)
	s.finish("D37")
}

// movesAtLast moves partitions of which there is one copy, so that one dropped too early is gone for good.
func movesAtLast(s *Story) {
	s.begin("log_size=2MiB")
	s.allowExits()
	for _, site := range without(sites, "chi") {
		s.must("D44", s.retirement(site))
	}
	for _, refused := range []string{"site retire --yes --no-wait chi", "layout readdress --yes --no-wait chi/log"} {
		_, ok := s.operate("", refused)
		s.seen(!ok, "D44", "`holdout %s` was accepted at the last site", refused)
	}
	for _, step := range []struct {
		order, victim string
		seconds       float64
	}{
		{"add chi", "chi/log", 1},
		{"drain chi/store-0", "chi/store-2", 1},
		{"replace chi/store-1", "chi/store-1", 12}, // it seems dead for good, though it has the only copy
	} {
		s.must("D44", "store rate --yes 64KiB")
		s.must("D44", "store "+step.order+" --yes --no-wait")
		s.fault("kill " + step.victim)
		sleep(step.seconds)
		s.fault("start chi")
		s.resume(2, "D44")
		s.insist("D44", "store rate --yes 32MiB")
		s.must("D44", "layout follow")
	}

	// The order to retire comes just after a store of the successor has hung, never to return with its disk.
	s.must("D44", "site add atl --yes")
	s.settle(2)
	s.mark(Mark{Kind: "other-keys"})
	s.fillLog()
	s.fault("pause atl/store-0")
	s.operate("", s.retirement("chi")+" --no-wait")
	sleep(6)
	s.comeBack("empty", "atl/store-0")
	s.resume(3, "D44")
	st, ok := s.await(90, func(st *Status) bool {
		_, stays := st.Sites["chi"]
		if stays {
			s.operate("", s.retirement("chi")) // in case the first order was refused
		}
		return st.Writable && !stays
	})
	s.seen(ok, "D44", "chi was not retired: %+v", *st)
	s.finish("D44")
}

func mixedReleases(s *Story) { mixReleases(s, func(*Story) {}) }

// mixedReleasesWithStoppedClocks cuts off a leader that cannot see its lease end, after each round of faults.
func mixedReleasesWithStoppedClocks(s *Story) {
	mixReleases(s, func(s *Story) {
		s.rejoin(5, "D46")
		l := s.leader()
		s.fault("clock " + l + " --rate=0")
		stopped := s.lastFault
		s.fault("isolate " + l)
		sleep(1 + 2*s.rnd.Float64())
		s.fault("heal")
		s.fault("clock " + l + " --rate=1")
		s.fault("clock " + l + " --step=" + itoa(s.lastFault-stopped) + "us") // so that only one clock is wrong at a time
	})
}

func mixReleases(s *Story, lull func(*Story)) {
	old, err := buildRelease(s.work)
	if err != nil {
		s.abandon("%v", err)
	}
	s.install(old)
	s.begin("log_size=2MiB")
	s.mark(Mark{Kind: "other-keys"})
	for round := range 6 {
		if round%2 == 0 {
			s.install(holdout)
		} else {
			s.installBesideConverted(old)
		}
		all := s.processes()
		for _, i := range s.rnd.Perm(len(all))[:5] {
			s.fault("kill " + all[i].Name)
			s.fault("start " + all[i].Name)
		}
		fault, undo := s.randomFault()
		s.fault(fault)
		sleep(2)
		s.fault(undo)
		lull(s)
	}
	s.mend()
	s.resume(3, "D46")
	s.rejoin(5, "D46")
	// Each release is once the only source from which a site of the other is refilled.
	s.install(old)
	s.fault("stop chi")
	for _, store := range w("chi/store-0 chi/store-1") {
		os.RemoveAll(filepath.Join(s.dir, store))
	}
	s.fault("start chi")
	s.rejoin(5, "D46")
	s.shrink(without(sites, "chi")...)
	for i, pair := range [][]string{w("chi ash"), w("ash dal")} {
		s.fillLog()
		s.install(cmd(holdout, old)[i])
		s.comeBack("empty", pair[1])
		s.rejoin(2, "D46 D7")
		s.shrink(pair[0])
	}
	s.finish("D46")
}
