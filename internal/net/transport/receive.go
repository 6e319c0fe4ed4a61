package transport

import (
	"bufio"
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/net/preauth"
	"holdout/internal/net/socket"
)

// receiver keeps one lane's frames from one peer in order across connections.
//
// A sender uses a connection only after it was admitted, and the next only after
// giving that one up. So of the connections that carry frames, the one
// admitted later carries the later ones, and once it has delivered, what is
// still in the buffers of an earlier one must be dropped.
type receiver struct {
	admitted  atomic.Uint64 // numbers the connections
	received  atomic.Uint64 // bytes
	delivered atomic.Uint64 // bytes of whole frames

	// turn holds a token during delivery. A handler may block for long, and under
	// testing/synctest no time would pass while another connection waited for a mutex.
	turn    chan struct{}
	current uint64
}

// deliver reports false if the connection has been superseded.
func (r *receiver) deliver(ctx context.Context, connection uint64, h Handler, from cluster.Process, frame []byte) bool {
	select {
	case r.turn <- struct{}{}:
	case <-ctx.Done(): // or a frame would wait here for each connection that was ever opened
		return false
	}
	defer func() { <-r.turn }()
	if connection < r.current {
		return false
	}
	r.current = connection
	r.delivered.Add(uint64(len(frame)))
	h(from, frame)
	return true
}

func (n *Network) accept() {
	var limiter preauth.Limiter
	for listener := (&preauth.Listener{Listener: n.listener}); ; {
		raw, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // out of file descriptors, most likely
			n.complain("cannot accept a connection", "error", err)
			time.Sleep(n.timing.redial)
			continue
		}
		pending := limiter.Enter(raw)
		ctx, hangUp := context.WithCancel(n.ctx)
		context.AfterFunc(ctx, func() { raw.Close() })
		n.running.Go(func() {
			defer hangUp()
			if !pending.Await() {
				return
			}
			conn, h, err := n.greet(ctx, raw, pending)
			if err != nil {
				pending.End()
				return
			}
			pending.Leave()
			if h.lane == Bulk || h.lane == Reads {
				socket.ExpectBursts(raw, burstBytes)
			}
			c := &call{line: line{h.from, h.lane}, hangUp: hangUp}
			n.calls.add(c)
			defer n.calls.remove(c)
			n.serve(ctx, conn, h, c)
		})
	}
}

// greet reads the caller's hello, and tells it if it is refused.
func (n *Network) greet(ctx context.Context, raw net.Conn, pending *preauth.Pending) (conn net.Conn, h hello, err error) {
	if err := raw.SetDeadline(time.Now().Add(n.timing.longAttempt)); err != nil {
		return nil, h, err
	}
	var greeting []byte
	if conn, err = n.secureAnswer(raw, pending); err == nil {
		greeting, err = readGreeting(conn)
	}
	if err != nil && !errors.Is(err, errForeign) && !errors.Is(err, errCallerHasNoKeys) {
		return nil, h, err // the caller gave up, as overlapping attempts do
	}
	if err == nil {
		h, err = n.admitProven(ctx, conn, greeting)
	}
	if err == nil {
		n.noteFormatOf(h)
		return conn, h, conn.SetDeadline(time.Time{})
	}
	n.complain("refused a connection", "from", raw.RemoteAddr().String(), "reason", err)
	return nil, h, errors.Join(err, writeGreeting(conn, []byte(err.Error())))
}

// serve welcomes an admitted caller, and returns when it is done with it.
func (n *Network) serve(ctx context.Context, conn net.Conn, h hello, c *call) {
	if h.asksForFormat() {
		n.tellFormat(conn)
		return
	}
	if h.lane == layoutLane {
		if writeGreeting(conn, nil) == nil {
			n.compareLayouts(conn, h.from) // the caller tries again
		}
		return
	}
	p := n.peer(h.from)
	if p == nil { // it is joining or leaving this very moment
		return
	}
	p.noteCall()
	defer context.AfterFunc(p.ctx, func() { conn.Close() })()
	if h.lane != streamLane {
		n.receiveFrames(ctx, conn, p, h, c)
	} else if writeGreeting(conn, nil) == nil {
		(*n.streamHandler.Load())(h.from, rawStream{conn, n.layout, h.active})
	}
}

// receiveFrames welcomes a lane's connection, and delivers its frames until it
// fails, falls silent or is superseded.
func (n *Network) receiveFrames(ctx context.Context, conn net.Conn, p *peer, h hello, c *call) {
	lane := &p.in[h.lane]
	connection := lane.admitted.Add(1) // before the welcome: see receiver
	if writeGreeting(conn, nil) != nil {
		return
	}
	n.spawn(func() { n.sendPulses(ctx, conn) })
	select {
	case <-n.serving:
	case <-ctx.Done():
		return
	}
	if n.catchUpOnUsers(ctx, p, h.usersSerial) != nil {
		return // the log calls again
	}
	// The first byte takes a round trip. Later ones keep the pulses' pace, however long the link is.
	incoming := &impatientReader{conn: conn, from: socket.CountingReader(conn, &lane.received), timeout: n.timing.longAttempt, laterTimeout: n.timing.silence}
	frames := frameReader{from: bufio.NewReaderSize(incoming, bufferBytes), maxBytes: uint32(largestFrame(h.from, h.lane))}
	frames.onFirst = func() { n.calls.carry(c) }
	frames.onPulse = func(active format.Version) error { return n.agree(h, active) }
	for {
		frame, err := frames.next()
		if err == nil && n.layout.Current().Format > h.newest {
			err = n.agree(h, h.active) // which says why the sender is now refused
		}
		if errors.Is(err, errBadFrame) || errors.Is(err, format.ErrUnsupported) {
			n.complain("dropped a connection", "peer", p.name, "reason", err)
		}
		if err != nil || p.ctx.Err() != nil || !n.shuns(p.name) && !lane.deliver(ctx, connection, n.handler, p.name, frame) {
			return
		}
	}
}
