package gateway

import (
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/logpos"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/engine"
	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/fifo"
	"holdout/internal/gateway/lengths"
	"holdout/internal/gateway/outbox"
	"holdout/internal/gateway/session"
	"holdout/internal/gateway/upstream"
	"holdout/internal/resp"
)

// returnToReadPath is how long after its last write a connection that is never
// idle keeps its reads in the stream, where they cost more.
const returnToReadPath = time.Second

// pipeline makes one connection's commands take effect, and be answered, in
// the order sent, without one waiting for another.
//
// The stream keeps order by itself, but a read on the read path may happen at
// any position up to the moment it is answered. Hence the invariant: a
// connection's unresolved commands are all in one stream, or all on the read
// path. It changes path by taking back its reads, which is always harmless, or by waiting.
// An UNKNOWN write is answered but unresolved, and so keeps what follows it in
// the stream, behind itself. Pages cannot travel in a stream, and pages.go says how they keep their place.
//
// The shard's mutex guards all of it but the staging area and the sender.
type pipeline struct {
	shard    *shard
	socket   net.Conn
	requests fifo.Queue[request] // unanswered
	decided  uint64              // the first request that has yet to take its place in the order; any before it wait for a page
	next     uint64              // the first request that is not on its way
	epoch    uint32              // counts rewinds

	unanswered int // the client's commands that the requests stand for

	inHeavy     bool   // its handles are in the heavy stream
	chain       uint64 // of those, since any may be deferred: see engine.Command.Chained
	turns       upstream.Turns
	streamed    int    // unresolved handles in the stream
	writes      int    // those of them that write
	streamUntil uint64 // until the requests before this one are answered, all go in the stream
	lastWrite   time.Duration
	latestWrite uint64 // the number of its request
	lastHeavy   time.Duration
	heavyUntil  uint64        // requests before this one are, or are ahead of, a heavy read or a page
	reading     int           // requests on the read path
	fetching    int           // those of them that it has yet to answer
	unfinished  bool          // one of the others must be sent again: see settle
	position    logpos.Index  // the furthest that it has read or written: see localreads.go
	timeouts    int           // of reads, since one was answered
	progressed  time.Duration // when a request was last answered, or came to an empty queue

	ordinaryUntil uint64 // requests before this one are, or are ahead of, a read that cannot be local

	pages    *pipeline // fetches those of the requests that are placed; nil until there is one
	owner    *pipeline // of such a pipeline
	scans    scans
	previews previews

	patience     patience
	awaitedHolds time.Duration // when a write was last deferred for overdue holds

	held    int // memory of the requests
	spare   int // and of the empty places in their queue
	fetched int // memory of their replies, until rendered
	out     outbox.Outbox
	replies uint64 // put there so far

	flying        underWay
	spent         int // since its last report to meter.CostlyClients
	debt          debt
	allowance     allowance
	pipelines     bool          // it has had several commands unanswered at once
	heldFor       time.Duration // at gates, likewise
	identity      atomic.Pointer[gatewayapi.Client]
	usesLongNames bool // one of its commands on a hold has been deferred, so the later ones pay for long names at once
	lengths       lengths.Guess
	shortValues   atomic.Bool // a copy of lengths.Short, for the reader

	host      netip.Addr // of the client
	hostUsage *hostUsage // of that host
	client    session.Presence
	pauses    uint32      // that were over when it was accepted
	reset     atomic.Bool // client is gone; for the reader
	profile   admission.Profile
	wait      wait
	place     admission.Place[*pipeline]
	queuedAt  time.Duration
	stoppedAt *gate // during advance: where the next request has to queue
	turnAt    *gate // and where it may pass, with so many bytes
	turn      int

	staging     staging
	sender      sender
	timer       timer
	readerWake  sync.Cond
	interrupted chan struct{} // closed once a blocked command should end
	interrupt   sync.Once
	touched     bool // it is in shard.touched
	ended       bool // nothing more will be submitted
	abandoned   bool // replies are thrown away
}

