package main

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// The stories of this file force recoveries that something interrupts, or that follow each other.
// In each, sea and sjc survive, and the other three sites are the last voters.

var lastVoters = w("ash chi dal")

// leaveBehind cuts off sea and then sjc, lets the voters write on and give their last orders, and kills them.
func (s *Story) leaveBehind(lastOrders ...string) {
	s.mark(Mark{Kind: "other-keys"})
	for i, site := range w("sea sjc") {
		s.fillLog()
		s.fault("isolate " + site)
		s.settle(4 - i)
	}
	for _, order := range lastOrders {
		s.must("D44", order)
	}
	sleep(3)
	s.fault(each("kill", lastVoters...)...)
	s.fault("heal")
	s.refuse(2, "B4 D42")
	s.load.stop()
}

// fillLog writes more than a log of 2 MiB keeps.
func (s *Story) fillLog() {
	p, value := s.connect(1), make([]byte, 200<<10)
	defer p.Close()
	for range 20 {
		s.rnd.Read(value)
		p.ask("SET", "filler", string(value))
	}
}

// keepClusterFile lets a story undo the demo's rewriting of that file, which nobody does for a real machine that is away.
func (s *Story) keepClusterFile() (putBack func()) {
	s.shell("cp", s.dir+"/cluster.toml", s.work+"/old.toml")
	return func() { s.shell("cp", s.work+"/old.toml", s.dir+"/cluster.toml") }
}

// confirmAfter runs a command that asks for a phrase, and lets something happen while the operator reads its warning.
func (s *Story) confirmAfter(command string, meanwhile func()) (said string, ok bool) {
	s.mark(Mark{Kind: "operator", Text: command})
	ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second)
	defer cancel()
	c := exec.CommandContext(ctx, holdout, append(w(command), "--dir", s.dir)...)
	keyboard, _ := c.StdinPipe()
	printed, _ := c.StdoutPipe()
	c.Stderr = c.Stdout
	err := c.Start()
	screen, prompt := bufio.NewReader(printed), regexp.MustCompile(`Type "(.*)" to go on:`)
	for err == nil && !prompt.MatchString(said) {
		var more string
		more, err = screen.ReadString(':')
		said += more
	}
	if err != nil {
		s.abandon("`holdout %s` asked for no phrase: %v: %s", command, err, said)
	}
	meanwhile()
	fmt.Fprintln(keyboard, prompt.FindStringSubmatch(said)[1])
	rest, _ := io.ReadAll(screen)
	return string(rest), c.Wait() == nil
}

// finishAlone takes every site back, and then reads everything from one of them alone.
func (s *Story) finishAlone(site, promises string) {
	s.mend()
	s.resume(3, promises)
	s.rejoin(5, promises)
	s.scrub(promises)
	s.shrink(without(sites, site)...)
	s.finish(promises)
}

func recoverySecondTry(s *Story) {
	s.begin()
	s.leaveBehind()
	s.fault("cut sea sjc")
	putBack := s.keepClusterFile()
	s.force("--from sea")
	sleep(3)
	s.fault("kill sea")
	sleep(3)
	if _, ok := s.operate("", "recover --dry-run"); !ok { // the documented steps to go back to what was set aside
		s.fault("kill sjc")
		for _, part := range w("log store-0 store-1") {
			dir := filepath.Join(s.dir, "sjc", part)
			for aside, place := range map[string]string{"/wal-lost-*": "/wal", "/lost-*": "/data"} {
				if found, _ := filepath.Glob(dir + aside); len(found) > 0 {
					os.RemoveAll(dir + place)
					s.shell("mv", found[0], dir+place)
				}
			}
			os.Remove(dir + "/layout.json")
		}
		putBack()
		s.fault("start sjc")
		sleep(3)
	}
	kept, _ := s.force()
	s.afterCut(kept, "the second recovery", "D42")
	s.serve(3, "D42")
	s.finish("D42")
}

func recoveryCalledOff(s *Story) {
	s.begin()
	s.fault("isolate sea", "isolate sjc")
	s.settle(3)
	s.fault(each("kill", lastVoters...)...)
	s.refuse(3, "B4")
	said, ok := s.confirmAfter("recover", func() {
		s.fault(each("start", lastVoters...)...)
		s.resume(3, "")
	})
	s.seen(!ok, "D42", "the recovery went ahead, though every gateway knew of a leader: %s", said)
	s.mend()
	s.rejoin(5, "D4")
	s.finish("B14")
}

