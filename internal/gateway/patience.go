package gateway

import (
	"time"

	"holdout/internal/gateway/admission"
	"holdout/internal/resp"
)

// A long pipeline is slowed, and never refused, by a cluster that is making progress with it. So a command's deadline
// starts again once it comes near the front of its connection, as if it had been left in the socket until then.
// That leaves out a long outage, which a deadline is there to bound, and clients that keep their pace or retry, whose backlog must be shed.

// nearFront is how many requests of a connection count as near its front. A pipeline that is no longer keeps its deadlines.
const nearFront = 16

// patience is what a pipeline keeps for that rule.
type patience struct {
	near     uint64        // the first request that has not yet been near the front
	servedAt time.Duration // when the cluster last answered a request
	behind   int           // requests in a row that were read only after an earlier one had been answered
}

// noteServed follows the cluster's answer to the first request.
func (p *pipeline) noteServed() {
	a := &p.patience
	a.servedAt = p.shard.now
	for a.near = max(a.near, p.requests.Head); a.near < min(p.requests.Head+nearFront+1, p.requests.Tail); a.near++ {
		p.restartDeadline(p.requests.At(a.near), a.servedAt)
	}
}

// noteRead is for the newest request. Its session may have kept it waiting behind many others, as it does at each XREAD that blocks.
func (p *pipeline) noteRead(r *request) {
	a := &p.patience
	if p.requests.Len() <= nearFront {
		a.near = p.requests.Tail
	}
	if r.Resumed {
		return
	}
	if a.behind++; r.Came >= a.servedAt {
		a.behind = 0
	} else if a.behind >= nearFront {
		p.restartDeadline(r, a.servedAt)
	}
}

// keepWaiting is for a long pipeline whose first request grows old only because so many others take turns with it in a queue that moves.
func (p *pipeline) keepWaiting() {
	q := p.wait.gate
	if q == nil || p.next > p.requests.Head || p.requests.Len() <= nearFront || p.shard.now-q.window.MovedAt() >= stuckAfter {
		return
	}
	for n := p.requests.Head; n < p.patience.near; n++ {
		p.restartDeadline(p.requests.At(n), q.window.MovedAt())
	}
}

func (p *pipeline) restartDeadline(r *request, from time.Duration) {
	sh := p.shard
	if sh.ageOf(r) < sh.deadline/10 || r.Came <= sh.longOutageAt {
		return
	}
	if p.slowsWhenKeptWaiting() {
		r.Deadline = max(r.Deadline, min(from+sh.deadline, r.Came+sh.longestWait))
	}
}

func (p *pipeline) slowsWhenKeptWaiting() bool { return p.patientWithin(p.shard.deadline) }

// patientWithin judges the client for a rule that refuses commands of that age. A batch that is sent slowly looks
// like a pace until it ends. So a client that has fallen silent before its first command is that old is patient, however it sent.
func (p *pipeline) patientWithin(age time.Duration) bool {
	class := p.profile.Class()
	keptPace := class == admission.Paced && !p.profile.SentOneBatch() || p.profile.Outruns()
	return class != admission.Retrying && (!keptPace || p.profile.FellSilent(age, p.shard.now))
}

var refusalObstacle = resp.AppendError(nil, "UNAVAILABLE overload: scans or large reads are holding up this connection's writes; give them a connection of their own")

// shedsObstacle refuses the next request, and reports so, if all behind it would wait a round trip that they cannot spare.
// A client that keeps its pace would otherwise fall behind until its writes met their deadlines.
func (p *pipeline) shedsObstacle(r *request) bool {
	sh, age := p.shard, p.shard.deadline/3
	if r.Write || sh.now-max(r.Came, sh.unwritableAt) < age || p.lastWrite <= r.Came || p.patientWithin(age) {
		return false
	}
	if isObstacle := r.isScan() && r.preview == nil || r.Price.Heavy; !isObstacle {
		return false
	}
	sh.counts.Overloaded += uint64(r.Commands())
	sh.noteFailure(r, "it is overloaded")
	p.refuse(r, refusalObstacle)
	return true
}

// noteWritable is called at each tick. A stall or a failover is no long outage: by then most of a pipeline
// may be past its first deadline, and would all be refused by a cluster that is serving it again.
func (sh *shard) noteWritable(writable bool) {
	if writable {
		sh.writableAt = sh.now
	} else if sh.unwritableAt = sh.now; sh.now-sh.writableAt > sh.deadline/2 {
		sh.longOutageAt = sh.now
	}
}
