package gateway

// This file is the pipeline's part in local reads. upstream.LocalReads chooses the site, and bounds their age.
//
// Invariant: pipeline.position is at least every position that the connection has been shown, or has written at.
// That holds from the connection's start, since it may send READONLY at any time. A local read asks for that position
// or a later one, and settle checks it again, in case an earlier command of the connection was answered in between.

// noteShown is for a reply that does not name its position. The gateway has noted that position before it hands on the reply.
func (p *pipeline) noteShown() { p.position = max(p.position, p.shard.upstream.AnsweredIndex()) }

// gateOfRead picks the gate of ordinary commands, and so the path, of the next request if that is a light read.
//
// A read stays behind an unanswered one that cannot be local. It would nearly always come back with an earlier position, and be made again.
func (p *pipeline) gateOfRead(r *request) *gate {
	g, local := &p.shard.gates, p.shard.router.Local
	if !r.Local || r.Price.Heavy {
		p.ordinaryUntil = p.next + 1
		return &g.reads
	}
	switch to := local.PathFor(p.position); {
	case to == nil || p.decided < p.ordinaryUntil:
		return &g.reads
	case to == local.Ready:
		return &g.localReady
	}
	return &g.localWaiting
}

// LocalSiteChanged also sends the connections that wait for a local read to the ordinary path, if no site can answer them.
func (sh *shard) LocalSiteChanged() {
	for _, g := range [...]*gate{&sh.gates.localReady, &sh.gates.localWaiting} {
		g.window.ForgetFloor()
		for flow := range g.waiting.Flows() {
			for p := range flow.All() {
				sh.touch(p)
			}
		}
	}
}
