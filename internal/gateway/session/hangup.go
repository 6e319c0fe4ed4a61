package session

import (
	"errors"
	"io"
	"net"
	"os"
	"time"

	"holdout/internal/net/preauth"
)

const (
	// quietFor is how long a client must have sent nothing before its connection closes.
	quietFor = 200 * time.Millisecond
	// maxLinger is for one that neither stops sending nor takes its replies.
	maxLinger = 3 * time.Second
)

// An orderly close tells the client that a command without a reply was never run. So only closeGracefully closes in that way.
// Any other end of a connection is a reset, even that which the kernel gives it when the gateway is killed.
func resetOnClose(socket net.Conn, reset bool) {
	if conn, ok := beneathTLS(socket).(interface{ SetLinger(seconds int) error }); ok {
		seconds := -1
		if reset {
			seconds = 0
		}
		conn.SetLinger(seconds) // fails only if it is closed already
	}
}

// closeGracefully ends a connection without losing the replies that were written to it.
// Input that meets a closed socket draws a reset, which destroys whatever is
// still on its way. So input is swallowed until the client closes too, or has
// fallen quiet with all replies delivered. Errors are ignored: it may be gone.
// It calls pay with the cost of that, since a client could otherwise flood the gateway after a QUIT.
// That input counts as any other if the client is still pending.
func closeGracefully(socket net.Conn, pending *preauth.Pending, pay func(bytes int)) {
	defer socket.Close()
	resetOnClose(socket, false)
	if half, ok := socket.(interface{ CloseWrite() error }); !ok || half.CloseWrite() != nil {
		return
	}
	socket = beneathTLS(socket)
	var input io.Reader = socket
	if pending != nil {
		input = pending.Input(socket)
	}
	const readsPerPayment, readCost = 8, 512
	swallowed, reads := make([]byte, 4<<10), 0
	for began := time.Now(); time.Since(began) < maxLinger; {
		socket.SetReadDeadline(time.Now().Add(quietFor))
		_, err := input.Read(swallowed)
		if reads++; reads%readsPerPayment == 0 {
			pay(readsPerPayment * readCost)
		}
		if err != nil && !(errors.Is(err, os.ErrDeadlineExceeded) && undelivered(socket)) {
			return
		}
	}
}

func beneathTLS(socket net.Conn) net.Conn {
	if layered, ok := socket.(interface{ NetConn() net.Conn }); ok {
		return layered.NetConn()
	}
	return socket
}

// undelivered reports whether the client's machine is known to have bytes left to acknowledge.
func undelivered(socket net.Conn) bool {
	conn, ok := socket.(interface{ Undelivered() bool })
	return ok && conn.Undelivered()
}