// advance answers what can be answered, and sends off what can be sent.
func (p *pipeline) advance() {
	p.settle()
	for p.stoppedAt = nil; p.next < p.requests.Tail; {
		// A request that has been refused on the way lets those behind it go on.
		if r := p.requests.At(p.next); !p.dispatch(r) && r.Text == nil {
			break
		}
	}
	p.noteWait()
	p.sendReplies()
	full := !p.ended && !p.hasRoom()
	p.staging.setClosed(full)
	p.profile.HoldBack(full, p.unanswered, p.shard.now)
	if short := p.lengths.Short(); short != p.shortValues.Load() {
		p.shortValues.Store(short)
	}
	p.noteSpare()
	p.noteOverdraft()
	p.setTimer()
	p.readerWake.Signal()
}

// dispatch picks the path of the next request, and reports whether to go on.
func (p *pipeline) dispatch(r *request) bool {
	if r.Text != nil { // it needs no cluster
		p.next++
		return true
	}
	if p.client != session.Present {
		p.shard.counts.Deserted += uint64(r.Commands())
		p.refuse(r, refusalGone)
		return true
	}
	if !p.mayFetch() {
		return false
	}
	if p.awaitsScan(r) || p.awaitsPreview(r) {
		p.readAhead()
		return false
	}
	if r.Write && p.join(r) || p.skipPreview(r) {
		return false
	}
	refers := r.Guard != nil && p.refersToWatch(r)
	if r.Text != nil {
		return true
	}
	streaming := p.decided < p.streamUntil || p.writes > 0 || p.streamed > 0 && p.shard.now-p.lastWrite < returnToReadPath
	streamed := r.Write || streaming
	if r.Page != nil && p.owner == nil {
		p.choosePlaceholder(r, streamed)
	}
	if r.Price.Bytes == 0 {
		p.quote(r)
	}
	streamed = streamed || p.streamsHeavyRead(r)
	switch {
	case p.shedsObstacle(r):
		return true
	case refers && (!streaming || !r.Write && !r.FitsLog()):
		return p.streamWatches(r)
	case r.StandsIn:
		return p.decided >= p.heavyUntil && p.sendInStream(r)
	case r.isScan() && r.Page.Postings == nil && p.owner == nil:
		return p.streamed == 0 && p.placeScan(r)
	case r.Page != nil: // it cannot travel in the stream, so it waits for all that is there
		return p.streamed == 0 && p.sendRead(r)
	case !r.Write && !r.FitsLog(): // nor can a read whose reply is too large for the log
		return p.streamed == 0 && p.sendRead(r)
	case streamed && p.decided < p.heavyUntil: // too costly to take back, or unable to follow into the stream
		return false
	case r.Write && p.reading > 0: // it must not overtake them, so they join it in the stream
		p.streamUntil = p.next + 1
	case streamed:
		return p.sendInStream(r)
	case p.streamed == 0:
		return p.sendRead(r)
	default: // only reads are left in the stream, and they go back to the read path
	}
	p.rewind()
	return true
}

// streamsHeavyRead reports that a heavy read has been kept waiting between writes. On the read path it would cost
// the next write another round trip, and a connection that alternates the two would never catch up.
func (p *pipeline) streamsHeavyRead(r *request) bool {
	const lookAhead = 64 // more reads than that are not put into the log for the sake of one write
	if !r.Price.Heavy || p.reading > 0 || p.shard.now-r.Came < admission.LongWait || !p.writesLately() {
		return false
	}
	for n := p.next + 1; n < min(p.next+lookAhead, p.requests.Tail); n++ {
		if p.requests.At(n).Write {
			return true
		}
	}
	return false
}

// An EXEC that waited for the reply to its WATCH would cost all behind it a round trip. So it follows that WATCH through
// the stream, and refers to it: see engine.WatchAhead. On the read path nobody could follow the reference.

// refersToWatch brings the next request up to date with the replies to its WATCHes, and answers it if one of them has failed.
func (p *pipeline) refersToWatch(r *request) bool {
	if r.Guard.Failed() {
		p.refuse(r, r.abortedExec())
		return false
	}
	return r.Guard.Update(&r.Command)
}

