package gateway

import (
	"time"

	"holdout/internal/gateway/admission"
)

// This file tells a connection's admission.Profile what its client does.

const (
	// framingBytes is about what the protocol adds to a command's arguments.
	framingBytes = 32
	// muchUnread is more input than a client that the gateway keeps up with leaves in its socket.
	muchUnread = 32 << 10
)

func (p *pipeline) deep() bool { return p.requests.len() >= admission.DeepPipeline }

// noteArrival comes before the requests are admitted.
func (p *pipeline) noteArrival(requests []request) {
	now, last := p.relay.now, &requests[len(requests)-1]
	if p.requests.tail == 0 {
		p.profile.Inherit(p.holdings.closes, now)
	}
	unread, size := int(p.tray.unread.Load()), last.bytes+framingBytes // the last stands for all
	p.profile.Arrive(admission.Arrival{
		Came:         last.came,
		Commands:     len(requests),
		CommandBytes: size,
		UnreadCame:   time.Duration(p.tray.unreadCame.Load()),
		Idle:         p.requests.len() == 0 && requests[0].came >= p.progressed,
		Waiting:      p.next < p.requests.tail || unread > muchUnread,
		Unanswered:   p.requests.len() + len(requests),
		Unread:       unread / size,
	}, now)
}

// notePayment looks for an earlier attempt of a request, if that is a payment and is in the sample.
func (p *pipeline) notePayment(r *request) {
	if !r.write || r.command.Idempotent() == nil {
		return
	}
	hash, now := r.command.Hash(), p.relay.now
	if !p.relay.payments.Sampled(hash) {
		return
	}
	r.sampled = true
	seen, gap := p.relay.payments.See(hash, r.came, p.profile.SentAfter(r.came, now), now)
	if p.profile.Note(seen, now) && !p.outsized() {
		for range p.relay.payments.SampleEvery() {
			p.relay.timeouts.Note(gap, now)
		}
	}
}

func (p *pipeline) noteAnswer(r *request) {
	if r.sampled {
		p.relay.payments.Answer(r.command.Hash(), r.came, r.text != nil, p.relay.now)
	}
}

// noteClose is for a client that has closed its connection after waiting so long for a reply.
func (p *pipeline) noteClose(waited time.Duration) {
	if p.profile.Class() != admission.Single && waited >= admission.LeastTimeout {
		p.holdings.closes.Note(p.relay.now)
	}
	if !p.outsized() {
		p.relay.timeouts.Note(waited, p.relay.now)
	}
}

// drains reports that the connection is to be read however many of its commands wait. That is so while they are refused for
// waiting too long: a backlog that is left in the socket spills into the client's machine, where its age cannot be seen.
func (p *pipeline) drains() bool {
	r, class := p.relay, p.profile.Class()
	if class != admission.Paced && class != admission.Retrying || p.holdings.held > r.limits.heldInAll/4 {
		return false
	}
	g := r.readGate
	if p.next < p.requests.tail {
		g = p.wait.gate
	} else if p.reading == 0 {
		g = r.writeGate
	}
	if g == nil { // it waits for something that no controller bounds
		return false
	}
	_, limited := g.controller.Limit(class, r.now)
	return limited
}
