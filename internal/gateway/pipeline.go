package gateway

import (
	"fmt"
	"net"
	"sync"
	"time"

	"holdout/internal/engine"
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
// connection's unresolved commands are all in the stream, or all on the read
// path. It changes path by taking back its reads, which is always harmless.
// An UNKNOWN write is answered but unresolved, and so keeps what follows it in
// the stream, behind itself.
//
// The relay's mutex guards all of it.
type pipeline struct {
	relay    *relay
	socket   net.Conn
	requests queue[request] // unanswered
	next     uint64         // the first request that is not on its way
	epoch    uint32         // counts rewinds

	streamed    int    // unresolved tickets in the stream
	writes      int    // those of them that write
	brief       int    // and those that are brief
	streamUntil uint64 // requests before this one are, or are ahead of, a write
	lastWrite   time.Duration
	reading     int           // requests on the read path
	position    voting.Index  // of the last read that was answered from there
	timeouts    int           // of reads, since then
	progressed  time.Duration // when a request was last answered, or came to an empty queue

	held     int // memory of the requests
	fetched  int // memory of their replies, until rendered
	expected int // about the size of the largest recent reply
	out      outbox

	readerWake, writerWake sync.Cond
	touched                bool // it is in relay.touched
	ended                  bool // nothing more will be submitted
	abandoned              bool // replies are thrown away
}

// advance answers what can be answered, and sends off what can be sent.
func (p *pipeline) advance() {
	p.settle()
	for p.next < p.requests.tail && p.dispatch(p.requests.at(p.next)) {
	}
	p.readerWake.Signal()
	if p.out.bytes > 0 || p.ended {
		p.writerWake.Signal()
	}
}

// dispatch picks the path of the next request, and reports whether to go on.
func (p *pipeline) dispatch(r *request) bool {
	switch {
	case r.text != nil: // it needs no cluster
		p.next++
	case !p.mayFetch():
		return false
	case r.scan != nil:
		// A scan cannot travel in the stream, so it waits for all before it.
		// Its session submits nothing behind it.
		if p.next > p.requests.head || p.streamed > 0 {
			return false
		}
		p.sendRead(r)
	case r.write && p.reading > 0: // it must not overtake them, so they join it in the stream
		p.streamUntil = p.next + 1
		p.rewind()
	case r.write || p.next < p.streamUntil || p.writes > 0:
		p.sendInStream(r)
	case p.streamed == 0:
		p.sendRead(r)
	case p.relay.now-p.lastWrite < returnToReadPath:
		p.sendInStream(r)
	default: // only reads are left in the stream, and they go back to the read path
		p.rewind()
	}
	return true
}

func (p *pipeline) sendInStream(r *request) {
	brief := r.write && r.bytes <= briefBytes && r.command.RepliesBriefly()
	if brief {
		p.brief++
	}
	p.relay.stream.waiting.push(ticket{pipeline: p, number: p.next, epoch: p.epoch, write: r.write, brief: brief})
	p.relay.wake()
	p.next++
	p.streamed++
	if r.write {
		p.writes++
		p.lastWrite = p.relay.now
		p.expected = max(p.expected, r.bytes) // the reads behind it may well ask for it
	}
}

func (p *pipeline) sendRead(r *request) {
	p.relay.reads.waiting.push(ticket{pipeline: p, number: p.next, epoch: p.epoch})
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
			r.done, r.reading = false, false
		}
	}
	p.epoch++
	p.next, p.streamed, p.brief, p.reading = p.requests.head, 0, 0, 0
	p.relay.touch(p)
}

// complete takes the cluster's reply to a request.
func (p *pipeline) complete(r *request, reply engine.Reply) {
	size := reply.Size()
	p.expected = max(size, p.expected-p.expected/8)
	if r.reading && p.backlog() >= p.relay.backlogLimit() {
		p.rewind() // a read can be had again when the client is ready for it
		return
	}
	r.done, r.reply = true, reply
	p.fetched += size
	p.relay.unsent += size
	p.settle()
	p.relay.touch(p)
}

func (p *pipeline) dropReply(r *request) {
	if r.done && r.text == nil {
		size := r.reply.Size()
		p.fetched -= size
		p.relay.unsent -= size
		r.reply = engine.Reply{}
	}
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

// answer renders the first request's reply, and is done with it. A scan's session renders its own.
func (p *pipeline) answer(r *request) {
	switch {
	case r.text != nil:
		p.emit(append(p.out.open, r.text...))
	case r.render != nil:
		p.emit(r.render(p.out.open, r.reply))
	case r.scan == nil:
		p.emit(r.version.AppendReply(p.out.open, r.reply))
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