// streamWatches takes the WATCHes of the next request into the stream, and reports whether to go on. A connection that
// only reads must not come to depend on the log. So unless it has written lately, the EXEC waits for them until it is late.
func (p *pipeline) streamWatches(r *request) bool {
	late := p.shard.now-r.Came >= admission.LongWait && p.shard.router.Stream.Serving()
	if !late && !p.writesLately() || !r.Write && !r.FitsLog() || p.decided < p.heavyUntil {
		return false
	}
	if p.streamUntil = p.next + 1; p.reading > 0 {
		p.rewind()
	}
	return true
}

// sendInStream changes streams only when the old one has answered all. So that
// it need not do so often, light commands follow a heavy one for a while.
func (p *pipeline) sendInStream(r *request) bool {
	sh, now := p.shard, p.shard.now
	heavy := r.Price.Heavy || p.streamed > 0 && now-p.lastHeavy < returnToReadPath && p.inHeavy
	g, to := &sh.gates.writes, sh.gates.writes.path
	if heavy {
		g, to = &sh.gates.heavyWrites, sh.router.HeavyStream
	} else if p.canWait(r) {
		g = &sh.gates.largeWrites
	}
	if p.streamed > 0 && p.inHeavy != heavy || !p.passStores(r) || !g.pass(p, r) {
		return false
	}
	if p.streamed == 0 {
		p.shard.chains++
		p.inHeavy, p.chain = heavy, p.shard.chains
	}
	r.Command = r.Command.Chained(p.chain)
	p.allowance.noteDeparture(r)
	p.handOver(r, g, to)
	p.streamed++
	p.scans.note(r, p.next)
	if r.Write {
		p.writes++
		p.lastWrite, p.latestWrite = now, p.next-1
	}
	if r.Price.Heavy {
		p.lastHeavy = now
	}
	return true
}

var refusalLoginLapsed = resp.AppendError(nil, string(upstream.ReplyLoginLapsed.Text))

func (p *pipeline) sendRead(r *request) bool {
	if r.Page != nil && r.Login.LapsedIn(p.shard.router.Users()) {
		p.refuse(r, refusalLoginLapsed)
		return true
	}
	if p.unfinished {
		return false
	}
	g := p.gateOfRead(r)
	to := g.path
	if r.Price.Heavy {
		g, to = &p.shard.gates.heavyReads, p.shard.router.HeavyReads
	} else if p.canWait(r) {
		g = &p.shard.gates.largeReads
	}
	if p.hostUsage == &p.shard.ownUsage && g.path == nil {
		g = &p.shard.gates.feed
	}
	if !g.pass(p, r) {
		return false
	}
	if r.Price.Heavy || r.Page != nil {
		p.heavyUntil = p.next + 1
	}
	p.handOver(r, g, to)
	p.reading, p.fetching = p.reading+1, p.fetching+1
	r.reading, r.fetching = true, true
	return true
}

func (p *pipeline) endFetch(r *request) {
	if r.fetching {
		p.fetching--
	}
	r.fetching = false
}

// sendAgain is for a read whose answer has only shown what it must fetch. settle decides when it leaves.
func (p *pipeline) sendAgain(r *request) {
	p.endFetch(r)
	p.unfinished, p.timeouts = true, 0
	p.shard.touch(p)
}

// rewind takes back every request that is on its way, to be dispatched afresh.
// None of them may be a write that could still execute.
func (p *pipeline) rewind() {
	for n := p.decided; n < p.next; n++ {
		r := p.requests.At(n)
		if p.writes > 0 || r.Write && r.Sent {
			panic(fmt.Sprintf("gateway: taking back request %d (sent %v) with %d writes unresolved", n, r.Sent, p.writes))
		}
		if r.Text == nil {
			p.dropReply(r)
			r.done, r.placed = false, false
		}
		r.reading, r.fetching, r.Price = false, false, admission.Price{}
	}
	if p.next < p.requests.Tail {
		p.requests.At(p.next).Price = admission.Price{}
	}
	p.epoch, p.turns = p.epoch+1, upstream.Turns{}
	p.hostUsage.heavy -= p.flying.heavy
	p.ordinaryUntil, p.fetching, p.unfinished = 0, 0, false
	p.scans.takeBackFrom(p.decided)
	p.next, p.streamed, p.reading, p.flying, p.heavyUntil = p.decided, 0, 0, underWay{}, 0
	p.shard.touch(p)
}

