package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// underLoad makes a story of some faults.
func underLoad(faults func(*stage), settings string) func(*stage) {
	return func(s *stage) {
		s.boot(settings)
		s.endure(faults)
	}
}

// withFlags starts the story's demo with these flags.
func withFlags(flags string, play func(*stage)) func(*stage) {
	return func(s *stage) {
		s.flags = strings.Fields(flags)
		play(s)
	}
}

func (s *stage) boot(settings string) {
	must(s.start())
	if settings != "" {
		must(s.configure(settings))
	}
	s.await(5)
}

// endure plays the faults under load, waits until the cluster is whole, restarts the demo, reads everything back, and judges.
func (s *stage) endure(faults func(*stage)) {
	s.prepare(slices.Concat(bankSetup(), scanSetup()))
	flood := s.startFlood()
	ctx, cancel := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	watching.Go(func() { s.watchStatus(ctx) })
	s.crowd = &crowd{history: s.history, dial: s.dial}
	for i, gateway := range entries {
		s.crowd.join(gateway, entries[(i+1)%len(entries)])
	}
	s.try(func(s *stage) {
		s.wait(4, 6)
		faults(s)
		s.settle()
		s.judgeReadiness(true)
	})
	cancel()
	flood.recede()
	s.crowd.sendHome()
	watching.Wait()
	s.try((*stage).compareCopies)
	stopped := s.now()
	must(s.stop(syscall.SIGTERM))
	must(s.start())
	s.noteRestart(stopped, s.now())
	must(readBack(s.auditor(s.history)))
	must(flood.audit())
	must(s.stop(syscall.SIGTERM))
	s.note("judging %d ops", len(s.Ops))
	judge(s.verdict, s.history)
}

func (s *stage) prepare(setup []command) {
	c := s.open("den")
	defer c.Close()
	if r := c.do(multi("", "", setup...).wire()...); r.Kind != '*' {
		must(fmt.Errorf("setting up: %v", r))
	}
}

// auditor is a client at den, which no story retires.
func (s *stage) auditor(h *history) *client { return &client{history: h, gateway: "den", dial: s.dial} }

// open connects to a gateway without recording.
func (s *stage) open(gateway string) *conn {
	c, err := s.dial(gateway)
	must(err)
	return c
}

// A scrubReport is what `holdout scrub --json` prints.
type scrubReport struct {
	Last                          struct{ Partitions, Copies, Differing int }
	Repairing, Disputed, Repaired int
}

// read skips the lines of progress, and reports whether there was a report.
func (r *scrubReport) read(out string) bool {
	start := strings.IndexByte(out, '{')
	return start >= 0 && json.NewDecoder(strings.NewReader(out[start:])).Decode(r) == nil
}

// scrub runs one pass, and reports whether it exited with 0. A change of leader ends a pass, so it may take a few tries.
func (s *stage) scrub() (report scrubReport, passed bool) {
	var out string
	var err error
	for range 3 {
		if out, err = s.operate("scrub --json"); report.read(out) {
			return report, err == nil
		}
	}
	must(fmt.Errorf("scrub: %w: %s", err, out))
	return
}

// compareCopies matters because clients read only the leader's copy: the audit says nothing of the others.
func (s *stage) compareCopies() {
	report, passed := s.scrub()
	judgeCopies(s.verdict, report, passed, len(s.places("log")))
}

func judgeCopies(v *verdict, r scrubReport, passed bool, sites int) {
	v.check(copiesAgree, passed && r.Last.Copies >= sites*partitions && r.Last.Differing+r.Repairing+r.Disputed+r.Repaired == 0, "%+v", r)
}

// operate runs an operator's command on the demo.
func (s *stage) operate(format string, args ...any) (string, error) {
	words := cmd(format, args...)
	s.note("holdout %s", strings.Join(words, " "))
	out, err := s.run(3*time.Minute, "", append(words, "--dir", s.dir)...)
	if err != nil {
		s.note("  %v: %.400s", err, lastLine(out))
	}
	s.check(noCrash, !crash.MatchString(out), "holdout %v: %s", words, out)
	return out, err
}

// demand runs a command that the documents say must succeed, and refuse one that they say must not.
func (s *stage) demand(p promise, format string, args ...any) string {
	out, err := s.operate(format, args...)
	s.check(p, err == nil, "holdout %v: %v: %.600s", cmd(format, args...), err, out)
	return out
}

func (s *stage) refuse(p promise, format string, args ...any) {
	out, err := s.operate(format, args...)
	s.check(p, err != nil && err != errHung, "holdout %v was not refused: %v: %.600s", cmd(format, args...), err, out)
}

// confirm runs a command that asks, lets things happen while the operator reads, and then types the phrase.
// It returns the warning at once, and the outcome when the command has ended.
func (s *stage) confirm(words string, phrase func(warning string) string) (warning string, outcome func() error) {
	s.note("holdout %s", words)
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	c := exec.CommandContext(ctx, s.binary, cmd("%s --dir %s", words, s.dir)...)
	keyboard, err := c.StdinPipe()
	must(err)
	printed, err := c.StdoutPipe()
	must(err)
	c.Stderr = c.Stdout
	must(c.Start())
	screen := bufio.NewReader(printed)
	for err == nil && !strings.HasSuffix(warning, "to go on:") {
		var more string
		more, err = screen.ReadString(':')
		warning += more
	}
	if err == nil {
		fmt.Fprintln(keyboard, phrase(warning))
	}
	return warning, func() error {
		defer cancel()
		rest, _ := io.ReadAll(screen)
		s.note("  %s", lastLine(warning+string(rest)))
		return c.Wait()
	}
}

// calmly does work that no client may notice. The time after it is for the commands that it left in flight.
func (s *stage) calmly(what string, work func()) {
	from := s.now()
	work()
	s.mark(window{plannedWork, what, from, s.now()})
	s.wait(2, 2)
}

func lastLine(text string) string {
	text = strings.TrimSpace(text)
	return text[strings.LastIndexByte(text, '\n')+1:]
}

var (
	crash    = regexp.MustCompile(`(?m)^(panic: |fatal error: ).*(\n.*){0,12}`)
	stopping = regexp.MustCompile(`(?m)^holdout: .*`)
)

// judgeLogs looks for crashes, which a story that restarts things would otherwise hide.
func (s *stage) judgeLogs() {
	logs, _ := filepath.Glob(filepath.Join(s.dir, "logs", "*"))
	for _, name := range append(logs, s.dir+".out") {
		text, _ := os.ReadFile(name)
		s.check(noCrash, !crash.Match(text), "%s: %s", name, crash.Find(text))
		if last := stopping.Find(text); last != nil {
			s.say("%s once ended with: %.300s", filepath.Base(name), last)
		}
	}
}

var prompt = regexp.MustCompile(`Type "(.*)" to go on:`)

// asked is the phrase that a warning asks for.
func asked(warning string) string { return prompt.FindStringSubmatch(warning)[1] }
