package main

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestADeadlineReadsBackOffOnlyByWhatMostClocksWereMoved(t *testing.T) {
	places := slices.Concat(sites, entries)
	move := func(h *history, second float64, option string, places ...string) {
		for _, place := range places {
			h.noteFault("clock "+place+" "+option, seconds(second), seconds(second+0.01))
		}
	}
	const ms, minute = time.Millisecond, time.Minute
	for _, c := range []struct {
		what         string
		faults       func(*history) // the deadline is given at 10 s, and read at 50 s
		right, wrong []time.Duration
	}{
		{"no fault", func(*history) {}, []time.Duration{0}, []time.Duration{ms, -ms}},
		{"a kill and a restart", func(h *history) {
			h.noteFault("kill chi", seconds(20), seconds(21))
			h.noteRestart(seconds(45), seconds(48))
		}, []time.Duration{0}, []time.Duration{ms, -ms}},
		{"three clocks are wrong", func(h *history) {
			move(h, 5, "--rate=30", places[0])
			move(h, 20, "--step=1m", places[1:3]...)
		}, []time.Duration{0}, []time.Duration{ms, -ms, minute}},
		{"all were set before", func(h *history) {
			for i, place := range places {
				move(h, 1, fmt.Sprint("--step=", 60+i, "s"), place)
			}
		}, []time.Duration{0}, []time.Duration{ms, -ms, minute}},
		{"most are set", func(h *history) { move(h, 20, "--step=1m", places[:5]...) },
			[]time.Duration{minute}, []time.Duration{0, -minute, minute - 300*ms, minute + 300*ms}},
		{"most are set later", func(h *history) { move(h, 60, "--step=1m", places...) }, []time.Duration{0}, []time.Duration{ms, minute}},
		{"one races, and four are set to it", func(h *history) {
			move(h, 20, "--rate=7", places[0])
			move(h, 30, "--rate=1", places[0])
			move(h, 30, "--step=1m", places[1:5]...)
		}, []time.Duration{minute}, []time.Duration{0, minute - 300*ms, minute + 300*ms}},
		{"a restart sets all back", func(h *history) {
			move(h, 1, "--step=1m", places...)
			h.noteRestart(seconds(45), seconds(48))
		}, []time.Duration{-minute, -minute + 5*time.Second}, []time.Duration{-minute - 300*ms, -minute + 6*time.Second, -ms}},
	} {
		for _, drift := range slices.Concat(c.right, c.wrong) {
			h := &history{}
			c.faults(h)
			h.add(at(0, "script", "", "SET x 1 GET", "_"), at(10, "script", "", "GETEX x PXAT "+farDeadline, "$1 1"),
				at(50, "script", "read", "GET x; PEXPIRETIME x", "*2 $1 1 "+integer(atoi(farDeadline)+drift.Milliseconds())))
			if got, want := broken(h)[scripted] > 0, slices.Contains(c.wrong, drift); got != want {
				t.Errorf("%s: a deadline that reads back %v later is called wrong: %v, want %v", c.what, drift, got, want)
			}
		}
	}
}
