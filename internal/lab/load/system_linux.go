package load

import (
	"fmt"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// dialFromOwnAddress gives one of the servers that the load stands for its own address on loopback. A gateway then
// tells them apart as it would real ones, and the kernel need not search one address's ports for a free one.
func dialFromOwnAddress(d *net.Dialer, server int) {
	d.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 1, byte(server>>8), byte(server))}
	d.Control = func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
	}
}

// inputs tells which of a pool's descriptors have something to read.
type inputs struct {
	epoll  int
	events [maxEvents]unix.EpollEvent
}

func newInputs() *inputs {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		panic(fmt.Sprintf("load: no epoll set: %v", err))
	}
	return &inputs{epoll: epoll}
}

func (in *inputs) add(fd int) error {
	return unix.EpollCtl(in.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
}

// remove is needed because closing would not do it while a child that is being started holds a copy of the descriptor.
func (in *inputs) remove(fd int) { unix.EpollCtl(in.epoll, unix.EPOLL_CTL_DEL, fd, nil) }

// await appends up to maxEvents descriptors. It waits so many milliseconds for the first, unless it is interrupted.
func (in *inputs) await(ready []int, milliseconds int) []int {
	n, _ := unix.EpollWait(in.epoll, in.events[:], milliseconds)
	for _, e := range in.events[:max(n, 0)] {
		ready = append(ready, int(e.Fd))
	}
	return ready
}

func (in *inputs) close() { unix.Close(in.epoll) }
