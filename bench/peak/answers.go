package main

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"holdout/internal/lab/load"
)

// answers is what the clients of each entry point have seen.
type answers map[string]*entryAnswers

type entryAnswers struct {
	mu           sync.Mutex
	seconds      []second // in which the requests fell due
	lastWrite    time.Duration
	longestPause time.Duration // between two acknowledged writes
}

type second struct {
	writes     *hdrhistogram.Histogram // latencies in microseconds
	lateWrites int64
	lateReads  atomic.Int64
}

func newHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, time.Hour.Microseconds(), 2) }

func newAnswers(entries []string, length time.Duration) answers {
	a := answers{}
	for _, entry := range entries {
		a[entry] = &entryAnswers{seconds: make([]second, length/time.Second+1)}
		for n := range a[entry].seconds {
			a[entry].seconds[n].writes = newHistogram()
		}
	}
	return a
}

func (a answers) record(r *load.Request) {
	latency := r.Done - r.Due
	late := latency > load.Prompt
	if r.Outcome >= load.Unavailable || r.Kind == load.Lookup || !r.Kind.Writes() && !late {
		return
	}
	e := a[r.Entry]
	due := &e.seconds[min(int(r.Due/time.Second), len(e.seconds)-1)]
	if !r.Kind.Writes() {
		due.lateReads.Add(1)
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	due.writes.RecordValue(max(latency, 0).Microseconds())
	if late {
		due.lateWrites++
	}
	e.longestPause, e.lastWrite = max(e.longestPause, r.Done-e.lastWrite), max(e.lastWrite, r.Done)
}
