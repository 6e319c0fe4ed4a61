package socket

import (
	"sync"
	"sync/atomic"
	"time"
)

// The states of a waiter.
const (
	quiet    int32 = iota
	notified       // since the last wait
	waiting
	suspended
)

// waiter is where a connection's reader, or its writer, waits. No wake is lost, and a needless one costs a system call.
type waiter struct {
	turn        sync.Mutex // held by that goroutine
	state       atomic.Int32
	woken       chan *round // brings the round to report to, if any
	nonblocking bool
	resume      func()      // while it is suspended
	expired     atomic.Bool // the deadline has passed

	mutex sync.Mutex
	timer *time.Timer // for the deadline
}

// round is the readers and writers that one Poll has woken.
type round struct {
	unstarted sync.WaitGroup
	resumes   []func()
	looks     []func() // see Observable
}

func newWaiter() waiter { return waiter{woken: make(chan *round, 1)} }

// wait reports whether to try the socket again.
func (w *waiter) wait() bool {
	if w.nonblocking && w.state.Load() == quiet {
		return false
	}
	if w.state.CompareAndSwap(quiet, waiting) {
		if r := <-w.woken; r != nil {
			r.unstarted.Done()
		}
	}
	w.state.Store(quiet) // the caller looks at the socket next, and so sees whatever this forgets
	return true
}

// parked reports that the next wake will be acted on at once.
func (w *waiter) parked() bool { return w.state.Load() >= waiting }

func (w *waiter) suspend(resume func()) {
	if w.resume = resume; !w.state.CompareAndSwap(quiet, suspended) {
		go resume()
	}
}

// wake takes nil outside a round.
func (w *waiter) wake(r *round) {
	switch was := w.state.Swap(notified); {
	case was == waiting:
		if r != nil {
			r.unstarted.Add(1)
		}
		w.woken <- r
	case was == suspended && r != nil:
		r.resumes = append(r.resumes, w.resume)
	case was == suspended:
		go w.resume()
	}
}

// run returns once all that were woken are running. See Poller.Poll for its result.
func (r *round) run() <-chan struct{} {
	for _, look := range r.looks {
		look()
	}
	clear(r.looks)
	r.looks = r.looks[:0]
	if len(r.resumes) == 0 {
		r.unstarted.Wait()
		return nil
	}
	var running atomic.Int64
	running.Store(int64(len(r.resumes)))
	finished := make(chan struct{})
	r.unstarted.Add(len(r.resumes))
	Each(r.resumes, func(resume func()) {
		r.unstarted.Done()
		if resume(); running.Add(-1) == 0 {
			close(finished)
		}
	})
	r.unstarted.Wait()
	clear(r.resumes)
	if r.resumes = r.resumes[:0]; running.Load() == 0 {
		return nil
	}
	return finished
}

func (w *waiter) setDeadline(at time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.timer != nil {
		w.timer.Stop()
		w.timer = nil
	}
	left := time.Until(at)
	if w.expired.Store(!at.IsZero() && left <= 0); w.expired.Load() {
		w.wake(nil)
	} else if !at.IsZero() {
		var timer *time.Timer
		timer = time.AfterFunc(left, func() {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			if w.timer == timer {
				w.expired.Store(true)
				w.wake(nil)
			}
		})
		w.timer = timer
	}
}
