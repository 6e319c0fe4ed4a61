package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// In these stories nothing dies at first: a store is slow, or links are, or clients send more than the links carry.

// stutter pauses one of the leader's stores again and again, and compares the longest wait in each pause with that just before it.
// Then stores everywhere stutter through a storm, so that second copies are asked while they are behind, cut off or empty.
func stutter(s *stage) {
	const pause, allowed = 600 * time.Millisecond, 100 * time.Millisecond
	var pauses []time.Duration
	s.wait(10, 10)
	s.calmly("a store that stutters", func() {
		for range 11 {
			store := pick(s.Rand, s.processes(s.leader(), "store")...)
			s.wait(3, 4)
			pauses = append(pauses, s.now())
			s.inflict("pause %s", store)
			time.Sleep(pause)
			s.inflict("resume %s", store)
		}
	})
	var delays []time.Duration
	for _, at := range pauses {
		delays = append(delays, (s.longestWait(at, at+pause) - s.longestWait(at-2*pause, at-pause)).Round(time.Millisecond))
	}
	slices.Sort(delays) // the median, since the machine has pauses of its own
	s.note("the pauses added %v", delays)
	s.check(hedged, delays[len(delays)/2] <= allowed, "the pauses added %v to the longest wait", delays)

	ctx, cancel := context.WithCancel(context.Background())
	var stutterers sync.WaitGroup
	defer stutterers.Wait()
	defer cancel()
	for range 3 {
		other := s.colleague()
		stutterers.Go(func() {
			for ctx.Err() == nil {
				store := pick(other.Rand, other.processes(pick(other.Rand, other.leader(), pick(other.Rand, sites...)), "store")...)
				other.fault("pause " + store) // it may be dead
				other.wait(0, 0.4)
				other.fault("resume " + store)
				other.wait(0, 0.3)
			}
		})
	}
	s.rage(90*time.Second, pick(s.Rand, sites...))
}

// longestWait is that of the small reads and writes which were sent in a time.
func (h *history) longestWait(from, to time.Duration) (longest time.Duration) {
	for _, ops := range h.groups("mixed") {
		for _, o := range ops {
			if from <= o.Call && o.Call < to {
				longest = max(longest, o.Return-o.Call)
			}
		}
	}
	return longest
}

// distant makes most places slow to hear from, and then quick again, while many holds are open.
// A leader that took their late word for the time would fall behind, and then leap past the holds' deadlines.
func distant(s *stage) {
	for range 90 {
		s.crowd.spawn("hold", pick(s.Rand, entries...), holder)
	}
	for _, voters := range []int{5, 2, 1} {
		alive := s.shrinkTo(voters)
		for range 3 + 6/voters {
			leader := s.leader()
			far := slices.Concat(s.shuffled(alive, leader)[s.IntN(1+voters/2):], s.shuffled(entries)[1:])
			delay := pick(s.Rand, "600ms", "800ms", "1s", "1500ms")
			s.note("%s is %s from %v", leader, delay, far)
			s.atOnce("delay "+leader+" %s "+delay, far)
			s.wait(2, 6)
			s.inflict("heal")
			s.wait(2, 3)
		}
		s.await(voters)
	}
	s.startAll(sites...)
}

// glut sends far more than the links between sites carry, though they have room for the usual load. That must cost no copy,
// so the leader's site can then be destroyed in the middle of it.
func glut(voters int) func(*stage) {
	return func(s *stage) {
		alive := s.shrinkTo(voters)
		for i, site := range alive {
			s.atOnce("throttle "+site+" %s 30", alive[i+1:])
		}
		for round, size := range s.shuffled([]string{"300", "1500", "20000"}) {
			s.wait(15, 15)
			s.await(voters)
			hogs := &crowd{history: s.history, dial: s.dial, count: uint64(round+1) << 32}
			for range 300 {
				hogs.spawn("hog", pick(s.Rand, entries...), hog(int(atoi(size))))
			}
			began, last := s.now(), status{}
			for s.now() < began+20*time.Second {
				s.wait(1, 1)
				last, _ = s.status()
				s.check(keepsCopies, len(last.Voters) == voters, "%v into a flood of %s bytes a write, %v vote", s.now()-began, size, last.Voters)
			}
			s.note("beside writes of %s bytes, the longest wait was %v: %s", size, s.longestWait(began, s.now()), last.Reason)
			if round == 2 && len(last.Voters) > 1 {
				leader := s.leader()
				s.inflict("kill %s", leader)
				s.empty(leader)
				s.wait(15, 15)
				last, _ = s.status()
				s.check(keepsCopies, last.Writable, "15 s after the leader died in a flood: %s", s.headline())
			}
			hogs.sendHome()
		}
		s.inflict("heal")
		s.startAll(sites...)
	}
}

// hog writes values of a size in pipelines of 40 KB, and sends them again as soon as it tires of waiting. Its replies are not recorded.
func hog(size int) func(*client) func() {
	return func(c *client) func() {
		c.timeout = time.Duration(200+c.IntN(1000)) * time.Millisecond
		value := make([]string, size/15)
		for i := range value {
			value[i] = fmt.Sprintf("%015x", c.Uint64()>>4)
		}
		set := single("", "", command{"SET", "hog:" + c.name, strings.Join(value, "")})
		return func() {
			c.ask(slices.Repeat([]op{set}, 40000/size))
			c.rest(100)
		}
	}
}
