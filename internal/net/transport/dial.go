package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"

	"holdout/internal/format"
)

// admitted is a connection that the peer has welcomed.
type admitted struct {
	net.Conn
	raw net.Conn // under TLS

	pulses atomic.Int64 // since BBR was last restarted
}

// abort closes at once. A plain close would leave the kernel sending all that it has taken, which can be megabytes.
func (a *admitted) abort() {
	if tcp, ok := a.raw.(interface{ SetLinger(int) error }); ok {
		_ = tcp.SetLinger(0) // fails only if it is closed already
	}
	a.raw.Close()
}

// connect makes one attempt to reach a peer and be admitted.
func (n *Network) connect(ctx context.Context, p *peer, lane Lane) (*admitted, error) {
	err := n.checkFormatOf(ctx, p)
	// A peer of another era or layout admits only the lane that brings it up to date.
	if err != nil && (lane != layoutLane || !errors.Is(err, ErrRefused) || errors.Is(err, format.ErrUnsupported)) {
		return nil, err
	}
	return n.call(ctx, p, lane, n.layout.Current().Format)
}

// call is connect, with the format that the hello is to name.
func (n *Network) call(ctx context.Context, p *peer, lane Lane, active format.Version) (*admitted, error) {
	c, to, target := n.layout.Current(), p.name, p.address
	h := hello{active: active, newest: format.Newest, clusterID: c.FullID(), from: n.self, to: to, lane: lane, era: n.era}
	if !h.asksForFormat() { // every release must be able to read that question, or its refusal would hide the reason
		h.firstLayout, h.usersSerial = c.FirstFingerprint(), n.usersSerialFor(to)
		if c.RestoredFrom != "" {
			h.clusterID += originMark + c.RestoredFrom
		}
	}
	firstHop := target
	proxy := c.Proxy(n.self.Place())
	proxied := proxy != "" && to.Place() != n.self.Place()
	if proxied {
		firstHop = proxy
	}
	raw, err := n.dial(ctx, firstHop)
	if err != nil {
		return nil, fmt.Errorf("reaching %s: %w", to, err)
	}
	conn, keep := raw, context.AfterFunc(ctx, func() { raw.Close() })
	if proxied {
		err = tunnel(raw, target)
	}
	if err == nil {
		conn, err = n.secureCall(raw, to)
	}
	if err == nil {
		err = introduce(conn, h)
	}
	if !keep() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("reaching %s at %s: %w", to, target, err)
	}
	n.met.Meet(to)
	return &admitted{Conn: conn, raw: raw}, nil
}

// tunnel asks an HTTP proxy to join conn to target. Buffering the answer loses
// nothing, because a peer does not speak until it is spoken to.
func tunnel(conn net.Conn, target string) error {
	if _, err := fmt.Fprintf(conn, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", target); err != nil {
		return err
	}
	answer, err := http.ReadResponse(bufio.NewReaderSize(conn, 256), &http.Request{Method: http.MethodConnect})
	if err != nil {
		return fmt.Errorf("the proxy gave no answer: %w", err)
	}
	if answer.StatusCode/100 != 2 {
		return fmt.Errorf("the proxy answered %s", answer.Status)
	}
	return nil
}
