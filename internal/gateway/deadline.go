package gateway

import (
	"cmp"
	"fmt"
	"time"

	"holdout/internal/gateway/session"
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
	for p.settle(); p.requests.Len() > 0; {
		r := p.requests.First()
		if p.shard.ageOf(r) >= p.shard.deadline/2 {
			p.keepWaiting()
		}
		switch {
		case p.cancelled(r):
			p.shard.counts.Deserted += uint64(r.Commands())
			p.fail(r, "the client closed the connection while the command waited")
		case p.shard.late(r):
			p.giveUp(r, p.whyLate(r))
		default:
			return
		}
	}
}

// ageOf is how much of its deadline a request has used. That leaves out the time for which its connection was held back.
func (sh *shard) ageOf(asked *request) time.Duration { return sh.now - (asked.Deadline - sh.deadline) }

func (sh *shard) late(asked *request) bool { return sh.dueOf(asked) <= sh.now }

// dueOf is when a request is given up, as things stand. That is never before half its time is over.
func (sh *shard) dueOf(asked *request) time.Duration {
	if sh.stale(asked) {
		return sh.now
	}
	deadline := asked.Deadline
	if !asked.Sent && !asked.reading && !asked.placed {
		deadline -= max(min(lastCall, sh.deadline/10), min(2*sh.router.Stream.RoundTrip.Smoothed, sh.deadline/2))
	}
	return min(deadline, sh.stopBy)
}

// nextLook is when to see whether a request is late. Things may not stay as they stand.
func (sh *shard) nextLook(asked *request) time.Duration {
	return max(asked.Deadline-sh.deadline/2, min(sh.dueOf(asked), sh.now+deadlineMargin))
}

// giveUp answers a request that the cluster has not. It must be the first unanswered.
func (p *pipeline) giveUp(r *request, reason string) {
	p.timeAnswer(r)
	p.shard.noteFailure(r, "they meet their deadline")
	if r.Write && r.Sent {
		p.shard.counts.Unknown++
	} else {
		p.shard.counts.Unavailable += uint64(r.Commands())
	}
	p.fail(r, reason)
}

func (p *pipeline) fail(r *request, reason string) {
	if r.Write && r.Sent {
		r.Text = resp.AppendError(nil, "UNKNOWN the write may or may not take effect: "+reason)
	} else if r.Guard != nil && r.Guard.Failed() {
		r.Text = r.abortedExec()
	} else {
		r.Text = resp.AppendError(nil, "UNAVAILABLE "+reason)
	}
	r.done = true
	p.settle()
	p.shard.touch(p)
}

const whyAwaitsHolds = "a command of this connection depends on money in holds that may have expired, and those are still being released"

// whyLate names the most particular cause that is known, for the first unanswered request.
func (p *pipeline) whyLate(late *request) string {
	sh := p.shard
	switch {
	case sh.stale(late):
		return whyStale
	case p.next == p.requests.Head && cmp.Or(p.owner, p).out.Bytes >= sh.backlogLimit():
		return "overload: this connection has not read its earlier replies"
	case p.next == p.requests.Head && p.wait.gate != nil && p.wait.gate.path == nil && sh.obstacle() == "":
		return "overload: this connection asks for more than its share; send less, or smaller commands"
	case (late.reading || late.placed) && sh.router.Reads.Failure() != "" && sh.router.Leader().Known() && !sh.stopping():
		return "the read failed: " + sh.router.Reads.Failure()
	}
	if obstacle := sh.obstacle(); obstacle != "" {
		return obstacle
	}
	if came := late.Deadline - sh.deadline; came < p.awaitedHolds {
		return whyAwaitsHolds
	}
	return fmt.Sprintf("overload or a slow link: the leader, %s, did not answer in time", sh.router.Leader().Log.Place())
}

// tooLate is the refusal for a request whose time was over before it was read.
func (sh *shard) tooLate(asked *request) []byte {
	sh.counts.Unavailable += uint64(asked.Commands())
	if asked.Pauses < sh.pauses.Check(sh.now) { // the shard may not have acted on the pause yet
		return refusalStale
	}
	return resp.AppendError(nil, "UNAVAILABLE "+cmp.Or(sh.obstacle(), "the command's deadline passed while it waited behind an earlier one of its connection"))
}

// obstacle says why a write could not be acknowledged now, or is empty.
func (sh *shard) obstacle() string {
	if sh.stopping() {
		return "the gateway is stopping"
	}
	switch why := sh.router.Obstacle(); {
	case why != "":
		return why
	case sh.pauses.Refusing():
		return whyStale
	case !sh.listening.Load():
		return "the gateway is starting"
	}
	return ""
}

// Nothing more is sent for a client that has given up. session/presence.go says how that is known.

// lastChance is the age up to which commands that are already on their way are
// still waited for, in case such a client is listening after all.
const lastChance = 250 * time.Millisecond

var refusalGone = resp.AppendError(nil, "UNAVAILABLE the client closed the connection while the command waited")

// depart sends off nothing more for a client that has gone, and frees its connection soon.
func (p *pipeline) depart(to session.Presence) {
	if p.client == session.Present && to != session.Present && p.requests.Len() > 0 {
		p.noteClose(p.shard.now - p.requests.First().Came)
	}
	if to == session.Gone { // what it has left, in the socket or the parser, is of use to nobody
		p.reset.Store(true)
		p.socket.SetReadDeadline(longAgo)
	}
	if p.client = max(p.client, to); p.client != session.Present {
		p.Interrupt()
		p.expire()
		p.shard.touch(p)
	}
}

// cancelled reports that nobody waits for the first unanswered request.
func (p *pipeline) cancelled(first *request) bool {
	return p.client == session.Gone || p.client == session.LikelyGone && (p.next == p.requests.Head || p.shard.ageOf(first) >= lastChance || p.writeIsLeaving())
}

// writeIsLeaving reports a write that is in line for a batch. It can be taken out only by answering it, and all before it.
func (p *pipeline) writeIsLeaving() bool {
	n := p.latestWrite
	return p.requests.Head <= n && n < p.next && p.requests.At(n).Write && !p.requests.At(n).Sent
}
