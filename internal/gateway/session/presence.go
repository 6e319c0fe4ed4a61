package session

import (
	"errors"
	"io"
	"os"
	"time"
)

// A client that times out closes its connection, and sends the command again on
// another. Work for the first would be wasted, and would make the second time out too.
//
// An end of input does not always mean that, though. A script may send its commands, close
// its side, and wait for the replies, or not care for them. It closes right behind its
// last command, whereas a client that gives up has first waited.

// ClosedLate is the pause before an end of input that marks a client as gone.
const ClosedLate = 50 * time.Millisecond

// Presence is what is known of a connection's client.
type Presence uint8

const (
	Present Presence = iota
	LikelyGone
	Gone // the connection has been reset
)

// presenceAfter judges the error that ended a connection's input, after a pause.
func presenceAfter(err error, pause time.Duration) Presence {
	switch closed := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF); {
	case err == nil, errors.Is(err, os.ErrDeadlineExceeded): // it is the gateway that has stopped reading
		return Present
	case !closed:
		return Gone
	case pause >= ClosedLate:
		return LikelyGone
	}
	return Present
}
