package main

import (
	"os"
	"path/filepath"
	"slices"
)

// These stories force more than one recovery.

// rivals recovers twice. The first founder is lost before any other survivor hears of it, and comes back much later.
// It has the higher host number and the faster clock, in case either should decide.
func rivals(s *stage) {
	s.boot("")
	order := s.shuffled(sites)
	pair := slices.DeleteFunc(slices.Clone(sites), func(site string) bool { return !slices.Contains(order[:2], site) })
	first, unaware := pair[1], append([]string{pair[0]}, entries...)
	transfers := s.leaveBehind(order[:2], order[2:], "kill", nil)
	s.killAtOnce(unaware...)
	s.inflict("clock %s --step=1h", first)
	putBack := s.keepClusterFile()
	_, outcome := s.confirm("recover", asked)
	s.wait(3, 3)
	s.inflict("kill %s", first)
	outcome()
	putBack()
	s.startAll(unaware...)
	s.wait(2, 2)
	_, kept := s.forceRecovery(transfers, "")
	s.endure(func(s *stage) {
		s.inflict("heal")
		s.startAll(sites...)
		s.wait(5, 5)
		s.leaveOnly(recovered, first, kept)
	})
}

// keepClusterFile lets a story undo the demo's spreading of news through that file, which nobody does for real machines.
func (s *stage) keepClusterFile() (putBack func()) {
	file := filepath.Join(s.dir, "cluster.toml")
	text, err := os.ReadFile(file)
	must(err)
	return func() { must(os.WriteFile(file, text, 0o644)) }
}

// secondTry loses the founder just after the order, before it has refilled the survivor that was ahead of it, and recovers again.
func secondTry(s *stage) {
	s.boot("")
	order := s.shuffled(sites)
	transfers := s.leaveBehind(order[:2], order[2:], "kill", nil)
	s.split(order[:1], order[1:2])
	first, putBack := order[0], s.keepClusterFile()
	_, outcome := s.confirm("recover --from "+first, asked)
	s.check(recovered, outcome() == nil, "the first recovery failed")
	s.wait(3, 3)
	s.inflict("kill %s", first)
	s.wait(3, 3)
	if _, err := s.operate("recover --dry-run"); err != nil {
		s.inflict("kill %s", order[1])
		s.takeBack(order[1])
		putBack()
		s.startAll(order[1])
		s.wait(3, 3)
	}
	s.forceRecovery(transfers, "")
}

// twice recovers from one survivor, and much later from the other. Only then do the first voters return, two eras behind,
// with writes at positions that the log has long since passed, and trimmed.
func twice(s *stage) {
	s.boot(smallLog)
	order := s.shuffled(sites)
	transfers := s.leaveBehind(order[:2], order[2:], "kill", nil)
	_, kept := s.forceRecovery(transfers, "--from "+order[0])
	s.undrainAll()
	s.await(2)
	writers := &crowd{history: s.history, dial: s.dial}
	for _, gateway := range slices.Repeat(entries, 3) {
		writers.spawn("probe", gateway, prober)
	}
	s.wait(12, 12)
	s.fillLog()
	s.lose("isolate", order[1])
	writers.sendHome()
	s.inflict("kill %s", order[0])
	s.inflict("heal")
	s.wait(3, 3)
	_, outcome := s.confirm("recover", asked)
	s.check(recovered, outcome() == nil, "the second recovery failed")
	s.demand(recovered, "resume-expiry")
	s.endure(func(s *stage) {
		s.startAll(sites...)
		s.leaveOnly(recovered, order[4], kept)
	})
}

// takeBack follows the documents' steps to go back to what was set aside.
func (s *stage) takeBack(site string) {
	for _, dir := range s.dirs(site) {
		for aside, place := range map[string]string{"wal-lost-*": "wal", "lost-*": "data"} {
			if found, _ := filepath.Glob(filepath.Join(dir, aside)); len(found) > 0 {
				must(os.RemoveAll(filepath.Join(dir, place)))
				must(os.Rename(found[0], filepath.Join(dir, place)))
			}
		}
		must(os.Remove(filepath.Join(dir, "layout.json")))
	}
}
