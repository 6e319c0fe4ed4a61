package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// apart is the time between failures for which the promises are made.
const apart = 15 * time.Second

// A stage is what a story acts on: a demo, and the record of what was done to it.
type stage struct {
	*demo
	*verdict
	*history
	*rand.Rand
	crowd *crowd
}

// colleague is the same stage, for another goroutine to give orders on.
func (s *stage) colleague() *stage {
	other := *s
	other.Rand = rand.New(rand.NewPCG(s.Uint64(), 0))
	return &other
}

// An abort ends a story that cannot go on. It travels as a panic, so that stories read as plain lists of steps.
type abort struct{ error }

func must(err error) {
	if err != nil {
		panic(abort{err})
	}
}

func (s *stage) note(format string, args ...any) {
	s.say("%6.1f s  %s", s.now().Seconds(), fmt.Sprintf(format, args...))
}

// inflict runs one `holdout fault`, and notes when a gateway is out.
func (s *stage) inflict(format string, args ...any) {
	words := fmt.Sprintf(format, args...)
	s.note("%s", words)
	verb, target, _ := strings.Cut(words, " ")
	gateways, began := s.gatewaysOf(target), s.now()
	mark := func(kind string, from, to time.Duration, verbs ...string) {
		for _, gateway := range gateways {
			if slices.Contains(verbs, verb) {
				s.mark(window{kind, gateway, from, to})
			}
		}
	}
	mark(gatewayDown, began, math.MaxInt64, "kill", "stop", "pause")
	s.ClocksMoved = s.ClocksMoved || verb == "clock"
	if err := s.fault(words); err != nil && !s.hasLeft(target) {
		must(err)
	}
	s.noteFault(words, began, s.now())
	mark(gatewayStops, began, s.now(), "stop")
	mark(gatewayKilled, s.now(), s.now(), "kill", "stop")
	for i, w := range s.Windows {
		if (verb == "start" || verb == "resume") && slices.Contains(gateways, w.What) && w.To == math.MaxInt64 {
			s.Windows[i].To = s.now()
		}
	}
}

// gatewaysOf names the gateways that a fault at a place or a process strikes.
func (d *demo) gatewaysOf(target string) (gateways []string) {
	for _, process := range d.processes("", "gateway") {
		if process == target || strings.HasPrefix(process, target+"/") {
			gateways = append(gateways, gatewayName(process))
		}
	}
	return gateways
}

// hasLeft reports whether the target is a store that was drained away just as a fault was meant for it.
func (s *stage) hasLeft(target string) bool {
	return strings.Contains(target, "/store-") && eventually(2*time.Second, func() bool { return len(s.dirs(target)) == 0 })
}

var undo = map[string]string{"kill": "start", "pause": "resume", "isolate": "heal"}

// expect lets time pass, in which the cluster owes what the kind of window says.
func (s *stage) expect(kind, what string, length time.Duration) {
	from := s.now()
	time.Sleep(length)
	if kind == noQuorum {
		now, err := s.status()
		s.check(statusTrue, err == nil && !now.Writable, "%s: %+v %v", what, now, err)
		s.judgeReadiness(false)
	}
	s.mark(window{kind, what, from, s.now()})
}

// lose takes out one site, and waits until the next failure is allowed.
func (s *stage) lose(verb, site string) {
	s.inflict("%s %s", verb, site)
	s.expect(siteLost, verb+" "+site, apart)
	now, err := s.status()
	s.check(regrowth, err == nil && now.Writable && !slices.Contains(now.Voters, site) && now.Sites[site].State == "down",
		"15 s after %s %s: %+v %v", verb, site, now, err)
}

// killAtOnce sends all the signals together, well within the time that it takes to drop a site.
func (s *stage) killAtOnce(targets ...string) {
	s.note("kill %v at once", targets)
	s.atOnce("kill %s", targets)
}

// atOnce runs a fault for each of the targets, side by side.
func (s *stage) atOnce(format string, targets []string) {
	results, began := make(chan error, len(targets)), s.now()
	defer func() { s.noteFault(format, began, s.now()) }()
	for _, target := range targets {
		go func() { results <- s.fault(fmt.Sprintf(format, target)) }()
	}
	for range targets {
		must(<-results)
	}
}

func (s *stage) startAll(targets ...string) {
	for _, target := range targets {
		s.inflict("start %s", target)
	}
}

