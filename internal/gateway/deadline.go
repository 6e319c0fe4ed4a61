package gateway

import (
	"cmp"
	"fmt"
	"time"

	"holdout/internal/resp"
)

// Every command is answered by its deadline: UNKNOWN if it is a write that has left
// the gateway, and otherwise UNAVAILABLE, which is then certain.

const (
	// deadlineMargin is how early a command is given up, so that the client has the answer in time.
	deadlineMargin = 10 * tickEvery
	// lastCall is how much earlier still, if it is not on its way. Sent later, as
	// when an outage ends, a write would only turn from UNAVAILABLE into UNKNOWN.
	// While answers are slow, the call comes two of their round trips early.
	lastCall = 400 * time.Millisecond
)

// expire gives up on the requests whose deadline has come, or whose client has gone. Those are at the front.
func (p *pipeline) expire() {
	for p.settle(); p.requests.len() > 0; {
		switch r := p.requests.first(); {
		case p.deserted(r):
			p.relay.counts.Deserted++
			p.fail(r, "the client closed the connection while the command waited")
		case p.relay.late(r):
			p.giveUp(r, p.whyLate(r))
		default:
			return
		}
	}
}

// ageOf is how much of its deadline a request has used. That leaves out the time for which its connection was held back.
func (r *relay) ageOf(asked *request) time.Duration { return r.now - (asked.deadline - r.deadline) }

func (r *relay) late(asked *request) bool { return r.dueOf(asked) <= r.now }

// dueOf is when a request is given up, as things stand. That is never before half its time is over.
func (r *relay) dueOf(asked *request) time.Duration {
	if r.stale(asked) {
		return r.now
	}
	deadline := asked.deadline
	if !asked.sent && !asked.reading {
		deadline -= max(min(lastCall, r.deadline/10), min(2*r.stream.trip.smoothed, r.deadline/2))
	}
	return min(deadline, r.stopBy)
}

// nextLook is when to see whether a request is late. Things may not stay as they stand.
func (r *relay) nextLook(asked *request) time.Duration {
	return max(asked.deadline-r.deadline/2, min(r.dueOf(asked), r.now+deadlineMargin))
}

// giveUp answers a request that the cluster has not. It must be the first unanswered.
func (p *pipeline) giveUp(r *request, reason string) {
	p.relay.timeAnswer(r)
	p.relay.noteFailure(r, "they meet their deadline")
	if r.write && r.sent {
		p.relay.counts.Unknown++
	} else {
		p.relay.counts.Unavailable++
	}
	p.fail(r, reason)
}

func (p *pipeline) fail(r *request, reason string) {
	if r.write && r.sent {
		r.text = resp.AppendError(nil, "UNKNOWN the write may or may not take effect: "+reason)
	} else {
		r.text = resp.AppendError(nil, "UNAVAILABLE "+reason)
	}
	r.done = true
	p.settle()
	p.relay.touch(p)
}

// whyLate names the most particular cause that is known, for the first unanswered request.
func (p *pipeline) whyLate(late *request) string {
	r := p.relay
	switch {
	case r.stale(late):
		return whyStale
	case p.next == p.requests.head && p.out.bytes >= r.backlogLimit():
		return "overload: this connection has not read its earlier replies"
	case late.claiming && r.obstacle() == "":
		return "overload: this connection asks for more than its share; send less, or smaller commands"
	case late.reading && r.reads.failure != "" && r.leader.known() && !r.stopping():
		return "the read failed: " + r.reads.failure
	}
	if obstacle := r.obstacle(); obstacle != "" {
		return obstacle
	}
	return fmt.Sprintf("overload or a slow link: the leader, %s, did not answer in time", r.leader.log.Place())
}

// tooLate is the refusal for a request whose time was over before it was read.
func (r *relay) tooLate(asked *request) []byte {
	r.counts.Unavailable++
	if r.stale(asked) {
		return refusalStale
	}
	return resp.AppendError(nil, "UNAVAILABLE "+cmp.Or(r.obstacle(), "the command's deadline passed while it waited behind an earlier one of its connection"))
}

// obstacle says why a write could not be acknowledged now, or is empty.
func (r *relay) obstacle() string {
	site := r.leader.log.Place()
	switch {
	case r.stopping():
		return "the gateway is stopping"
	case !r.leader.known():
		return r.standings.whyLeaderless(r.now)
	case r.leader.refusal != "":
		return fmt.Sprintf("no safe leader; %s says: %s", site, r.leader.refusal)
	case !r.stream.open:
		return fmt.Sprintf("the leader, %s, has not yet given this gateway a stream", site)
	case r.stream.stalled():
		return fmt.Sprintf("the leader, %s, is heard but does not answer writes", site)
	case r.vigil.refusing():
		return whyStale
	case !r.listening.Load():
		return "the gateway is starting"
	}
	return ""
}
