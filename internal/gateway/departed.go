package gateway

import (
	"errors"
	"io"
	"os"
	"time"

	"holdout/internal/resp"
)

// A client that times out closes its connection, and sends the command again on
// another. Work for the first would be wasted, and would make the second time out too.
//
// An end of input does not always mean that, though. A script may send its commands, close
// its side, and wait for the replies, or not care for them. It closes right behind its
// last command, whereas a client that gives up has first waited.

const (
	// closedLate is the pause before an end of input that marks a client as gone.
	closedLate = 50 * time.Millisecond
	// lastChance is the age up to which commands that are already on their way are
	// still waited for, in case such a client is listening after all.
	lastChance = 250 * time.Millisecond
)

// presence is what is known of a connection's client.
type presence uint8

const (
	present presence = iota
	likelyGone
	gone // the connection has been reset
)

var refusalGone = resp.AppendError(nil, "UNAVAILABLE the client closed the connection while the command waited")

// presenceAfter judges the error that ended a connection's input, after a pause.
func presenceAfter(err error, pause time.Duration) presence {
	switch closed := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF); {
	case err == nil, errors.Is(err, os.ErrDeadlineExceeded): // it is the gateway that has stopped reading
		return present
	case !closed:
		return gone
	case pause >= closedLate:
		return likelyGone
	}
	return present
}

// depart sends off nothing more for a client that has gone, and frees its connection soon.
func (p *pipeline) depart(to presence) {
	if p.client == present && to != present && p.requests.len() > 0 {
		p.noteClose(p.relay.now - p.requests.first().came)
	}
	if to == gone { // what it has left, in the socket or the parser, is of use to nobody
		p.reset.Store(true)
		p.socket.SetReadDeadline(longAgo)
	}
	if p.client = max(p.client, to); p.client != present {
		p.expire()
		p.relay.touch(p)
	}
}

// deserted reports that nobody waits for the first unanswered request.
func (p *pipeline) deserted(first *request) bool {
	return p.client == gone || p.client == likelyGone && (p.next == p.requests.head || p.relay.ageOf(first) >= lastChance || p.writeIsLeaving())
}

// writeIsLeaving reports a write that is in line for a batch. It can be taken out only by answering it, and all before it.
func (p *pipeline) writeIsLeaving() bool {
	n := p.latestWrite
	return p.requests.head <= n && n < p.next && p.requests.at(n).write && !p.requests.at(n).sent
}
