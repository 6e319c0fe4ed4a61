package gateway

import "sync/atomic"

// A connection's reader leaves its requests for the relay without taking the mutex. They would
// wait for the next flush in any case. Thousands of readers that queued for the mutex would each
// have to be woken to pass it on, and the relay would go no faster than the scheduler can do that.
//
// Invariant: whoever takes the mutex first admits all that was left. So a connection's
// requests are admitted in order, whichever way they come.

// maxLeftBytes bounds what a reader may leave at once, before it learns whether there is room.
const maxLeftBytes = 32 << 10

// intake is a stack of the pipelines whose readers have left requests.
type intake struct{ top atomic.Pointer[pipeline] }

// tray is where one reader leaves them. It belongs to the relay while it is full, and otherwise to the reader.
type tray struct {
	full     atomic.Bool
	closed   atomic.Bool // the pipeline had no room when it last advanced
	requests []request
	below    *pipeline // in the intake
}

// leave takes the requests and gives an empty slice in return, unless the reader must use submit.
func (p *pipeline) leave(requests []request, bytes int) (empty []request, ok bool) {
	t, r := &p.tray, p.relay
	if bytes > maxLeftBytes || t.full.Load() || t.closed.Load() {
		return nil, false
	}
	local := requests[0].text != nil
	empty, t.requests = t.requests, requests
	t.full.Store(true)
	for t.below = r.intake.top.Load(); !r.intake.top.CompareAndSwap(t.below, p); {
		t.below = r.intake.top.Load()
	}
	if local && r.tryLock() { // a PING has no reason to wait for a flush
		r.unlock()
	} else {
		r.wake()
	}
	return empty, true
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
		p.admitAll(t.requests)
		clear(t.requests)
		t.requests = t.requests[:0]
		t.full.Store(false)
	}
}
