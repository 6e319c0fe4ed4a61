package votingsim

import "time"

// An agenda holds everything that is yet to happen, in true time. Events that
// are due together happen in the order they were planned, which is what makes
// a run repeatable.
type agenda struct {
	now     time.Duration
	planned uint64
	heap    []event
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

func (e *event) before(f *event) bool { return e.at < f.at || e.at == f.at && e.order < f.order }

// after plans do for d from now.
func (a *agenda) after(d time.Duration, do func()) {
	a.planned++
	e := event{at: a.now + d, order: a.planned, do: do}
	a.heap = append(a.heap, e)
	i := len(a.heap) - 1
	for ; i > 0 && e.before(&a.heap[(i-1)/2]); i = (i - 1) / 2 {
		a.heap[i] = a.heap[(i-1)/2]
	}
	a.heap[i] = e
}

// run lets d pass.
func (a *agenda) run(d time.Duration) { a.runUntil(d, func() bool { return false }) }

// runUntil stops right after the event that makes done true, or else when
// limit has passed, and reports which.
func (a *agenda) runUntil(limit time.Duration, done func() bool) bool {
	end := a.now + limit
	for !done() {
		if len(a.heap) == 0 || a.heap[0].at > end {
			a.now = end
			return false
		}
		e := a.pop()
		a.now = e.at
		e.do()
	}
	return true
}

// pop is written out because container/heap would allocate for each event.
func (a *agenda) pop() event {
	n := len(a.heap) - 1
	first, last := a.heap[0], a.heap[n]
	i := 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && a.heap[child+1].before(&a.heap[child]) {
			child++
		}
		if !a.heap[child].before(&last) {
			break
		}
		a.heap[i] = a.heap[child]
		i = child
	}
	a.heap[i] = last
	a.heap = a.heap[:n]
	return first
}
