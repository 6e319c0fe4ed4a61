package gateway

import (
	"time"

	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/session"
)

// This file tells a connection's admission.Profile what its client does.

const (
	// framingBytes is about what the protocol adds to a command's arguments.
	framingBytes = 32
	// muchUnread is more input than a client that the gateway keeps up with leaves in its socket.
	muchUnread = 32 << 10
)

func (p *pipeline) deep() bool { return p.unanswered >= admission.DeepPipeline }

// noteArrival comes before the requests are admitted.
func (p *pipeline) noteArrival(requests []session.Request) {
	now, last := p.shard.now, &requests[len(requests)-1]
	if p.requests.Tail == 0 {
		p.profile.Inherit(p.hostUsage.closes, now)
	}
	if last.Resumed {
		return
	}
	commands := 0
	for i := range requests {
		commands += requests[i].Commands()
	}
	unread, size := int(p.staging.unread.Load()), last.Bytes/last.Commands()+framingBytes // the last stands for all
	p.profile.Arrive(admission.Arrival{
		Came:         last.Came,
		Commands:     commands,
		CommandBytes: size,
		UnreadCame:   time.Duration(p.staging.unreadCame.Load()),
		Idle:         p.requests.Len() == 0 && !requests[0].Resumed && requests[0].Came >= p.progressed,
		Waiting:      p.next < p.requests.Tail || unread > muchUnread || p.patience.behind > 0 && now-last.Came > admission.LongWait,
		Unanswered:   p.unanswered + commands,
		Unread:       unread / size,
	}, now)
}

// notePayment looks for an earlier attempt of a request, if that is a payment and is in the sample.
func (p *pipeline) notePayment(r *request) {
	if !r.Write || r.Command.Idempotent() == nil {
		return
	}
	hash, now := r.Command.Hash(), p.shard.now
	if !p.shard.payments.Sampled(hash) {
		return
	}
	r.sampled = true
	seen, gap := p.shard.payments.See(hash, r.Came, p.profile.SentAfter(r.Came, now), now)
	if p.profile.Note(seen, now) && !p.Outsized() {
		for range p.shard.payments.SampleEvery() {
			p.shard.timeouts.Note(gap, now)
		}
	}
}

func (p *pipeline) noteAnswer(r *request) {
	if r.sampled {
		p.shard.payments.Answer(r.Command.Hash(), r.Came, r.Text != nil, p.shard.now)
	}
}

// noteClose is for a client that has closed its connection after waiting so long for a reply.
func (p *pipeline) noteClose(waited time.Duration) {
	if p.profile.Class() != admission.Single && waited >= admission.LeastTimeout {
		p.hostUsage.closes.Note(p.shard.now)
	}
	if !p.Outsized() {
		p.shard.timeouts.Note(waited, p.shard.now)
	}
}

// drains reports that the connection is to be read however many of its commands wait. That is so while they are refused for
// waiting too long: a backlog that is left in the socket spills into the client's machine, where its age cannot be seen.
func (p *pipeline) drains() bool {
	sh, class := p.shard, p.profile.Class()
	if class != admission.Paced && class != admission.Retrying || p.hostUsage.held > sh.limits.heldInAll/4 {
		return false
	}
	g := &sh.gates.reads
	if p.next < p.requests.Tail {
		g = p.wait.gate
	} else if p.reading == 0 {
		g = &sh.gates.writes
	}
	if g == nil || g.path == nil { // it waits for something that no controller bounds
		return false
	}
	_, limited := g.controller.Limit(class, sh.now)
	return limited
}
