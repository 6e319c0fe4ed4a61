package main

import (
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"time"
)

// forgery plants a wrong copy whose checksums are right: a store from a twin of the cluster, which took another turn.
func forgery(s *stage) {
	s.flags = []string{"--no-delay"}
	must(s.start())
	must(s.stop(syscall.SIGTERM))
	// Terms leap at a restart, and have marks since format 6. So only twins that part before their first election, in format 5, have the same.
	file := filepath.Join(s.dir, "cluster.toml")
	text, err := os.ReadFile(file)
	must(err)
	must(os.WriteFile(file, regexp.MustCompile(`(?m)^format = \d+`).ReplaceAll(text, []byte("format = 5")), 0o644))
	s.formatAnew()
	twin := s.dir + ".twin"
	must(copyWhole(s.dir, twin))
	pay := func(transfer exchange) {
		must(s.start())
		s.exchange(scrubbed, "OPEN a 100 | OPEN b 0 | "+transfer)
		s.demand(reshaped, "store copies sea 2 --yes")
		s.wait(4, 4)
	}
	pay("TRANSFER t a b 66 => :1 | :1 | :34")
	for _, store := range s.processes("sea", "store") {
		s.inflict("stop %s", store)
	}
	must(s.stop(syscall.SIGTERM))
	must(os.Rename(s.dir, s.dir+".forged"))
	must(os.Rename(twin, s.dir))
	pay("TRANSFER t a b 10 => :1 | :1 | :90")
	s.demand(upgraded, "finish-upgrade --yes")
	s.wait(15, 15) // for that term to outgrow the twin's
	for _, site := range sites[:3] {
		s.demand(staysOut, "drain %s --yes", site)
		s.inflict("kill %s", site)
	}
	s.await(2)
	s.wait(5, 5)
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

// formatAnew takes a demo that has stopped back to before its first start.
func (s *stage) formatAnew() {
	for _, name := range s.processes("", "") {
		s.empty(name)
		if role := filepath.Base(name); role == "log" || role == "witness" {
			_, err := s.holdout("format", name, "--cluster", filepath.Join(s.dir, "cluster.toml"), "--dir", filepath.Join(s.dir, name))
			must(err)
		}
	}
}
