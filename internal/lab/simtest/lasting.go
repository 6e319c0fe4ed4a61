package simtest

import (
	"context"
	"net"
	"time"
)

// LastingSockets are real sockets that ignore SetReadDeadline. So the transport never gives up a peer for its silence,
// as it otherwise would when the machine holds up the test's process. They are for tests on the real clock that are not about silence.
type LastingSockets struct {
	Except string // an address whose listener is an ordinary one
}

// Listen implements process.Sockets.
func (s LastingSockets) Listen(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil || address == s.Except {
		return listener, err
	}
	return lastingListener{listener.(*net.TCPListener)}, nil
}

// Dial implements process.Sockets.
func (LastingSockets) Dial(ctx context.Context, address string) (net.Conn, error) {
	return lasting(new(net.Dialer).DialContext(ctx, "tcp", address))
}

type lastingListener struct{ *net.TCPListener }

func (l lastingListener) Accept() (net.Conn, error) { return lasting(l.TCPListener.Accept()) }

type lastingConn struct{ *net.TCPConn }

func (lastingConn) SetReadDeadline(time.Time) error { return nil }

func lasting(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return lastingConn{conn.(*net.TCPConn)}, nil
}
