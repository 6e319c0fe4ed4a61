package sched

import (
	"container/heap"
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"time"
)

// In a process that is mostly idle, each of Go's timers wakes about five threads on Linux, and fires up to a
// millisecond late. The network poller waits in whole milliseconds, so it wakes once too early and once too late.
// The runtime's monitor wakes twice, and a spare thread once. The timers of this file share one timer of the
// kernel's instead, which wakes one thread on time. journal/wake-ups.md has the measurements.

// precise is nil until UseKernelTimer has succeeded.
var precise atomic.Pointer[schedule]

// schedule holds the pending timers of a process.
//
// Invariant: whenever mu is free and a timer is pending, the kernel's timer is set for the earliest, or has rung.
type schedule struct {
	now func() time.Duration   // since the schedule began
	arm func(in time.Duration) // zero turns the kernel's timer off

	mu      sync.Mutex
	pending timerHeap
	armedAt time.Duration // zero while it is off
}

// Timer is like time.Timer, and is one unless the process has called UseKernelTimer.
type Timer struct {
	C <-chan time.Time

	runtime *time.Timer // nil with a schedule

	schedule *schedule
	fired    chan time.Time
	call     func()
	at       time.Duration
	period   time.Duration // of a ticker
	place    int           // in the heap, counted from one; zero unless it is pending
}

// NewTimer returns a timer that is not running yet.
func NewTimer() *Timer {
	if s := precise.Load(); s != nil {
		return s.newTimer()
	}
	t := time.NewTimer(time.Hour)
	t.Stop()
	return &Timer{C: t.C, runtime: t}
}

// NewFuncTimer is like NewTimer, for a timer that calls f. Every other timer waits for f, so it must be quick.
func NewFuncTimer(f func()) *Timer {
	if s := precise.Load(); s != nil {
		return &Timer{schedule: s, call: f}
	}
	t := time.AfterFunc(time.Hour, f)
	t.Stop()
	return &Timer{runtime: t}
}

func (s *schedule) newTimer() *Timer {
	fired := make(chan time.Time, 1)
	return &Timer{C: fired, fired: fired, schedule: s}
}

// Reset has the timer fire after d. Nothing from before the call is left in C.
func (t *Timer) Reset(d time.Duration) {
	if t.runtime != nil {
		t.runtime.Reset(d)
		return
	}
	t.schedule.set(t, max(t.schedule.now()+d, 1))
}

// Stop keeps the timer from firing. Nothing from before the call is left in C, but a function may be about to run.
func (t *Timer) Stop() {
	if t.runtime != nil {
		t.runtime.Stop()
		return
	}
	t.schedule.set(t, 0)
}

// Ticker is like time.Ticker. After UseKernelTimer, it ticks at the multiples of its period, counted from
// that call. So the tickers of a process share their wake-ups, and the first tick may come early.
type Ticker struct {
	C    <-chan time.Time
	Stop func()
}

// NewTicker returns a running ticker. The caller must stop it.
func NewTicker(period time.Duration) Ticker {
	if s := precise.Load(); s != nil {
		return s.newTicker(period)
	}
	t := time.NewTicker(period)
	return Ticker{t.C, t.Stop}
}

func (s *schedule) newTicker(period time.Duration) Ticker {
	t := s.newTimer()
	t.period = period
	s.set(t, nextMultiple(period, s.now()))
	return Ticker{t.C, t.Stop}
}

func nextMultiple(period, after time.Duration) time.Duration { return after.Truncate(period) + period }

// Ticks yields at each tick of a new Ticker, until ctx ends.
func Ticks(ctx context.Context, period time.Duration) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		ticker := NewTicker(period)
		defer ticker.Stop()
		for {
			select {
			case at := <-ticker.C:
				if ctx.Err() != nil || !yield(at) {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}
}

// set has t fire at a time, or never if that is zero.
func (s *schedule) set(t *Timer, at time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case <-t.fired:
	default:
	}
	if t.place != 0 {
		heap.Remove(&s.pending, t.place-1)
	}
	if t.at = at; at != 0 {
		heap.Push(&s.pending, t)
	}
	s.rearm()
}

func (s *schedule) rearm() {
	switch {
	case len(s.pending) > 0 && s.pending[0].at != s.armedAt:
		s.armedAt = s.pending[0].at
		s.arm(max(s.armedAt-s.now(), 1))
	case len(s.pending) == 0 && s.armedAt != 0:
		s.armedAt = 0
		s.arm(0)
	}
}

// fire is called whenever the kernel's timer has rung.
func (s *schedule) fire() {
	for _, call := range s.takeDue() {
		call()
	}
}

// takeDue signals the timers that are due, and returns the functions to call.
func (s *schedule) takeDue() (calls []func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for now, timeOfDay := s.now(), time.Now(); len(s.pending) > 0 && s.pending[0].at <= now; {
		t := heap.Pop(&s.pending).(*Timer)
		if t.call != nil {
			calls = append(calls, t.call)
		}
		select {
		case t.fired <- timeOfDay:
		default: // a slow receiver misses ticks
		}
		if t.period > 0 {
			t.at = nextMultiple(t.period, now)
			heap.Push(&s.pending, t)
		}
	}
	s.armedAt = 0
	s.rearm()
	return calls
}

type timerHeap []*Timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].at < h[j].at }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i+1, j+1
}

func (h *timerHeap) Push(item any) {
	t := item.(*Timer)
	*h = append(*h, t)
	t.place = len(*h)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h, t.place = nil, (*h)[:last], 0
	return t
}
