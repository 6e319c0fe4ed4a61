package main

// A machine that stands still breaks no promise. So the limits on waits count only the time in which the recorder
// itself could run. A server that is slow or paused by itself gets no excuse, and no stall excuses a wrong answer.

import (
	"fmt"
	"slices"
	"strings"
	"sync"
)

const shortestStall = 250 * ms

// A pulse notices when this process is kept from running.
type pulse struct {
	mu     sync.Mutex
	last   int64
	stalls []*Mark
}

func (s *Story) watchStalls() {
	for ; !s.ended.Load(); sleep(.02) {
		s.beat()
	}
}

// ranSince is the time since a moment, without the stalls. Whoever wakes first from a stall records it.
func (s *Story) ranSince(from int64) int64 {
	now, stalls := s.beat()
	return unstalled(stalls, from, now)
}

func (s *Story) beat() (now int64, stalls []*Mark) {
	p := &s.pulse
	p.mu.Lock()
	defer p.mu.Unlock()
	if now = s.rec.now(); now-p.last > shortestStall {
		p.stalls = append(p.stalls, s.mark(Mark{Kind: "stall", From: p.last, To: now}))
	}
	p.last = now
	return now, p.stalls
}

// letRun gives the cluster so many seconds, however long the machine stalls meanwhile.
func (s *Story) letRun(seconds float64) {
	for from := s.rec.now(); s.ranSince(from) < int64(seconds*1e6); {
		sleep(.02)
	}
}

// despiteStalls runs an operator's command. A long stall is a fault like any other: it can cost an election, and a command that it
// strikes takes the processes for dead. So the command waits for the 10 s of promise B5 after one, and is
// repeated if one can explain its failure. Any other failure is final, and so is the third.
func (s *Story) despiteStalls(command func() (string, bool)) (string, bool) {
	for try := 1; ; try++ {
		last := s.lastLongStall()
		if last != nil {
			s.letRun(10 - float64(s.ranSince(last.To))/1e6)
		}
		out, ok := command()
		if struck := s.lastLongStall(); ok || struck == last || try == 3 || !stallExplains(out, s.ranSince(struck.To)) {
			return out, ok
		}
		s.note("a command failed across a stall, and is repeated: %s", clip(out, 200))
	}
}

// stallExplains judges a command's failure, so long after a stall ended. No stall explains
// a crash, or a failure after the 20 s in which the cluster must be back from any fault.
func stallExplains(output string, after int64) bool {
	return after <= 20*sec && !strings.Contains(output, "panic: ") && !strings.Contains(output, "fatal error: ")
}

func (s *Story) lastLongStall() *Mark {
	_, stalls := s.beat()
	for _, m := range slices.Backward(stalls) {
		if m.To-m.From >= 2*shortestStall {
			return m
		}
	}
	return nil
}

func (j *Judge) ran(from, to int64) int64 { return unstalled(j.stalls, from, to) }

// unstalled is the time from one moment to another, without the stalls.
func unstalled(stalls []*Mark, from, to int64) int64 {
	length := to - from
	for _, m := range stalls {
		length -= max(0, min(m.To, to)-max(m.From, from))
	}
	return length
}

// stalled tells the reader of a finding how much of its time did not count.
func (j *Judge) stalled(from, to int64) string {
	if lost := to - from - j.ran(from, to); lost > 0 {
		return fmt.Sprintf(" (the recorder itself stalled for %d ms then)", lost/ms)
	}
	return ""
}
