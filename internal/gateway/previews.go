package gateway

import (
	"holdout/internal/engine"
	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/session"
	"holdout/internal/gateway/upstream"
)

// Nothing may leave behind a scan that is being read, so a connection that mixes scans with payments would get only one of each
// through in two round trips. The scans that wait in its queue are therefore read ahead. When such a scan's turn comes,
// its stand-in has the leader confirm that the reply is still true at that very place, and the later commands follow at once.
//
// Invariant: a preview reaches the client only once it is confirmed. If it cannot be, the stand-in is deferred with all
// behind it, and the scan is read in its turn as any other is.

const (
	mostPreviews = 64
	// previewBytes bounds the cost of each page of a preview, and its reply. Earlier commands may have to wait behind those pages.
	previewBytes = 2 * upstream.HeavyBytes
)

// preview is the reply to a scan that is read ahead.
type preview struct {
	ready   bool
	reply   engine.Reply
	listing engine.Listing
}

// previews is what a pipeline keeps for reading ahead.
type previews struct {
	next   uint64   // the first request that readAhead has not looked at
	begun  []uint64 // the requests with previews that have yet to leave
	earned int      // how many there may be beyond one. That rises as they are confirmed, so little is wasted while keys keep changing
}

// writesLately reports that the connection's reads may travel in the stream. One that only reads must not come to depend on the log.
func (p *pipeline) writesLately() bool {
	return p.lastWrite != 0 && p.shard.now-p.lastWrite < returnToReadPath && p.shard.router.Stream.Serving()
}

// readAhead is for a connection that a scan holds up.
func (p *pipeline) readAhead() {
	if !p.writesLately() || !p.shard.router.HasBookmarks() {
		return
	}
	v, sh := &p.previews, p.shard
	for len(v.begun) > 0 && v.begun[0] < p.next {
		v.begun = v.begun[1:]
	}
	for v.next = max(v.next, p.next); v.next < p.requests.Tail && len(v.begun) <= v.earned; v.next++ {
		r := p.requests.At(v.next)
		if !r.isScan() || r.done || r.Cost.Fixed > previewBytes {
			continue
		}
		r.preview, r.StandsIn, v.begun = new(preview), false, append(v.begun, v.next)
		call := upstream.Call{Page: new(*r.Page), Cost: r.Cost, Deadline: sh.now + sh.deadline}
		p.addCopy(request{Request: session.Request{Call: call, Came: sh.now, Pauses: r.Pauses}, origin: v.next, preview: r.preview})
	}
}

// awaitsPreview reports that the next request is a scan that is still being read ahead.
func (p *pipeline) awaitsPreview(r *request) bool {
	return r.preview != nil && p.owner == nil && !r.preview.ready
}

// skipPreview ends the next request of a pipeline of pages, if it is for a preview that is unwanted or has turned out costly.
func (p *pipeline) skipPreview(r *request) bool {
	skip := r.preview != nil && p.owner != nil && (r.Cost.Fixed > previewBytes || p.original(r) == nil)
	if skip {
		p.refuse(r, []byte{})
	}
	return skip
}

// keepPreview counts the reply as part of its request. Among the replies, it could leave no room for one that must be sent before it.
func (p *pipeline) keepPreview(r *request, reply *engine.Reply, listing engine.Listing) {
	bytes := reply.Memory()
	if bytes > previewBytes || p.shard.held+bytes > p.shard.limits.heldInAll/2 {
		return // passRefusal drops it
	}
	*r.preview = preview{ready: true, reply: *reply, listing: listing}
	r.Bytes += bytes
	p.hold(bytes)
}

func (p *pipeline) confirmPreview(r *request) {
	const earnedByEach = 3
	p.keepReply(r, &r.preview.reply)
	p.previews.earned = min(p.previews.earned+earnedByEach, mostPreviews-1)
}

// dropPreview is for a request that is not on its way, or is about to be taken back.
func (p *pipeline) dropPreview(r *request) {
	if r.preview.ready {
		r.Bytes -= r.preview.reply.Memory()
		p.hold(-r.preview.reply.Memory())
	}
	r.preview, r.StandsIn, r.Price = nil, false, admission.Price{}
}

// dropPreviews gives up that of a request, and the later ones, which would most likely fail too.
func (p *pipeline) dropPreviews(first uint64) {
	for n := first; n < p.previews.next; n++ {
		if r := p.requests.At(n); r.preview != nil {
			p.dropPreview(r)
		}
	}
	p.previews = previews{next: first + 1}
}
