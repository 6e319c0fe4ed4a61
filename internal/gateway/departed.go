package gateway

import (
	"time"

	"holdout/internal/gateway/session"
	"holdout/internal/resp"
)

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
