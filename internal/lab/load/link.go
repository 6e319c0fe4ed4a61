package load

import (
	"context"
	"io"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"holdout/internal/net/socket"
)

// link is a pool's connection. It is opened like any other, and then taken from
// Go's poller, after which its calls never wait: they fail with EAGAIN instead.
type link struct {
	net.Conn // until then
	fd       int
	stream   io.ReadWriter // itself, or TLS over it
}

func dialLink(ctx context.Context, gateway Gateway) (*link, error) {
	l := new(link)
	stream, err := gateway.dialThrough(ctx, func(plain net.Conn) net.Conn {
		l.Conn = plain
		return l
	})
	if err != nil {
		return nil, err
	}
	defer l.Conn.Close()
	raw, err := l.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	raw.Control(func(fd uintptr) { l.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }) // nobody else can have closed it
	l.stream = stream
	return l, err
}

func (l *link) Read(b []byte) (int, error) {
	if l.stream == nil {
		return l.Conn.Read(b)
	}
	n, err := socket.ReadNow(l.fd, b)
	if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

// Write counts on room in the socket, since there is only ever one small request in it.
func (l *link) Write(b []byte) (int, error) {
	if l.stream == nil {
		return l.Conn.Write(b)
	}
	n, err := socket.WriteNow(l.fd, b)
	if n < len(b) && err == nil {
		err = io.ErrShortWrite
	}
	return n, err
}

// abort closes with a reset. This machine stands for hundreds, and would run out
// of ports if each connection that timed out kept its own for another minute.
func (l *link) abort() {
	unix.SetsockoptLinger(l.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	unix.Close(l.fd)
}
