package gateway

import (
	"sync"
	"sync/atomic"
	"time"
)

// A connection's reader leaves its requests for the relay without taking the mutex. They would
// wait for the next flush in any case. Readers that queued for the mutex would each have to be
// woken to pass it on, and the relay would go no faster than the scheduler can do that.
//
// Invariant: whoever takes the mutex first admits all that was left. So a reader
// that does take it, as to wait for an answer, finds its requests in its pipeline.

// So many bytes of requests may wait in a tray, before their reader waits to learn whether there is room. Reading
// a command is paid for only when it leaves, so that allowance starts low, and grows only while commands do leave.
const leastLeftBytes, mostLeftBytes = 4 << 10, 128 << 10

// intake is a stack of the pipelines whose trays are not empty.
type intake struct{ top atomic.Pointer[pipeline] }

// tray is where one reader leaves its requests.
type tray struct {
	mutex    sync.Mutex
	requests []request
	below    *pipeline // in the intake

	left       atomic.Int64  // the memory of those that are not yet admitted
	grown      atomic.Int64  // by how much the allowance exceeds its least
	unread     atomic.Int64  // the bytes of input behind those requests, as far as the reader knows
	unreadCame atomic.Int64  // when the last of those came
	closed     atomic.Bool   // the pipeline had no room when it last advanced
	changed    chan struct{} // signalled when either may let the reader go on
}

// submit leaves copies of the requests.
func (p *pipeline) submit(requests []request) {
	t, r := &p.tray, p.relay
	left := t.left.Add(memoryOf(requests))
	t.mutex.Lock()
	if t.requests = appendRequests(t.requests, requests...); len(t.requests) == len(requests) {
		for t.below = r.intake.top.Load(); !r.intake.top.CompareAndSwap(t.below, p); {
			t.below = r.intake.top.Load()
		}
	}
	t.mutex.Unlock()
	// A PING has no reason to wait for a flush, nor has a reader that can go no further.
	if (requests[0].text != nil || left > t.allowance()) && r.tryLock() {
		r.unlock()
	} else {
		r.wake()
	}
}

// awaitRoom returns once the reader may submit more.
func (p *pipeline) awaitRoom() (since time.Duration, heldBack bool) {
	t, r := &p.tray, p.relay
	for t.left.Load() > t.allowance() || t.closed.Load() {
		if !heldBack && t.closed.Load() {
			since, heldBack = r.clock.Monotonic(), true
		}
		<-t.changed
	}
	return since, heldBack
}

func (t *tray) allowance() int64 { return leastLeftBytes + t.grown.Load() }

// A connection keeps a list for keptRequests. Longer ones are borrowed, or each that has had a burst would keep hundreds of KiB.
const keptRequests = 4

var longLists sync.Pool // of *[]request

func appendRequests(list []request, more ...request) []request {
	if cap(list) <= keptRequests && len(list)+len(more) > keptRequests {
		if long, ok := longLists.Get().(*[]request); ok {
			list = append(*long, list...)
		}
	}
	return append(list, more...)
}

func emptied(list []request) []request {
	if clear(list); cap(list) <= keptRequests {
		return list[:0]
	}
	long := list[:0]
	longLists.Put(&long)
	return nil
}

func memoryOf(requests []request) (bytes int64) {
	for i := range requests {
		bytes += int64(requests[i].memory())
	}
	return bytes
}

// takeIn admits all that was left, the oldest first.
func (r *relay) takeIn() {
	if r.intake.top.Load() == nil {
		return
	}
	var oldest *pipeline
	for p := r.intake.top.Swap(nil); p != nil; {
		oldest, p, p.tray.below = p, p.tray.below, oldest
	}
	for oldest != nil {
		p, t := oldest, &oldest.tray
		oldest, t.below = t.below, nil
		t.mutex.Lock()
		bytes := memoryOf(t.requests)
		p.admitAll(t.requests)
		t.requests = emptied(t.requests)
		t.mutex.Unlock()
		p.advance()
		if p.waitsForShare() {
			t.grown.Store(0)
		} else if bytes > t.allowance()/2 {
			t.grown.Store(min(4*t.allowance(), mostLeftBytes) - leastLeftBytes)
		}
		if t.left.Add(-bytes)+bytes > leastLeftBytes {
			t.signal()
		}
	}
}

// setClosed tells the reader whether to stop reading.
func (t *tray) setClosed(closed bool) {
	if closed != t.closed.Load() {
		t.closed.Store(closed)
		t.signal()
	}
}

func (t *tray) signal() {
	select {
	case t.changed <- struct{}{}:
	default:
	}
}
