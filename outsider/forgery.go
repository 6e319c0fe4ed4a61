package main

import (
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// forgery plants a wrong copy whose checksums are right: a store from a twin of the cluster, which took another turn.
func forgery(s *stage) {
	s.flags = []string{"--no-delay"}
	must(s.start())
	s.exchange(scrubbed, "OPEN a 100 | OPEN b 0 => :1 | :1")
	s.demand(reshaped, "store copies sea 2 --yes")
	for _, site := range sites[:3] {
		s.demand(staysOut, "drain %s --yes", site)
		s.inflict("kill %s", site)
	}
	s.inflict("kill sea")
	s.await(1) // with one voter, both twins have the same terms
	twin := s.dir + ".twin"
	must(s.stop(syscall.SIGTERM))
	must(copyWhole(s.dir, twin))
	must(s.start())
	s.exchange(scrubbed, "TRANSFER t a b 66 => :34")
	s.wait(2, 2)
	must(s.stop(syscall.SIGTERM))
	must(os.Rename(s.dir, s.dir+".forged"))
	must(os.Rename(twin, s.dir))
	must(s.start())
	s.exchange(scrubbed, "TRANSFER t a b 10 => :90")
	s.await(2)
	s.wait(5, 5)
	for _, site := range sites[:3] {
		s.inflict("kill %s", site)
	}
	for _, store := range s.processes("sea", "store") {
		s.inflict("kill %s", store)
		must(os.RemoveAll(filepath.Join(s.dir, store)))
		must(os.Rename(filepath.Join(s.dir+".forged", store), filepath.Join(s.dir, store)))
	}
	s.startAll("sea")
	s.wait(3, 3)
	report, passed := s.scrub()
	s.check(scrubbed, !passed && report.Disputed > 0 && report.Repairing+report.Repaired == 0, "two copies of one site against one: %+v", report)
	s.startAll(sites...)
	s.undrainAll()
	s.settle()
	s.check(scrubbed, eventually(time.Minute, func() bool { report, passed = s.scrub(); return passed && report.Last.Differing == 0 }), "four copies against two: %+v", report)
	for _, site := range sites[:4] {
		s.demand(staysOut, "drain %s --yes", site)
		s.inflict("kill %s", site)
	}
	s.exchange(scrubbed, "BALANCE a b | TRANSFER t a b 10 => [[:90 :0] [:10 :0]] | :90")
}