// complete takes the cluster's reply to a request.
func (p *pipeline) complete(r *request, reply *engine.Reply) {
	if reply.Kind == engine.KindDeferred {
		p.deferred(r, reply.Need())
		return
	}
	if r.Write {
		p.shard.unserved.why = ""
	}
	if p.endFetch(r); r.Cost.Values > 0 {
		p.lengths.NoteReply(&r.Call, lengths.Shown(r.Command, reply), p.shard.now)
	}
	switch {
	case r.reading && p.backlog(r) >= p.shard.backlogLimit():
		p.rewind() // a read can be had again when the client is ready for it
		return
	case r.StandsIn && r.preview != nil && reply.Kind != engine.KindError:
		p.confirmPreview(r, reply)
	case r.StandsIn:
		r.takePlace(reply)
	case p.owner != nil:
		p.passReply(r, reply)
	default:
		p.keepReply(r, reply)
	}
	p.settle()
	p.shard.touch(p)
}

func (p *pipeline) keepReply(r *request, reply *engine.Reply) {
	r.reply, r.done, r.size = *reply, true, reply.Memory()
	p.fetched += r.size
	p.shard.unsent += r.size
}

func (p *pipeline) dropReply(r *request) {
	p.fetched -= r.size
	p.shard.unsent -= r.size
	r.reply, r.size = engine.Reply{}, 0
}

// settle gives the finished requests their places in the order, and answers those at the front.
func (p *pipeline) settle() {
	for {
		if p.requests.Head < p.decided && p.requests.First().done {
			p.answer(p.requests.First())
		} else if p.decided == p.requests.Tail || !p.decide(p.requests.At(p.decided)) {
			break
		}
	}
	// A read that is sent again takes those behind it along. That waits until all of them have been answered once,
	// so that one more round trip finishes them all, and no later read can make an earlier one start over.
	if p.unfinished && p.fetching == 0 {
		p.rewind()
	}
}

// decide reports whether the first undecided request has taken its place. From then on it is never taken back.
func (p *pipeline) decide(r *request) bool {
	switch {
	case !r.done && !r.placed:
		return false
	case r.reading && r.Text == nil && r.At < p.position: // an earlier read was repeated, and overtook this one
		if p.decided+1 < p.heavyUntil && !r.Local && p.shard.router.Stream.Serving() {
			p.streamUntil = max(p.streamUntil, p.next) // or each page behind it could cost another round trip
		}
		p.rewind()
		return false
	case r.reading && r.Text == nil:
		p.position, p.timeouts = r.At, 0
	case r.FromCache:
		p.position = max(p.position, r.At)
	}
	if p.decided < p.next {
		p.fly(r.Price, -1)
	}
	if p.endFetch(r); r.reading {
		p.reading--
	}
	if !r.done {
		p.fetchPages(r)
	}
	if r.Watch != nil {
		r.answerWatch()
	}
	p.decided++
	p.next = max(p.next, p.decided)
	return true
}

// answer emits the first request's reply, and is done with it.
func (p *pipeline) answer(r *request) {
	if p.owner != nil {
		p.passRefusal(r)
	} else {
		p.emit(r)
		if p.noteAnswer(r); r.Text == nil {
			p.timeAnswer(r)
		}
		if p.dropReply(r); r.preview != nil {
			p.leavePreview(r)
		}
		p.hold(-r.Memory())
		p.shard.waiting -= r.Commands()
	}
	if len(r.Text) == 0 {
		p.noteServed()
	}
	p.shard.gates.stores.window.Add(-int(r.stored))
	p.unanswered -= r.Commands()
	p.requests.Pop()
	p.progressed = p.shard.now
}
