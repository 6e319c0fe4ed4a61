package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"

	"holdout/internal/auth/certs"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/net/preauth"
	"holdout/internal/net/socket"
)

// With keys, every connection is TLS from end to end, inside any proxy's tunnel.
// The dialler checks that the certificate names the process it called, and the
// receiver that it names the sender of the hello.

var (
	errCallerHasNoKeys = errors.New("this process has keys and the caller has none: start both with --keys")
	errCalleeHasNoKeys = fmt.Errorf("%w over TLS: start it with --keys", errForeign)
)

// secured is a connection that this process dialled with keys.
type secured struct {
	socket.TLS
	outdated <-chan struct{} // closed when those keys are replaced
	unwatch  context.CancelFunc
}

func (c *secured) Close() error {
	c.unwatch()
	return c.TLS.Close()
}

// secureCall does nothing for a process without keys.
func (n *Network) secureCall(raw net.Conn, to cluster.Process) (net.Conn, error) {
	if n.keys == nil {
		return raw, nil
	}
	outdated := n.keys.Replaced()
	conn := socket.Client(raw, n.keys.Calling(to))
	err := conn.Handshake()
	if _, plain := errors.AsType[tls.RecordHeaderError](err); plain {
		err = errCalleeHasNoKeys
	}
	if err != nil {
		return raw, err
	}
	who, err := n.keys.Identify(conn.ConnectionState())
	if err != nil {
		return raw, err
	}
	ctx, unwatch := context.WithCancel(n.ctx)
	n.spawn(func() { n.endOnceDistrusted(ctx, conn, who) })
	return &secured{conn, outdated, unwatch}, nil
}

// secureAnswer does nothing for a process without keys. It takes any certificate or
// none, so that admitProven can tell the caller what is wrong with it.
func (n *Network) secureAnswer(raw net.Conn, pending *preauth.Pending) (net.Conn, error) {
	if n.keys == nil {
		return raw, nil
	}
	conn := pending.Secure(n.keys.Answering(tls.RequestClientCert))
	err := conn.Handshake()
	if _, plain := errors.AsType[tls.RecordHeaderError](err); plain {
		return raw, errCallerHasNoKeys
	}
	return conn, err
}

// admitProven is admit, for a caller whose certificate has the name that it gives.
// The hello of one without a good certificate is not even decoded.
func (n *Network) admitProven(ctx context.Context, conn net.Conn, greeting []byte) (hello, error) {
	if n.keys == nil {
		return n.admit(greeting)
	}
	who, err := n.keys.Identify(conn.(socket.TLS).ConnectionState())
	if err != nil {
		return hello{}, err
	}
	if h, err := decodeHello(greeting); err == nil && h.from != who.Process {
		return hello{}, fmt.Errorf("%w: it is for %s, and the caller claims to be %.64q", certs.ErrWrongCertificate, who.Process, h.from)
	}
	n.spawn(func() { n.endOnceDistrusted(ctx, conn, who) })
	return n.admit(greeting)
}

// endOnceDistrusted is what makes a new authority the cure for a stolen key: the
// thief's open connections end too. Honest ones get time to be renewed first.
//
// Mere expiry ends no connection. That would turn a late renewal into an outage.
func (n *Network) endOnceDistrusted(ctx context.Context, conn net.Conn, who certs.Identity) {
	for replaced := n.keys.Replaced(); n.keys.Trusts(who); replaced = n.keys.Replaced() {
		select {
		case <-replaced:
		case <-ctx.Done():
			return
		}
	}
	if clock.Sleep(ctx, 2*n.timing.silence) {
		conn.Close()
	}
}

// renewal yields a connection to take the place of conn, once conn's keys have been
// replaced. Until then conn carries on, so new keys that do not work cost nothing yet.
func (s *sender) renewal(ctx context.Context, conn net.Conn) <-chan *admitted {
	old, ok := conn.(*secured)
	if !ok {
		return nil
	}
	n, fresh := s.network, make(chan *admitted)
	n.spawn(func() {
		select {
		case <-old.outdated:
		case <-ctx.Done():
		}
		// At random moments, so that the lanes to a quorum do not all pause at once.
		for clock.Sleep(ctx, rand.N(n.timing.silence/2)) {
			limited, cancel := context.WithTimeout(ctx, n.timing.longAttempt)
			next, err := n.connect(limited, s.peer, s.lane)
			cancel()
			if err != nil {
				s.reportFailure(err, 0)
				continue
			}
			select {
			case fresh <- next:
			case <-ctx.Done():
				next.Close()
			}
			return
		}
	})
	return fresh
}
