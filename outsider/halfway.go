package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// halfway interrupts a recovery: the founder dies before any other log hears of it, and the old voters return.
// They may acknowledge nothing, since the founder might undo it. Then the operator takes one of the documents' three ways out,
// which returns whether the old voters' writes must all be there.
func halfway(interrupt func(s *stage, founder string), wayOut func(s *stage, founder string) (whole bool)) func(*stage) {
	return func(s *stage) {
		s.boot("")
		order := s.shuffled(sites)
		founder, voters := order[0], order[1:]
		transfers := s.leaveBehind(order[:1], voters, "kill", nil)
		s.inflict("isolate %s", founder)
		s.wait(3, 3)
		putBack := s.keepClusterFile()
		interrupt(s, founder)
		putBack()
		s.inflict("heal")
		s.startAll(voters...)
		s.wait(5, 5)
		s.check(recovered, !s.writesResume(), "the old voters take writes that %s will undo", founder)
		s.check(recovered, strings.Contains(s.headline(), "unfinished"), "status does not say what is wrong: %s", s.headline())
		s.refuse(recovered, "recover --abandon")
		whole := wayOut(s, founder)
		s.check(recovered, eventually(apart, s.writesResume), "no write after the way out: %s", s.headline())
		s.demand(recovered, "resume-expiry")
		kept := s.readCut(transfers)
		lost := kept.judge(s.verdict, recovered, 0, s.now())
		s.check(recovered, whole == (lost == 0), "%d acknowledged transfers were lost", lost)
		s.endure(func(s *stage) {
			s.startSurvivors()
			s.leaveOnly(recovered, founder, kept)
		})
	}
}

var removedStore = regexp.MustCompile(`/store-\d+ has left cluster .*recovery`)

// startSurvivors starts every site. The old voters may have removed a store that the recovery has kept.
// Only that may refuse, and only until it has the cluster file that its message asks for.
func (s *stage) startSurvivors() {
	for _, site := range sites {
		s.note("start %s", site)
		err := s.fault("start " + site)
		if err != nil && removedStore.MatchString(err.Error()) {
			file := s.demand(recovered, "layout")
			must(os.WriteFile(filepath.Join(s.dir, "cluster.toml"), []byte(file), 0o644))
			err = s.fault("start " + site)
		}
		must(err)
	}
}

// beforeTheOrder takes the folder from under the founder's log, so that it answers to the last, but cannot keep the order.
func beforeTheOrder(s *stage, founder string) {
	folder := s.dirs(founder + "/log")[0]
	_, outcome := s.confirm("recover --from "+founder, func(warning string) string {
		must(os.Rename(folder, folder+".away"))
		return asked(warning)
	})
	s.check(recovered, outcome() != nil, "it succeeded, though %s could not keep the order", founder)
	s.inflict("kill %s", founder)
	must(os.Rename(folder+".away", folder))
}

func afterTheOrder(s *stage, founder string) {
	layout := func() []byte {
		text, _ := os.ReadFile(filepath.Join(s.dirs(founder + "/log")[0], "layout.json"))
		return text
	}
	before := layout()
	_, outcome := s.confirm("recover --from "+founder, asked)
	if !eventually(apart, func() bool { return !bytes.Equal(layout(), before) }) {
		must(fmt.Errorf("%s got no order: %w", founder, outcome()))
	}
	s.inflict("kill %s", founder)
	outcome()
}

// finish starts the founder again. It has restarted as a quorum by itself, so only an operator can speak for its disk.
func finish(s *stage, founder string) bool {
	s.inflict("isolate %s", founder)
	s.startAll(founder)
	s.wait(2, 2)
	s.refuse(recovered, "recover --abandon")
	s.inflict("heal")
	s.wait(5, 5)
	s.check(recovered, !s.writesResume(), "%s takes writes on the word of its own disk", founder)
	s.check(vouched, strings.Contains(s.headline(), "`holdout vouch "+founder+"`"), "status names no command: %s", s.headline())
	s.demand(vouched, "vouch %s --yes", founder)
	return false
}

// abandon needs the founder's word that it has no order.
func abandon(s *stage, founder string) bool {
	s.startAll(founder)
	s.wait(2, 2)
	s.demand(recovered, "recover --abandon")
	return true
}

// outrank recovers from the old voters' leader, while the founder is still away.
func outrank(s *stage, founder string) bool {
	leader := s.leader()
	for _, site := range s.shuffled(sites, leader, founder) {
		s.inflict("pause %s/log", site)
	}
	s.wait(3, 3)
	_, outcome := s.confirm("recover --from "+leader, asked)
	s.check(recovered, outcome() == nil, "the recovery from %s failed", leader)
	for _, site := range s.shuffled(sites, founder) {
		s.inflict("resume %s", site)
	}
	return true
}
