package gateway

import (
	"holdout/internal/engine"
	"holdout/internal/engine/paging"
	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/session"
	"holdout/internal/gateway/upstream"
	"holdout/internal/logpos"
	"holdout/internal/resp"
)

// A command that reads pages cannot travel in the stream. If it waited for the writes before it, and those behind it waited
// in turn, a connection that mixes them would get two commands through in two round trips. So it only takes its place in the
// connection's order, and its pages are then fetched by a second pipeline. Replies still leave in order.
//
// Invariant: a reply shows every earlier command of its connection, and no later one.
//
//   - A read of postings sends a placeholder through the stream, which brings back an paging.Bookmark. Its reply is as of there,
//     so the later commands go on meanwhile.
//   - A scan is no snapshot. It begins once all before it have taken effect, and nothing behind it leaves
//     before it has ended. Its pages may be from any position until then, so a command that left sooner could show an older state.
//     previews.go spares most scans that wait.
//   - Among writes, HOLDS counts as a scan, since no bookmark tells which holds were open. It is one page, so among reads it is a read.

func (r *request) isScan() bool {
	return r.Page != nil && (r.Page.Postings == nil || r.Page.Postings.OfThePresent)
}

// choosePlaceholder decides whether the next request, which reads pages, is to send a command through the stream first.
func (p *pipeline) choosePlaceholder(r *request, streamed bool) {
	if r.preview != nil && !streamed && (p.reading > 0 || !p.writesLately()) {
		p.dropPreview(r)
	}
	wanted := r.preview != nil || streamed
	if wanted == r.StandsIn && (r.preview == nil || r.Price.Bytes > 0) { // a confirmation that was taken back may need more room
		return
	}
	if r.StandsIn, r.Price = wanted, (admission.Price{}); r.preview != nil {
		r.Command = p.confirmation(r)
	} else if r.isScan() {
		r.Command = engine.Constant(engine.OK)
	} else {
		r.Command = paging.AskBookmark(r.Page.Postings.Account)
	}
}

var refusalMalformed = resp.AppendError(nil, "UNAVAILABLE the leader's answer is malformed")

// takePlace takes the reply to a placeholder.
func (r *request) takePlace(reply *engine.Reply) {
	if reply.Kind == engine.KindError {
		r.Text, r.done = resp.AppendError(nil, string(reply.Text)), true
	} else if r.isScan() {
		r.placed, r.Page.InLog = true, true
	} else if bookmark, ok := paging.BookmarkOf(reply); ok {
		r.placed = true
		r.Page.Postings.SetBookmark(bookmark)
	} else {
		r.Text, r.done = refusalMalformed, true
	}
}

// placeScan is for a scan with nothing before it in the stream, which so needs no placeholder.
func (p *pipeline) placeScan(r *request) bool {
	r.placed, r.Price = true, admission.Price{}
	p.next++
	p.scans.note(r, p.next)
	p.shard.touch(p)
	return true
}

// scans is what a connection's later commands must know of its scans. At most one of those is on its way.
type scans struct {
	end      uint64       // the number of the request that follows the latest
	position logpos.Index // the furthest that they have shown
}

func (s *scans) note(r *request, end uint64) {
	if r.isScan() && r.preview == nil {
		s.end = end
	}
}

// takeBackFrom forgets a scan that is to be dispatched afresh.
func (s *scans) takeBackFrom(first uint64) {
	if s.end > first {
		s.end = 0
	}
}

// awaitsScan reports whether the next request is behind an unanswered scan.
func (p *pipeline) awaitsScan(r *request) bool {
	if p.requests.Head < p.scans.end {
		return true
	}
	if r.Local { // any other read is later than the scans by itself
		p.position = max(p.position, p.scans.position)
	}
	return false
}

// fetchPages gives a copy of the first undecided request to the pipeline of pages.
// There it is priced, queued and repeated as any read is, but in no order.
func (p *pipeline) fetchPages(r *request) {
	call := upstream.Call{Page: r.Page, Login: r.Login, Cost: r.Cost, Deadline: r.Deadline}
	p.addCopy(request{Request: session.Request{Call: call, Came: r.Came, Pauses: r.Pauses}, origin: p.decided})
}

func (p *pipeline) addCopy(r request) {
	if p.pages == nil {
		p.pages = &pipeline{shard: p.shard, owner: p, socket: p.socket, host: p.host, hostUsage: p.hostUsage, pipelines: true, ended: true}
	}
	pages := p.pages
	pages.profile = p.profile
	pages.identity.Store(p.identity.Load())
	pages.requests.Push(r)
	pages.unanswered++
	p.shard.touch(pages)
}

// divertScan is for a pipeline of pages whose scan no round has confirmed. The owner takes the scan back, and sends a placeholder for it.
// That is harmless although it has its place, since nothing behind it has left.
func (p *pipeline) divertScan() {
	o := p.owner
	for n := p.requests.Head; n < p.requests.Tail; n++ {
		if r := p.requests.At(n); r.isScan() && !r.Page.InLog && !r.done && p.original(r) != nil {
			o.decided, o.streamUntil = r.origin, max(o.streamUntil, r.origin+1)
			o.rewind()
			r.withdrawn = true
			p.refuse(r, []byte{})
		}
	}
	p.rewind()
}

// original gives the owner's request of which r is a copy, unless that has its reply.
func (p *pipeline) original(r *request) *request {
	if o := p.owner; !r.withdrawn && r.origin >= o.requests.Head && !o.requests.At(r.origin).done {
		p.shard.touch(o)
		return o.requests.At(r.origin)
	}
	return nil
}

// passReply leaves an empty text in the copy, so that it is not taken back with those before it.
func (p *pipeline) passReply(r *request, reply *engine.Reply) {
	if r.preview != nil {
		p.owner.keepPreview(r.preview, reply, r.Page)
	} else if original := p.original(r); original != nil {
		p.owner.keepReply(original, reply)
	}
	if r.isScan() {
		p.owner.scans.position = max(p.owner.scans.position, r.At)
	}
	r.Text, r.done, p.timeouts = []byte{}, true, 0
}

func (p *pipeline) passRefusal(r *request) {
	if r.preview != nil {
		r.preview.failed = !r.preview.ready
		p.shard.touch(p.owner)
	} else if original := p.original(r); original != nil {
		original.Text, original.done = r.Text, true
	}
}

// dropPages ends the fetches that are left once the connection has answered all its requests.
func (p *pipeline) dropPages() {
	if pages := p.pages; pages != nil {
		for pages.requests.Len() > 0 {
			pages.fail(pages.requests.First(), "the connection has ended")
		}
		p.shard.timers.forget(pages)
	}
}
