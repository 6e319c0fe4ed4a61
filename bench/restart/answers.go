package main

import (
	"sync/atomic"
	"time"

	"holdout/internal/lab/load"
)

const (
	slot = 100 * time.Millisecond
	// onTime is well above a calm cluster's slowest answers.
	onTime = 300 * time.Millisecond
)

// answers has what clients were answered in each slot of time.
type answers []struct{ writes, reads, slowest atomic.Int64 }

func (a answers) record(r *load.Request) {
	if r.Outcome >= load.Unavailable || int(r.Done/slot) >= len(a) {
		return
	}
	s := &a[r.Done/slot]
	if r.Kind.Writes() {
		s.writes.Add(1)
	} else {
		s.reads.Add(1)
	}
	for latency, was := int64(r.Done-r.Due), s.slowest.Load(); latency > was && !s.slowest.CompareAndSwap(was, latency); {
		was = s.slowest.Load()
	}
}

func (a answers) between(from, to time.Duration) answers { return a[from/slot : to/slot] }

func (a answers) sum() (writes, reads float64) {
	for i := range a {
		writes, reads = writes+float64(a[i].writes.Load()), reads+float64(a[i].reads.Load())
	}
	return writes, reads
}

// pause lasts until writes and reads have each had a slot with half of their usual answers.
// The first slots may have answers from before the kill, so the count begins at the first slot without so many.
func (a answers) pause(usualWrites, usualReads float64) time.Duration {
	until := func(flows func(i int) bool) time.Duration {
		i := 0
		for i < len(a) && flows(i) {
			i++
		}
		for i < len(a) && !flows(i) {
			i++
		}
		return time.Duration(i+1) * slot
	}
	return max(until(func(i int) bool { return float64(a[i].writes.Load()) >= usualWrites/2 }),
		until(func(i int) bool { return float64(a[i].reads.Load()) >= usualReads/2 }))
}

// lateFor ends with the last slot that had a late answer, before the first whole second of answers without one.
func (a answers) lateFor() time.Duration {
	late := 0
	for i := 0; i < len(a) && i < late+int(time.Second/slot); i++ {
		if a[i].writes.Load() == 0 || a[i].reads.Load() == 0 || a[i].slowest.Load() > int64(onTime) {
			late = i + 1
		}
	}
	return time.Duration(late) * slot
}
