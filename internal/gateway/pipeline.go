package gateway

import (
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/engine"
	"holdout/internal/gateway/admission"
	"holdout/internal/voting"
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
// The relay's mutex guards all of it but the tray and the sender.
type pipeline struct {
	relay    *relay
	socket   net.Conn
	requests queue[request] // unanswered
	next     uint64         // the first request that is not on its way
	epoch    uint32         // counts rewinds

	stream      *stream // that its tickets are in
	chain       uint64  // of those, since any may be deferred: see engine.Command.Chained
	streamed    int     // unresolved tickets in the stream
	writes      int     // those of them that write
	streamUntil uint64  // until the requests before this one are answered, all go in the stream
	lastWrite   time.Duration
	latestWrite uint64 // the number of its request
	lastHeavy   time.Duration
	heavyUntil  uint64        // requests before this one are, or are ahead of, a heavy read
	reading     int           // requests on the read path
	position    voting.Index  // of the last read that was answered from there
	timeouts    int           // of reads, since then
	progressed  time.Duration // when a request was last answered, or came to an empty queue

	held    int // memory of the requests
	spare   int // and of the empty places in their queue
	fetched int // memory of their replies, until rendered
	out     outbox
	replies uint64 // put there so far

	flying     underWay
	credit     int // paid for and not used; below zero if replies have cost more than their price
	spent      int // since its last report to costlyClients
	debt       debt
	pipelines  bool          // it has had several commands unanswered at once
	heldFor    time.Duration // for budgets, likewise
	identity   atomic.Pointer[Client]
	expected   int // about the length of the longest recent value
	expectedAt time.Duration

	host      netip.Addr // of the client
	holdings  *holdings  // of that host
	client    presence
	freezes   uint32      // that were over when it was accepted
	reset     atomic.Bool // client is gone; for the reader
	profile   admission.Profile
	wait      wait
	place     admission.Place[*pipeline]
	meteredAt *gate // of the path whose ordinary budget it last claimed, or nil if that was a large one
	stoppedAt *gate // during advance: where the next request has to queue
	turnAt    *gate // and where it may pass, with so many commands
	turn      int

	tray        tray
	sender      sender
	appointment appointment
	readerWake  sync.Cond
	touched     bool // it is in relay.touched
	ended       bool // nothing more will be submitted
	abandoned   bool // replies are thrown away
}

// advance answers what can be answered, and sends off what can be sent.
func (p *pipeline) advance() {
	p.settle()
	for p.stoppedAt = nil; p.next < p.requests.tail; {
		// A request that has been refused on the way lets those behind it go on.
		if r := p.requests.at(p.next); !p.dispatch(r) && r.text == nil {
			break
		}
	}
	p.noteWait()
	p.sendReplies()
	full := !p.ended && !p.hasRoom()
	p.tray.setClosed(full)
	p.profile.HoldBack(full, p.requests.len(), p.relay.now)
	p.noteSpare()
	p.noteOverdraft()
	p.makeAppointment()
	p.readerWake.Signal()
}

// dispatch picks the path of the next request, and reports whether to go on.
func (p *pipeline) dispatch(r *request) bool {
	if r.text != nil { // it needs no cluster
		p.next++
		return true
	}
	if p.client != present {
		p.relay.counts.Deserted++
		p.refuse(r, refusalGone)
		return true
	}
	if r.claiming || !p.mayFetch() || r.write && p.join(r) {
		return false
	}
	if r.price.bytes == 0 {
		p.quote(r)
	}
	streamed := r.write || p.requests.head < p.streamUntil || p.writes > 0 || p.streamed > 0 && p.relay.now-p.lastWrite < returnToReadPath
	switch {
	case r.scan != nil:
		// A scan cannot travel in the stream, so it waits for all before it.
		// Its session submits nothing behind it.
		return p.next == p.requests.head && p.streamed == 0 && p.sendRead(r)
	case !r.write && !r.fitsLog(): // nor can a read whose reply is too large for the log
		return p.streamed == 0 && p.sendRead(r)
	case streamed && p.requests.head < p.heavyUntil: // too costly to take back
		return false
	case r.write && p.reading > 0: // it must not overtake them, so they join it in the stream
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

// ticket is for the next request.
func (p *pipeline) ticket(r *request) ticket {
	return ticket{pipeline: p, number: p.next, epoch: p.epoch, write: r.write, large: r.price.bytes > ordinaryBytes, alone: p.alone()}
}

// sendInStream changes streams only when the old one has answered all. So that
// it need not do so often, light commands follow a heavy one for a while.
func (p *pipeline) sendInStream(r *request) bool {
	now, s := p.relay.now, p.relay.stream
	if r.price.heavy || p.streamed > 0 && now-p.lastHeavy < returnToReadPath && p.stream.heavy {
		s = p.relay.heavyStream
	}
	if p.streamed > 0 && p.stream != s || !s.heavy && !p.relay.writeGate.pass(p, r) || !p.pay(r, true) {
		return false
	}
	if p.streamed == 0 {
		s.chains++
		p.stream, p.chain = s, s.chains
	}
	r.command = r.command.Chained(p.chain)
	s.waiting.push(p.ticket(r))
	p.relay.wake()
	p.next++
	p.streamed++
	if r.write {
		p.writes++
		p.lastWrite, p.latestWrite = now, p.next-1
	}
	if r.price.heavy {
		p.lastHeavy = now
	}
	return true
}

func (p *pipeline) sendRead(r *request) bool {
	path := p.relay.reads
	if r.price.heavy {
		path = p.relay.heavyReads
	} else if !p.relay.readGate.pass(p, r) {
		return false
	}
	if !p.pay(r, false) {
		p.relay.sharers.add(p, r)
		return false
	}
	p.relay.sharers.bring(path, r)
	p.enterRead(path, r)
	return true
}

func (p *pipeline) enterRead(path *reads, r *request) {
	if path.heavy {
		p.heavyUntil = p.next + 1
	}
	path.waiting.push(p.ticket(r))
	p.relay.wake()
	p.next++
	p.reading++
	r.reading = true
}

// rewind takes back every request that is on its way, to be dispatched afresh.
// None of them may be a write that could still execute.
func (p *pipeline) rewind() {
	for n := p.requests.head; n < p.next; n++ {
		r := p.requests.at(n)
		if p.writes > 0 || r.write && r.sent {
			panic(fmt.Sprintf("gateway: taking back request %d (sent %v) with %d writes unresolved", n, r.sent, p.writes))
		}
		if r.text == nil {
			p.dropReply(r)
			r.done, r.reading, r.price = false, false, price{}
		}
	}
	if p.next < p.requests.tail {
		r := p.requests.at(p.next)
		r.claiming, r.price = false, price{}
	}
	p.epoch++
	p.holdings.heavy -= p.flying.heavy
	p.next, p.streamed, p.reading, p.flying, p.heavyUntil = p.requests.head, 0, 0, underWay{}, 0
	p.relay.touch(p)
}

// divert sends the reads that are on their way through the stream instead, because the read path cannot
// answer one of them. In the stream they get the present time, and the release of their entry confirms them.
// Any that does not fit there is read again.
func (p *pipeline) divert() {
	p.streamUntil = max(p.streamUntil, p.next)
	p.rewind()
}

// complete takes the cluster's reply to a request.
func (p *pipeline) complete(r *request, reply engine.Reply) {
	if reply.Kind == engine.KindDeferred {
		p.deferred(r, reply.Need())
		return
	}
	if r.write {
		p.relay.unserved.why = ""
	}
	p.settleUp(r, reply, reply.Size())
	if r.reading && p.backlog() >= p.relay.backlogLimit() {
		p.rewind() // a read can be had again when the client is ready for it
		return
	}
	size := reply.Memory()
	r.done, r.reply, r.size = true, reply, size
	p.fetched += size
	p.relay.unsent += size
	p.settle()
	p.relay.touch(p)
}

func (p *pipeline) dropReply(r *request) {
	p.fetched -= r.size
	p.relay.unsent -= r.size
	r.reply, r.size = engine.Reply{}, 0
}

// settle answers the finished requests at the front.
func (p *pipeline) settle() {
	for p.requests.len() > 0 && p.requests.first().done {
		r := p.requests.first()
		if r.reading && r.text == nil {
			if r.at < p.position { // an earlier read was repeated, and overtook this one
				p.rewind()
				return
			}
			p.position, p.timeouts = r.at, 0
		}
		p.answer(r)
	}
}

// answer emits the first request's reply, and is done with it.
func (p *pipeline) answer(r *request) {
	p.emit(r)
	p.noteAnswer(r)
	if p.requests.head < p.next {
		p.fly(r.price, -1)
	}
	if r.text == nil {
		p.relay.timeAnswer(r)
	}
	if r.reading {
		p.reading--
	}
	p.dropReply(r)
	p.hold(-r.memory())
	p.requests.pop()
	p.next = max(p.next, p.requests.head)
	p.progressed = p.relay.now
	p.relay.waiting--
}