// recoveryMissingStore may be refused from sea, but that must not use up sjc.
func recoveryMissingStore(s *Story) {
	s.begin("log_size=2MiB")
	s.leaveBehind()
	s.comeBack("empty", "sea/store-0")
	sleep(3)
	from := "--from sea"
	if _, ok := s.operate("", "recover --dry-run "+from); !ok {
		from = "--from sjc"
	}
	s.note("it recovered %s", from)
	kept, _ := s.force(from)
	s.afterCut(kept, "the forced recovery", "D42")
	s.serve(3, "D42")
	s.finish("D42")
}

func recoveryNewerFile(s *Story) {
	s.begin()
	s.allowExits()
	s.leaveBehind("entry add bos --yes --no-wait", "store add sea --no-wait", "store add sjc --no-wait")
	s.fault("kill bos")
	s.fault(each("kill", "sea", "sjc", "nyc")...)
	s.fault(each("start", "sea", "sjc", "nyc")...)
	sleep(3)
	kept, _ := s.force("--from sea")
	s.forget("bos")
	s.afterCut(kept, "the forced recovery", "D42")
	if slices.ContainsFunc(s.processes(), func(p process) bool { return p.Name == "bos/witness" }) {
		s.fault("start bos")
	}
	s.finishAlone("chi", "D43")
}

// recoveryTwice brings the first voters back with writes at positions that the log has long since passed and trimmed.
func recoveryTwice(s *Story) {
	s.begin("log_size=2MiB")
	s.leaveBehind()
	kept, _ := s.force("--from sea")
	s.afterCut(kept, "the first recovery", "D42")
	s.settle(2)
	s.fillLog()
	s.fault("isolate sjc")
	s.settle(1)
	sleep(2)
	s.fault("kill sea")
	s.fault("heal")
	s.refuse(2, "B4 D42")
	s.load.stop()
	kept, _ = s.force()
	s.afterCut(kept, "the second recovery", "D42")
	s.finishAlone("chi", "D43")
}

func recoveryOutranked(s *Story) {
	s.begin()
	voters := without(sites, "sea")
	s.fault("isolate sea")
	s.settle(4)
	s.load.stop()
	whole := s.rec.now()
	s.fault(each("kill", voters...)...)
	sleep(3)
	putBack := s.keepClusterFile()
	layout := func() string { text, _ := os.ReadFile(s.dir + "/sea/log/layout.json"); return string(text) }
	before, killed := layout(), make(chan struct{})
	s.confirmAfter("recover --from sea", func() {
		go func() {
			defer close(killed)
			for end := s.rec.now() + 15*sec; layout() == before && s.rec.now() < end; {
				sleep(.02)
			}
			run(time.Minute, "", "fault", "--dir", s.dir, "kill", "sea")
		}()
	})
	if <-killed; layout() == before {
		s.abandon("sea got no order")
	}
	s.fault("kill sea") // again, for the record
	putBack()
	s.fault(append(each("start", voters...), "heal")...)
	sleep(5)
	taken := make(chan bool)
	for gw := range entries {
		p := s.connect(gw)
		go func() { taken <- p.ask("SET", "doomed", "1").S == "OK" }()
	}
	for range entries {
		s.seen(!<-taken, "D43", "the old voters took a write that sea may yet undo")
	}
	st := s.status()
	s.seen(strings.Contains(st.Reason+st.Remedy, "recover"), "D14", "status does not say that a recovery is in the way: %+v", *st)
	s.note("with the old voters back, %q leads: %s", st.Leader, clip(st.Reason, 300))
	leader := cmp.Or(st.Leader, voters[0]) // each of them has every write
	var others []string
	for _, site := range without(voters, leader) {
		others = append(others, site+"/log")
	}
	s.fault(each("stop", others...)...)
	sleep(3)
	s.force("--from " + leader)
	s.fault(each("start", others...)...)
	s.afterCut(whole, "the recovery from the old leader", "D42")
	s.finishAlone("sea", "D43")
}
