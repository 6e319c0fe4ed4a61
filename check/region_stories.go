package main

import (
	"slices"
	"strings"
)

// A region is one of those of `holdout demo --regions` that have sites. The fourth has only a witness, and stays alive.
type region struct {
	twins []string
	entry string
}

var (
	east    = region{w("ash ash-b"), "nyc"}
	central = region{w("chi chi-b"), "den"}
	west    = region{w("sjc sjc-b"), "lax"}
	regions = []region{east, central, west}
)

func (r region) places() []string { return append(slices.Clone(r.twins), r.entry) }

func (r region) others() []region {
	return slices.DeleteFunc(slices.Clone(regions), func(other region) bool { return other.entry == r.entry })
}

func (s *Story) beginWithRegions() {
	s.flags = cmd("--regions")
	s.up()
	go s.watch()
	s.awaitRegions("G1", regions...)
	s.newLoad(0)
	sleep(5)
}

// awaitRegions waits for what is promised: each of the regions has one vote and a standby, or two votes if it is the last.
func (s *Story) awaitRegions(promises string, living ...region) {
	st, ok := s.await(90, func(st *Status) bool {
		for _, r := range living {
			for _, name := range r.twins {
				if site := st.Sites[name]; !site.Whole || site.State != "voting" && site.State != "standby" {
					return false
				}
			}
		}
		return st.Writable && len(st.Voters) == max(2, len(living)) && st.CanLose == len(living)-1 && st.CanLoseSites > 0
	})
	if !s.seen(ok, promises, "90 s after `%s`, the regions %v were not ready: %+v", s.lastText, living, *st) {
		s.abandon("the cluster did not mend")
	}
}

// margin records that from the last fault until the returned function is called, at most so many regions can be lost.
func (s *Story) margin(most int) (end func()) {
	m := s.mark(Mark{Kind: "margin", From: s.lastFault, To: forever, N: int64(most), Text: s.lastText, Promises: cmd("G6")})
	return func() { m.To = s.rec.now() }
}

// loseRegions kills two regions 15 s apart. The caller ends the margin of zero before it starts one of them again.
func (s *Story) loseRegions(order []region) (endMargin func()) {
	endMargin = s.margin(2)
	for i, r := range order {
		promises := "G1 B5"
		if s.status().CanLose > 0 { // status is taken at its word
			promises += " G6"
		}
		s.fault(each("kill", r.places()...)...)
		endMargin()
		endMargin = s.margin(1 - i)
		s.serve(15, promises)
	}
	return endMargin
}

func regionsDownTo(last region) func(*Story) {
	return func(s *Story) {
		s.beginWithRegions()
		order := last.others()
		for range 2 {
			s.loseRegions(order)()
			s.fault(each("start", slices.Concat(order[0].places(), order[1].places())...)...)
			s.resume(5, "D4")
			s.awaitRegions("D4 G1", regions...)
			s.spaced()
			slices.Reverse(order)
		}
		s.finish("G1")
		s.scrub("B13 G1")
	}
}

// twinsLoseMachines takes each process of the last region for a machine.
func twinsLoseMachines(s *Story) {
	s.beginWithRegions()
	last := regions[s.rnd.Intn(len(regions))]
	s.loseRegions(last.others())
	for _, withDisk := range []bool{false, true} {
		for _, p := range s.processes() {
			if place, _, _ := strings.Cut(p.Name, "/"); !slices.Contains(last.places(), place) {
				continue
			}
			s.awaitRegions("G2", last)
			if withDisk {
				s.swap("empty", p.Name)
			} else {
				s.fault("kill " + p.Name)
			}
			s.serve(3, "G2 G6") // the region has one gateway, whose death leaves its clients nowhere to write
			s.fault("start " + p.Name)
			s.serve(4, "G2")
		}
	}
	s.awaitRegions("G2", last)
	s.finish("G2")
	s.scrub("B13 G2")
}

func twinsDieTogether(s *Story) {
	s.beginWithRegions()
	last := regions[s.rnd.Intn(len(regions))]
	endMargin := s.loseRegions(last.others())
	ready := func(promises string) {
		s.awaitRegions(promises, last)
		sleep(3)
	}
	ready("G1")
	for _, choose := range []func() string{s.leader, s.follower} {
		returns := choose()
		s.fault(each("kill", last.twins...)...)
		sleep(2)
		s.fault("start " + returns)
		s.resume(3, "G3")
		s.fault(each("start", last.twins...)...)
		ready("G3")
	}

	s.snapshot("old", last.twins...)
	s.resume(3, "G4")
	ready("G4")
	s.swap("old", last.twins...)
	// A gateway remembers what it has acknowledged, and would hide witnesses that let the old disks lead.
	s.fault("kill " + last.entry + "/gateway")
	s.fault(each("start", last.places()...)...)
	s.lastText = "both twins back on old disks"
	s.refuse(15, "G4")
	s.comeBack("true", last.twins...)
	s.resume(3, "G4")
	ready("G4")

	// The twins die as soon as status says that they can.
	far := last.others()[0]
	endMargin()
	s.fault(each("start", far.places()...)...)
	s.margin(1)
	st, ok := s.await(90, func(st *Status) bool { return st.CanLose > 0 })
	if !s.seen(ok, "G5", "90 s after a second region returned, none can be lost: %+v", *st) {
		s.abandon("the cluster did not mend")
	}
	s.fault(each("kill", last.places()...)...)
	s.margin(0)
	s.serve(15, "G5 G6")
	s.awaitRegions("G5", far)
	s.finish("G5")
}
