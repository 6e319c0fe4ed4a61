package gateway

import (
	"holdout/internal/engine"
	"holdout/internal/engine/paging"
	"holdout/internal/format"
	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/session"
	"holdout/internal/gateway/upstream"
)

// Nothing may leave behind a scan that is being read, so a connection that mixes scans with payments would get only one of each
// through in two round trips. The scans that wait in its queue are therefore read ahead. When such a scan's turn comes,
// its placeholder has the leader confirm that the reply is still true at that very place, and the later commands follow at once.
//
// From format.Sixth the leader also tells what has changed since the pages were read, and the reply is revised: see paging.Changes.
//
// Invariant: a preview reaches the client only once it is confirmed. If it cannot be, the placeholder is deferred with all
// behind it, and the scan is read in its turn as any other is.

const (
	// So many scans of a connection may be read ahead, with so many fetches under way.
	mostScansAhead, mostFetchesAhead = 256, 64
	// previewCost bounds each page of a preview, since earlier commands may have to wait behind those. It allows the largest COUNT.
	previewCost = paging.MaxPageBytes
	// previewBytes bounds its reply, which may be rendered again under the shard's mutex.
	previewBytes = 2 * upstream.HeavyBytes
	// A confirmation pays for changeRoom times the changes that the last one brought, and for leastChangeBytes, which keep it an ordinary command.
	changeRoom, leastChangeBytes = 3, 1 << 10
)

// preview is the reply to a scan that is read ahead. Equal scans share it, since each is confirmed by itself.
type preview struct {
	ready, failed bool
	reply         engine.Reply
	listing       paging.Listing
	revise        func(*paging.Listing, paging.Changes) ([]byte, bool)
	scans         int // that share it. The connection holds the listing's memory as long as there is one
}

// previews is what a pipeline keeps for reading ahead.
type previews struct {
	next    uint64   // the first request that readAhead has not looked at
	begun   []uint64 // the requests with previews that have yet to leave
	earned  int      // how many there may be beyond one. That rises as they are confirmed, so little is wasted while keys keep changing
	changed int      // the bytes of changes that the last confirmation had
}

// writesLately reports that the connection's reads may travel in the stream. One that only reads must not come to depend on the log.
func (p *pipeline) writesLately() bool {
	return p.lastWrite != 0 && p.shard.now-p.lastWrite < returnToReadPath && p.shard.router.Stream.Serving()
}

// previewed yields the scans with previews that have yet to leave.
func (p *pipeline) previewed(yield func(*request) bool) {
	for _, n := range p.previews.begun {
		if n >= p.next && p.requests.At(n).preview != nil && !yield(p.requests.At(n)) {
			return
		}
	}
}

// readAhead is for a connection that a scan holds up.
func (p *pipeline) readAhead() {
	if !p.writesLately() {
		return
	}
	v := &p.previews
	for len(v.begun) > 0 && v.begun[0] < p.next {
		v.begun = v.begun[1:]
	}
	for v.next = max(v.next, p.next); v.next < p.requests.Tail && len(v.begun) <= v.earned && p.hasRoomAhead(); v.next++ {
		if r := p.requests.At(v.next); r.isScan() && !r.done && r.Answers != 0 && r.suitsPreview() {
			r.preview, r.StandsIn = p.previewFor(r), false
			r.preview.scans++
			v.begun = append(v.begun, v.next)
			p.holdPreview(r, 1)
		}
	}
}

func (r *request) suitsPreview() bool {
	if q := r.Page.Postings; q != nil {
		return r.Cost.Fixed+q.Expected <= previewCost
	}
	return r.Cost.Fixed <= previewCost
}

func (p *pipeline) hasRoomAhead() bool {
	return p.shard.held < p.shard.limits.heldInAll/2 && (p.pages == nil || p.pages.requests.Len() < mostFetchesAhead)
}

// previewFor finds the preview of an equal scan, or begins one.
func (p *pipeline) previewFor(r *request) *preview {
	for other := range p.previewed {
		if other.Page.Question == r.Page.Question {
			return other.preview
		}
	}
	v, now := new(preview), p.shard.now
	call := upstream.Call{Page: r.Page.Ahead(p.shard.layout.Current().Format >= format.Sixth), Cost: r.Cost, Deadline: now + p.shard.deadline}
	p.addCopy(request{Request: session.Request{Call: call, Came: now, Pauses: r.Pauses}, preview: v})
	return v
}

