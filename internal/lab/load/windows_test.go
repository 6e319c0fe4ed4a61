package load

import (
	"strings"
	"testing"
	"time"
)

func TestAWindowsP99HasNoCeiling(t *testing.T) {
	for _, wait := range []time.Duration{30 * time.Millisecond, 4 * time.Second, 9 * time.Second, 5 * time.Minute} {
		var mine, merged course
		for due := time.Duration(0); due < window; due += step {
			mine.record(&Request{Due: due, Done: due + wait})
		}
		merged.add(mine)
		if got, want := merged.windows(0, window)[0], milliseconds(wait); got < want || got > 1.05*want {
			t.Errorf("waits of %v have a p99 of %v ms", wait, got)
		}
	}
}

func TestAWindowOfRequestsThatWereGivenUpNamesNoLatency(t *testing.T) {
	f := newFigures(&Options{Course: true})
	for due := time.Duration(0); due < 6*window; due += step {
		if due < window {
			f.recordGivenUp(&Request{Due: due}, 0, 6*window)
		} else {
			f.record(&Request{Due: due, Done: due + time.Millisecond}, 0, 6*window)
		}
	}
	r := Report{Entries: make([]EntryReport, 1)}
	r.Entries[0].Writes.Windows = f.measured.Writes.Course.windows(0, 6*window)
	var text strings.Builder
	if r.writeWindows(&text); !strings.Contains(text.String(), "at most 1.0 ms in half, unbounded in 95%, and unbounded in all") {
		t.Error(text.String())
	}
}