// await waits until the cluster is writable with so many voters. The longest documented damping is 30 s.
func (s *stage) await(voters int) (now status) {
	ok := eventually(90*time.Second, func() bool {
		now, _ = s.status()
		voting := 0
		for _, site := range now.Sites {
			if site.State == "voting" {
				voting++
			}
		}
		return now.Writable && now.Leader != "" && len(now.Voters) == voters && voting == voters
	})
	if !ok {
		text, _ := s.holdout("status", "--dir", s.dir)
		s.check(regrowth, false, "not writable with %d voters after 90 s:\n%s", voters, text)
		must(fmt.Errorf("the story cannot go on"))
	}
	s.check(regrowth, true, "")
	s.note("%s leads %v, panel %v", now.Leader, now.Voters, now.Panel)
	return now
}

// leader is the site that leads, or any if none does.
func (s *stage) leader() string {
	if now, _ := s.status(); now.Leader != "" {
		return now.Leader
	}
	return pick(s.Rand, s.places("log")...)
}

// shuffled is the places in a seeded order, less some.
func (s *stage) shuffled(places []string, less ...string) []string {
	order := slices.Clone(places)
	s.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	return slices.DeleteFunc(order, func(place string) bool { return slices.Contains(less, place) })
}

// split cuts every link between two sides.
func (s *stage) split(left, right []string) {
	s.note("split %v from %v", left, right)
	var links []string
	for _, a := range left {
		for _, b := range right {
			links = append(links, a+" "+b)
		}
	}
	s.atOnce("cut %s", links)
}

func (s *stage) wait(least, most float64) {
	time.Sleep(time.Duration((least + s.Float64()*(most-least)) * float64(time.Second)))
}

// The disk faults act on a target that is down.

func (s *stage) empty(target string) {
	s.note("empty the disk of %s", target)
	for _, dir := range s.dirs(target) {
		must(os.RemoveAll(dir))
		must(os.Mkdir(dir, 0o755))
	}
}

func (s *stage) snapshot(target, name string) {
	for _, dir := range s.dirs(target) {
		must(os.RemoveAll(dir + "." + name))
		must(os.CopyFS(dir+"."+name, os.DirFS(dir)))
	}
}

func (s *stage) restore(target, name string) {
	s.note("put the %s disk into %s", name, target)
	for _, dir := range s.dirs(target) {
		must(os.RemoveAll(dir))
		if err := os.Rename(dir+"."+name, dir); !os.IsNotExist(err) { // a store that is newer than the snapshot starts empty
			must(err)
		}
	}
}

// garble flips a few bits in the largest file of a process.
func (s *stage) garble(target string) {
	var largest string
	var size int64
	must(filepath.Walk(s.dirs(target)[0], func(path string, info os.FileInfo, err error) error {
		if err == nil && !info.IsDir() && info.Size() > size {
			largest, size = path, info.Size()
		}
		return err
	}))
	s.flipBits(largest, 20)
}

// garbleAnything flips a bit in any file of a process, and starts it. If it then stops, it gets an empty disk, as the runbook says.
func (s *stage) garbleAnything(target string) {
	var files []string
	for _, dir := range s.dirs(target) {
		must(filepath.Walk(dir, func(path string, info os.FileInfo, err error) error {
			if err == nil && !info.IsDir() && info.Size() > 0 {
				files = append(files, path)
			}
			return err
		}))
	}
	if len(files) == 0 {
		return
	}
	s.flipBits(pick(s.Rand, files...), 1)
	err := s.fault("start " + target)
	if s.wait(3, 3); !running(s.pid(target)) {
		s.note("%s does not run: %v", target, err)
		s.empty(target)
	}
}

func (s *stage) flipBits(file string, bits int) {
	s.note("garble %s", file)
	data, err := os.ReadFile(file)
	must(err)
	for range bits {
		data[s.IntN(len(data))] ^= 1
	}
	must(os.WriteFile(file, data, 0o644))
}

// watchStatus asks for the status every second, whatever else is going on.
func (s *stage) watchStatus(ctx context.Context) {
	leaders := map[int]string{}
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		asked := s.now()
		now, err := s.status()
		took := s.now() - asked
		s.check(statusTrue, err == nil && took <= 2*time.Second, "at %v it took %v: %v", asked, took, err)
		s.check(statusTrue, now.Term < 1<<53, "JavaScript would round the term %d", now.Term)
		if now.Leader != "" {
			earlier, known := leaders[now.Term]
			s.check(statusTrue, !known || earlier == now.Leader, "both %s and %s led term %d", earlier, now.Leader, now.Term)
			leaders[now.Term] = now.Leader
		}
	}
}
