package upstream

import (
	"strings"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/gateway/admission"
	"holdout/internal/wire"
)

// fillWindow adds commands, each a little over an eighth of the window's start, while there is room. It calls added after each.
func (r *rig) fillWindow(added func()) (commands int) {
	for ; !r.window.Full() && commands < 100; commands++ {
		r.Stream.Add(r.handle("SET", "k", strings.Repeat("v", admission.Writes.Start/8)))
		added()
	}
	return commands
}

func (r *rig) sendEach() { r.Flush() }

func (r *rig) answerAll(reply engine.Reply) {
	for n := r.Stream.sent.Head; n < r.Stream.sent.Tail; n++ {
		r.answer(n+1, reply)
	}
}

func TestOnlyPromptAndRecentAnswersRaiseTheWindow(t *testing.T) {
	const prompt, late = 100 * time.Millisecond, 3 * time.Second
	r := newRig(t)
	pass := func(d time.Duration) {
		for end := r.now + d; r.now < end; r.Stream.tick() {
			r.now += prompt
			r.window.Tick(false, r.now)
			r.Receive("ash/log", &wire.Standing{Term: 1, Leading: true})
		}
	}
	for i, flight := range []struct {
		idle     time.Duration
		commands int
		latency  time.Duration
	}{
		{0, 8, prompt}, {0, 16, prompt}, {0, 32, prompt}, {late, 8, prompt}, {0, 16, prompt},
		{0, 32, late}, {0, 18, late}, {0, 11, late}, {0, 6, late}, // each late flight nearly halves it
		{late, 8, prompt},
	} {
		pass(flight.idle)
		if commands := r.fillWindow(r.sendEach); commands != flight.commands {
			t.Fatalf("flight %d has %d commands, want %d", i, commands, flight.commands)
		}
		pass(flight.latency)
		r.answerAll(engine.Integer(1))
	}
}

// Room that is never given back would stop the gateway's writes for good.
func TestTheWindowIsFreedHoweverACommandLeaves(t *testing.T) {
	for name, leave := range map[string]func(*rig){
		"parked": func(r *rig) {
			r.fillWindow(r.sendEach)
			r.answerAll(parked)
			r.now += 2 * parkedRoomFor
			r.Stream.releaseParked()
		},
		"parked, and then answered": func(r *rig) {
			r.fillWindow(r.sendEach)
			r.answerAll(parked)
			r.answerAll(engine.Integer(1))
		},
		"lapsed before it was sent": func(r *rig) {
			r.fillWindow(func() {})
			clear(r.calls)
			r.Flush()
		},
		"forgotten": func(r *rig) {
			r.fillWindow(r.sendEach)
			for n := r.Stream.sent.Head; n < r.Stream.sent.Tail; n++ {
				r.Stream.sent.At(n).handles[0].Connection = resigned{r}
			}
			r.Receive("ash/log", &wire.Replies{Stream: 1, Forgotten: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			leave(r)
			if bytes := r.window.UnderWay(); bytes != 0 {
				t.Errorf("%d bytes are still under way", bytes)
			}
		})
	}
}

// resigned is a connection that expects to lose its calls.
type resigned struct{ *rig }

func (resigned) GiveUp(Handle, string) {}

// Nil is what a SET NX gets if its key exists. Its value then crosses no link between sites.
func TestWritesThatLoggedNothingDoNotRaiseTheWindow(t *testing.T) {
	r := newRig(t)
	for range 3 {
		for !r.window.Full() {
			r.Stream.Add(r.handle("SET", "k", strings.Repeat("v", admission.Writes.Start/8), "NX"))
			r.Flush()
		}
		r.now += time.Millisecond
		for n := r.Stream.sent.Head; n < r.Stream.sent.Tail; n++ {
			r.Receive("ash/log", &wire.Replies{Stream: 1, Number: n + 1, Replies: []engine.Reply{{}}, WroteLittle: true})
		}
	}
	if commands := r.fillWindow(func() {}); commands > 8 {
		t.Errorf("there is room for %d commands, want 8", commands)
	}
	if r.window.Opening() {
		t.Error("a flood of them would never be shed, since the window counts as opening")
	}
}
