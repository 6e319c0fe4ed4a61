package gateway

import (
	"fmt"
	"holdout/internal/logpos"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/engine"
	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/fifo"
	"holdout/internal/gateway/session"
	"holdout/internal/gateway/upstream"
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
// the stream, behind itself.
//
// The shard's mutex guards all of it but the staging area and the sender.
type pipeline struct {
	shard    *shard
	socket   net.Conn
	requests fifo.Queue[request] // unanswered
	next     uint64              // the first request that is not on its way
	epoch    uint32              // counts rewinds

	unanswered int // the client's commands that the requests stand for

	inHeavy     bool   // its tickets are in the heavy stream
	chain       uint64 // of those, since any may be deferred: see engine.Command.Chained
	turns       upstream.Turns
	streamed    int    // unresolved tickets in the stream
	writes      int    // those of them that write
	streamUntil uint64 // until the requests before this one are answered, all go in the stream
	lastWrite   time.Duration
	latestWrite uint64 // the number of its request
	lastHeavy   time.Duration
	heavyUntil  uint64        // requests before this one are, or are ahead of, a heavy read or a page
	reading     int           // requests on the read path
	position    logpos.Index  // the furthest that it has read or written: see localreads.go
	timeouts    int           // of reads, since one was answered
	progressed  time.Duration // when a request was last answered, or came to an empty queue

	ordinaryUntil uint64 // requests before this one are, or are ahead of, a read that cannot be local

	held    int // memory of the requests
	spare   int // and of the empty places in their queue
	fetched int // memory of their replies, until rendered
	out     outbox
	replies uint64 // put there so far

	flying        underWay
	credit        int // paid for and not used; below zero if replies have cost more than their price
	spent         int // since its last report to costlyClients
	debt          debt
	pipelines     bool          // it has had several commands unanswered at once
	heldFor       time.Duration // for budgets, likewise
	identity      atomic.Pointer[gatewayapi.Client]
	usesLongNames bool // one of its commands on a hold has been deferred, so the later ones pay for long names at once
	expected      int  // about the length of the longest recent value
	expectedAt    time.Duration

	host      netip.Addr // of the client
	hostUsage *hostUsage // of that host
	client    session.Presence
	pauses    uint32      // that were over when it was accepted
	reset     atomic.Bool // client is gone; for the reader
	profile   admission.Profile
	wait      wait
	place     admission.Place[*pipeline]
	meteredAt *admissionQueue // of the path whose ordinary budget it last claimed, or nil if that was a large one
	stoppedAt *admissionQueue // during advance: where the next request has to queue
	turnAt    *admissionQueue // and where it may pass, with so many commands
	turn      int
	overrun   int // by how many commands it went beyond its last turn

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
	if r.claiming || !p.mayFetch() || r.Write && p.join(r) {
		return false
	}
	if r.Price.Bytes == 0 {
		p.quote(r)
	}
	streamed := r.Write || p.requests.Head < p.streamUntil || p.writes > 0 || p.streamed > 0 && p.shard.now-p.lastWrite < returnToReadPath
	switch {
	case r.Page != nil:
		// A page cannot travel in the stream, so it waits for all that is there. A scan waits for the reads before it too.
		return p.streamed == 0 && (r.Page.Postings != nil || p.next == p.requests.Head) && p.sendRead(r)
	case !r.Write && !r.FitsLog(): // nor can a read whose reply is too large for the log
		return p.streamed == 0 && p.sendRead(r)
	case streamed && p.requests.Head < p.heavyUntil: // too costly to take back, or unable to follow into the stream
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

// sendInStream changes streams only when the old one has answered all. So that
// it need not do so often, light commands follow a heavy one for a while.
func (p *pipeline) sendInStream(r *request) bool {
	now := p.shard.now
	heavy := r.Price.Heavy || p.streamed > 0 && now-p.lastHeavy < returnToReadPath && p.inHeavy
	if p.streamed > 0 && p.inHeavy != heavy || !heavy && !p.shard.writeQueue.pass(p, r) || !p.pay(r, true) {
		return false
	}
	if p.streamed == 0 {
		p.shard.chains++
		p.inHeavy, p.chain = heavy, p.shard.chains
	}
	r.Command = r.Command.Chained(p.chain)
	if heavy {
		p.handOver(r, p.shard.router.HeavyStream)
	} else {
		p.handOver(r, p.shard.writeQueue.path)
	}
	p.streamed++
	if r.Write {
		p.writes++
		p.lastWrite, p.latestWrite = now, p.next-1
	}
	if r.Price.Heavy {
		p.lastHeavy = now
	}
	return true
}

func (p *pipeline) sendRead(r *request) bool {
	if !r.Price.Heavy && !p.queueFor(r).pass(p, r) {
		return false
	}
	if !p.pay(r, false) {
		p.shard.sharers.add(p, r)
		return false
	}
	p.shard.sharers.bring(r)
	p.enterRead(r)
	return true
}

func (p *pipeline) enterRead(r *request) {
	if r.Price.Heavy || r.Page != nil {
		p.heavyUntil = p.next + 1
	}
	if q := p.queueFor(r); r.Price.Heavy {
		p.handOver(r, p.shard.router.HeavyReads)
	} else {
		p.handOver(r, q.path)
	}
	p.reading++
	r.reading = true
}

// rewind takes back every request that is on its way, to be dispatched afresh.
// None of them may be a write that could still execute.
func (p *pipeline) rewind() {
	for n := p.requests.Head; n < p.next; n++ {
		r := p.requests.At(n)
		if p.writes > 0 || r.Write && r.Sent {
			panic(fmt.Sprintf("gateway: taking back request %d (sent %v) with %d writes unresolved", n, r.Sent, p.writes))
		}
		if r.Text == nil {
			p.dropReply(r)
			r.done, r.reading, r.Price = false, false, admission.Price{}
		}
	}
	if p.next < p.requests.Tail {
		r := p.requests.At(p.next)
		r.claiming, r.Price = false, admission.Price{}
	}
	p.epoch, p.turns = p.epoch+1, upstream.Turns{}
	p.hostUsage.heavy -= p.flying.heavy
	p.ordinaryUntil = 0
	p.next, p.streamed, p.reading, p.flying, p.heavyUntil = p.requests.Head, 0, 0, underWay{}, 0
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
	p.settleUp(r, reply, reply.Size())
	if r.reading && p.backlog() >= p.shard.backlogLimit() {
		p.rewind() // a read can be had again when the client is ready for it
		return
	}
	size := reply.Memory()
	r.reply = *reply
	r.done, r.size = true, size
	p.fetched += size
	p.shard.unsent += size
	p.settle()
	p.shard.touch(p)
}

func (p *pipeline) dropReply(r *request) {
	p.fetched -= r.size
	p.shard.unsent -= r.size
	r.reply, r.size = engine.Reply{}, 0
}

// settle answers the finished requests at the front.
func (p *pipeline) settle() {
	for p.requests.Len() > 0 && p.requests.First().done {
		r := p.requests.First()
		if r.reading && r.Text == nil {
			if r.At < p.position { // an earlier read was repeated, and overtook this one
				p.rewind()
				return
			}
			p.position, p.timeouts = r.At, 0
		} else if r.FromCache {
			p.position = max(p.position, r.At)
		}
		p.answer(r)
	}
}

// answer emits the first request's reply, and is done with it.
func (p *pipeline) answer(r *request) {
	p.emit(r)
	p.noteAnswer(r)
	if p.requests.Head < p.next {
		p.fly(r.Price, -1)
	}
	if r.Text == nil {
		p.shard.timeAnswer(r)
	}
	if r.reading {
		p.reading--
	}
	p.dropReply(r)
	p.hold(-r.Memory())
	p.unanswered -= r.Commands()
	p.shard.waiting -= r.Commands()
	p.requests.Pop()
	p.next = max(p.next, p.requests.Head)
	p.progressed = p.shard.now
}
