package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

type backup struct {
	folder   string
	from, to time.Duration
}

// backups takes slow ones while their site moves partitions and things fail. One may fail, but none may be wrong.
func backups(s *stage) {
	s.boot(smallLog)
	s.exchange(backedUp, "OPEN payer 100 | OPEN payee 0 | TRANSFER paid payer payee 10 | TRANSFER dear payer payee 999 | HOLD open payer payee 5 => :1 | :1 | :90 | -NOFUNDS... | :85")
	clerks := s.startLedger()
	var taken []backup
	s.endure(func(s *stage) {
		defer clerks.sendHome()
		s.wait(10, 10)
		for i := range 8 {
			if b, ok := s.backUpAmidFaults(fmt.Sprint(s.dir, ".backup-", i), i == 0); ok {
				taken = append(taken, b)
			}
			s.settle()
		}
		taken = append(taken, s.backUpLeaderless(s.dir+".backup-last"))
	})
	s.note("%d of 9 backups were completed", len(taken))
	s.judgeLogs()
	must(os.Rename(s.dir, s.dir+".original"))
	for _, b := range taken {
		s.flags = cmd("--restore %s --no-delay %s", b.folder, pick(s.Rand, "--stores 1", "--stores 3", "--copies 2"))
		must(s.start())
		s.readCut(clerks.history.Ops).judge(s.verdict, backedUp, b.from, b.to)
		s.exchange(backedUp, `TRANSFER paid payer payee 10 | TRANSFER dear payer payee 999 | CAPTURE open 2 | BALANCE payer payee => :90 | -NOFUNDS... | :2 | [[:88 :0] [:12 :0]]`)
		must(s.stop(syscall.SIGTERM))
		s.judgeLogs()
		must(os.RemoveAll(s.dir))
	}
	if len(taken) > 0 {
		s.spoilBackup(taken[0].folder)
	}
}

func (s *stage) backUpAmidFaults(folder string, calm bool) (b backup, ok bool) {
	site := pick(s.Rand, sites...)
	s.reshape(site, 1, 2)
	s.wait(0, 2)
	stale := !calm && s.IntN(4) == 0
	if stale { // it cannot know that it is behind
		s.inflict("isolate %s", site)
		s.wait(0.2, 0.5)
	}
	b = backup{folder: folder, from: s.now()}
	done := make(chan error)
	go func() {
		_, err := s.operate("backup %s --from %s --rate 1", folder, site)
		done <- err
	}()
	if !calm {
		s.wait(0, 2)
		s.jolt(pick(s.Rand, site, s.leader()))
		s.inflict("heal")
	}
	err := <-done
	b.to = s.now()
	out, unsound := s.holdout("backup", "verify", folder)
	s.check(backedUp, (err == nil) == (unsound == nil), "the backup ended with %v, but verify says %v: %s", err, unsound, out)
	return b, err == nil
}

// backUpLeaderless has only a site that was dropped to read from. That needs the flag, and is still one instant.
func (s *stage) backUpLeaderless(folder string) backup {
	order := s.shuffled(sites)
	b := backup{folder: folder, from: s.now() - 5*time.Second} // the lag bound
	s.lose("isolate", order[0])
	b.to = s.now()
	s.killAtOnce(order[1:]...)
	s.refuse(backedUp, "backup %s.refused", folder)
	s.demand(backedUp, "backup %s --leaderless", folder)
	s.inflict("heal")
	s.startAll(sites...)
	return b
}

// spoilBackup damages one file in a few ways. None may be verified or restored.
func (s *stage) spoilBackup(folder string) {
	name := filepath.Join(folder, fmt.Sprintf("partition-%03d", s.IntN(partitions-1)))
	whole, err := os.ReadFile(name)
	must(err)
	other, err := os.ReadFile(filepath.Join(folder, "partition-255"))
	must(err)
	flipped := slices.Clone(whole)
	flipped[s.IntN(len(flipped))] ^= 4
	for _, spoilt := range [][]byte{flipped, whole[:len(whole)/2], other, append(whole, 0)} {
		must(os.WriteFile(name, spoilt, 0o644))
		_, err := s.holdout("backup", "verify", folder)
		s.check(backedUp, err != nil, "a damaged backup was verified")
		out, err := s.holdout(cmd("demo --dir %s --base-port %d --restore %s", s.dir, s.port, folder)...)
		s.check(backedUp, err != nil && err != errHung, "a damaged backup was restored: %s", out)
		must(os.RemoveAll(s.dir))
	}
}

// revival makes a restored cluster earn its keep: a storm, an emptied site, new stores, and then the emptied site alone.
func revival(s *stage) {
	b, transfers := s.leaveOnlyABackup()
	s.flags = []string{"--restore", b.folder}
	must(s.start())
	s.flags = nil
	s.demand(backedUp, "resume-expiry")
	kept := s.readCut(transfers)
	kept.judge(s.verdict, backedUp, b.from, b.to)
	s.endure(func(s *stage) {
		site := s.leader()
		s.inflict("kill %s", site)
		s.empty(pick(s.Rand, site, site+"/store-0"))
		s.startAll(site)
		s.reshape(site, 2)
		s.rage(30*time.Second, site)
		s.leaveOnly(backedUp, site, kept)
	})
}

// leaveOnlyABackup backs up a demo under the ledger's load, and destroys it.
func (s *stage) leaveOnlyABackup() (backup, []op) {
	s.boot("")
	clerks, b := s.startLedger(), backup{folder: s.dir + ".backup"}
	s.wait(5, 5)
	b.from = s.now()
	s.demand(backedUp, "backup %s", b.folder)
	b.to = s.now()
	clerks.sendHome()
	must(s.stop(syscall.SIGTERM))
	must(os.RemoveAll(s.dir))
	return b, clerks.history.Ops
}

// restoreLater destroys the demo, and restores it from a backup after so many seconds.
func (s *stage) restoreLater(folder string, seconds float64, settings string) {
	must(s.stop(syscall.SIGTERM))
	s.judgeLogs()
	must(os.RemoveAll(s.dir))
	s.wait(seconds, seconds)
	s.flags = []string{"--restore", folder}
	must(s.start())
	s.flags = nil
	s.demand(backedUp, "resume-expiry")
	must(s.configure(settings))
}
