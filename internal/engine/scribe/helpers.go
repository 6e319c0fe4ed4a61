package scribe

import (
	"sync"
	"sync/atomic"
)

// task is work that is done once, by the goroutine that comes to it first. So nothing ever waits for a helper to be scheduled.
type task struct {
	mu      sync.Mutex // held while the work is done
	work    func()     // nil once it is done
	pending atomic.Bool
}

func (t *task) begin(work func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.work = work
	t.pending.Store(true)
}

// doLocked also unlocks.
func (t *task) doLocked() {
	defer t.mu.Unlock()
	if t.work != nil {
		t.work()
		t.work = nil
		t.pending.Store(false)
	}
}

// tryToComplete leaves the work to any goroutine that has begun it.
func (t *task) tryToComplete() {
	if t.pending.Load() && t.mu.TryLock() {
		t.doLocked()
	}
}

// complete returns once the work is done.
func (t *task) complete() {
	// Another goroutine takes some 15 µs for a block, which is less than it takes to sleep and wake.
	for spins := 20_000; spins > 0 && t.pending.Load(); spins-- {
		t.tryToComplete()
	}
	if t.pending.Load() {
		t.mu.Lock()
		t.doLocked()
	}
}

const (
	// tasksPerHelper is how many must wait for each goroutine that helps. Waking one costs the executor about as much as
	// a block does, so a light load has none.
	tasksPerHelper = 8
	mostHelpers    = 3
	queuedTasks    = 256
)

// helpers are goroutines that do the tasks of a queue. They never wait for one, so none outlives its work.
type helpers struct {
	spawn   func(func()) // see Scribe.SetHelpers
	queue   chan *task
	running atomic.Int32
}

// SetHelpers lets the scribe run functions on other goroutines. Without that, the executor's does all the work. No result depends on it.
func (s *Scribe) SetHelpers(spawn func(func())) {
	s.helpers.spawn, s.helpers.queue = spawn, make(chan *task, queuedTasks)
}

// offer is for the executor's goroutine.
func (h *helpers) offer(t *task) {
	select {
	case h.queue <- t:
	default:
	}
	h.start(min(len(h.queue)/tasksPerHelper, mostHelpers))
}

// start adds a helper if fewer than so many are running.
func (h *helpers) start(wanted int) {
	if h.spawn != nil && int(h.running.Load()) < wanted {
		h.running.Add(1)
		h.spawn(func() {
			defer h.running.Add(-1)
			for t := h.next(); t != nil; t = h.next() {
				t.tryToComplete()
			}
		})
	}
}

func (h *helpers) next() *task {
	select {
	case t := <-h.queue:
		return t
	default:
		return nil
	}
}

// forgetCompleted takes the tasks that the executor has done itself out of the queue, where they would count towards waking a helper.
func (h *helpers) forgetCompleted() {
	if h.running.Load() > 0 {
		return
	}
	for range len(h.queue) {
		if t := <-h.queue; t.pending.Load() {
			h.queue <- t
		}
	}
}
