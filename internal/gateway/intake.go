package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/gateway/session"
)

// A connection's reader leaves its requests for the shard without taking the mutex. They would
// wait for the next flush in any case. Readers that queued for the mutex would each have to be
// woken to pass it on, and the shard would go no faster than the scheduler can do that.
//
// Invariant: whoever takes the mutex first admits all that was left. So a reader
// that does take it, as to wait for an answer, finds its requests in its pipeline.

// So many bytes of requests may wait in a staging area, before their reader waits to learn whether there is room. Reading
// a command is paid for only when it leaves, so that allowance starts low, and grows only while commands do leave.
const leastLeftBytes, mostLeftBytes = 4 << 10, 128 << 10

// intake is a stack of the pipelines whose staging areas are not empty.
type intake struct{ top atomic.Pointer[pipeline] }

// staging is where one reader leaves its requests.
type staging struct {
	mutex    sync.Mutex
	requests []session.Request
	below    *pipeline // in the intake

	left       atomic.Int64  // the memory of those that are not yet admitted
	grown      atomic.Int64  // by how much the allowance exceeds its least
	unread     atomic.Int64  // the bytes of input behind those requests, as far as the reader knows
	unreadCame atomic.Int64  // when the last of those came
	closed     atomic.Bool   // the pipeline had no room when it last advanced
	changed    chan struct{} // signalled when either may let the reader go on
}

// Submit leaves copies of the requests.
func (p *pipeline) Submit(requests []session.Request, unreadBytes int, unreadCame time.Duration) {
	t, sh := &p.staging, p.shard
	t.unread.Store(int64(unreadBytes))
	t.unreadCame.Store(int64(unreadCame))
	left := t.left.Add(memoryOf(requests))
	t.mutex.Lock()
	if t.requests = session.AppendRequests(t.requests, requests...); len(t.requests) == len(requests) {
		for t.below = sh.intake.top.Load(); !sh.intake.top.CompareAndSwap(t.below, p); {
			t.below = sh.intake.top.Load()
		}
	}
	t.mutex.Unlock()
	// A PING has no reason to wait for a flush, nor has a reader that can go no further.
	if (requests[0].Text != nil || left > t.allowance()) && sh.tryLock() {
		sh.unlock()
	} else {
		sh.Wake()
	}
}

// AwaitRoom returns once the reader may submit more.
func (p *pipeline) AwaitRoom() (since time.Duration, heldBack bool) {
	t, sh := &p.staging, p.shard
	for t.left.Load() > t.allowance() || t.closed.Load() {
		if !heldBack && t.closed.Load() {
			since, heldBack = sh.clock.Monotonic(), true
		}
		<-t.changed
	}
	return since, heldBack
}

func (p *pipeline) Allowance() int64 { return p.staging.allowance() }

func (t *staging) allowance() int64 { return leastLeftBytes + t.grown.Load() }

func memoryOf(requests []session.Request) (bytes int64) {
	for i := range requests {
		bytes += int64(requests[i].Memory())
	}
	return bytes
}

// takeIn admits all that was left, the oldest first.
func (sh *shard) takeIn() {
	if sh.intake.top.Load() == nil {
		return
	}
	var oldest *pipeline
	for p := sh.intake.top.Swap(nil); p != nil; {
		oldest, p, p.staging.below = p, p.staging.below, oldest
	}
	for oldest != nil {
		p, t := oldest, &oldest.staging
		oldest, t.below = t.below, nil
		t.mutex.Lock()
		bytes := memoryOf(t.requests)
		p.admitAll(t.requests)
		t.requests = session.Emptied(t.requests)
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
func (t *staging) setClosed(closed bool) {
	if closed != t.closed.Load() {
		t.closed.Store(closed)
		t.signal()
	}
}

func (t *staging) signal() {
	select {
	case t.changed <- struct{}{}:
	default:
	}
}
