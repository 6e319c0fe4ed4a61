package session

import (
	"errors"
	"io"
	"os"
	"sync/atomic"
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

// HoldUps knows when the gateway last stood still for ClosedLate or more. The input that it finds just afterwards
// may have come at any time in between. Under TLS the kernel cannot date it, once the goodbye has followed.
// It is safe for concurrent use, but only one goroutine may call Tick.
type HoldUps struct {
	began               time.Time
	tickedAt, doubtEnds atomic.Int64 // since began
}

// NewHoldUps is for a gateway that starts now.
func NewHoldUps() *HoldUps { return &HoldUps{began: time.Now()} }

// Tick must be called several times in each ClosedLate.
func (h *HoldUps) Tick() {
	now := time.Since(h.began)
	if now-time.Duration(h.tickedAt.Load()) >= ClosedLate {
		h.doubtEnds.Store(int64(now + ClosedLate))
	}
	h.tickedAt.Store(int64(now))
}

// recent reports whether a hold-up has just ended, even if no tick has followed it yet.
func (h *HoldUps) recent(at time.Time) bool {
	now := at.Sub(h.began)
	return now-time.Duration(h.tickedAt.Load()) >= ClosedLate || now < time.Duration(h.doubtEnds.Load())
}