// awaitsPreview reports that the next request is a scan that is still being read ahead.
func (p *pipeline) awaitsPreview(r *request) bool {
	if r.preview == nil || p.owner != nil {
		return false
	}
	if r.preview.failed {
		p.dropPreviews(p.next)
		return false
	}
	return !r.preview.ready
}

// skipPreview ends the next request of a pipeline of pages, if it is for a preview that is unwanted or has turned out costly.
func (p *pipeline) skipPreview(r *request) bool {
	if r.preview == nil || p.owner == nil {
		return false
	}
	for scan := range p.owner.previewed {
		if scan.preview == r.preview && r.suitsPreview() {
			return false
		}
	}
	p.refuse(r, []byte{})
	return true
}

// keepPreview takes a reply, unless there is no room for it.
func (p *pipeline) keepPreview(v *preview, reply *engine.Reply, last *upstream.PageQuery) {
	if v.scans == 0 || reply.Memory() > previewBytes || p.shard.held >= p.shard.limits.heldInAll/2 {
		return
	}
	*v = preview{ready: true, reply: *reply, listing: last.Listing, revise: last.Revise, scans: v.scans}
	p.hold(v.listing.Memory())
	for r := range p.previewed {
		if r.preview == v {
			p.holdPreview(r, 1)
		}
	}
	p.shard.touch(p)
}

// holdPreview counts a preview as part of its request, or with a sign of -1 as no longer so.
// Among the replies, it could leave no room for one that must be sent before it.
func (p *pipeline) holdPreview(r *request, sign int) {
	bytes := sign * len(r.preview.reply.Text)
	r.Bytes += bytes
	p.hold(bytes)
}

// confirmation is the placeholder of a scan that has been read ahead.
func (p *pipeline) confirmation(r *request) engine.Command {
	l := &r.preview.listing
	if !l.IsRevisable() {
		return l.Confirmation(r.Page.Accounts)
	}
	return l.AskForChanges(r.Page.Accounts, min(max(changeRoom*p.previews.changed, leastChangeBytes), l.MostChangeBytes()))
}

// confirmPreview takes the reply to that.
func (p *pipeline) confirmPreview(r *request, answer *engine.Reply) {
	const earnedByEach = 3
	v, reply := r.preview, r.preview.reply
	if v.listing.IsRevisable() {
		changes, ok := paging.ChangesOf(answer)
		if ok && !v.listing.IsTrueAfter(changes) {
			reply.Text, ok = v.revise(&v.listing, changes)
		}
		if !ok {
			r.Text, r.done = refusalMalformed, true
			return
		}
		p.previews.changed = max(changes.Bytes, p.previews.changed-p.previews.changed/mostScansAhead-1)
	}
	p.keepReply(r, &reply)
	p.previews.earned = min(p.previews.earned+earnedByEach, mostScansAhead-1)
}

// deferPreview is for a confirmation that has been deferred. It is sent again if it only had too little room for the changes.
func (p *pipeline) deferPreview(r *request, need engine.Need) {
	if l := &r.preview.listing; l.IsRevisable() && 0 < need.Total && need.Total <= l.MostChangeBytes() {
		p.previews.changed = max(p.previews.changed, need.Total)
	} else {
		p.dropPreviews(p.decided)
	}
}

// leavePreview is for a scan that is done with its preview.
func (p *pipeline) leavePreview(r *request) {
	if r.preview.scans--; r.preview.scans == 0 {
		p.hold(-r.preview.listing.Memory())
	}
}

// dropPreview is for a request that is not on its way, or is about to be taken back.
func (p *pipeline) dropPreview(r *request) {
	p.holdPreview(r, -1)
	p.leavePreview(r)
	r.preview, r.StandsIn, r.Price = nil, false, admission.Price{}
}

// dropPreviews gives up that of a request, and the later ones, which would most likely fail too. No earlier one has yet to leave.
func (p *pipeline) dropPreviews(first uint64) {
	for n := first; n < p.previews.next; n++ {
		if r := p.requests.At(n); r.preview != nil {
			p.dropPreview(r)
		}
	}
	p.previews = previews{next: first + 1, changed: p.previews.changed}
}
