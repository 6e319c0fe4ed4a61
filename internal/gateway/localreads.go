package gateway

// This file is the pipeline's part in local reads. upstream.LocalReads chooses the site, and bounds their age.
//
// Invariant: pipeline.position is at least every position that the connection has been shown, or has written at.
// That holds from the connection's start, since it may send READONLY at any time. A local read asks for that position
// or a later one, and settle checks it again, in case an earlier command of the connection was answered in between.

// noteShown is for a reply that does not name its position. The gateway has noted that position before it hands on the reply.
func (p *pipeline) noteShown() { p.position = max(p.position, p.shard.upstream.AnsweredIndex()) }

// queueFor picks the admission queue, and so the path, of the next request if that is a light read.
//
// A read stays behind an unanswered one that cannot be local. It would nearly always come back with an earlier position, and be made again.
func (p *pipeline) queueFor(r *request) *admissionQueue {
	sh := p.shard
	if !r.Local || r.Price.Heavy {
		p.ordinaryUntil = p.next + 1
		return sh.readQueue
	}
	if to := sh.router.Local.PathFor(p.position); to != nil && p.decided >= p.ordinaryUntil {
		for _, q := range sh.localQueues {
			if q.path == to {
				return q
			}
		}
	}
	return sh.readQueue
}

func (sh *shard) openLocalQueues() {
	ready, waiting := sh.router.Local.Ready, sh.router.Local.Waiting
	sh.localQueues = [...]*admissionQueue{newAdmissionQueue(sh, ready, &ready.Window), newAdmissionQueue(sh, waiting, &waiting.Window)}
}

func (sh *shard) queuesForLocalReads() bool {
	return !sh.localQueues[0].waiting.Empty() || !sh.localQueues[1].waiting.Empty()
}

// tickLocalQueues also sends the connections in those queues to the ordinary path, once no site can answer them.
func (sh *shard) tickLocalQueues() {
	for _, q := range sh.localQueues {
		q.window.Tick(q.path.Queued(), sh.limits.leastWindow, false, sh.now)
		if q.path.Serving() {
			continue
		}
		for flow := range q.waiting.Flows() {
			for p := range flow.All() {
				sh.touch(p)
			}
		}
	}
}
