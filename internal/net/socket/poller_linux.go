package socket

import (
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// roundEvents bounds the connections that one round wakes. The others come first in the next.
const roundEvents = 4096

// Poller serves many connections in rounds, in place of Go's network poller.
//
// Go's wakes a thread for each packet that finds the process idle, and learns that a socket is
// empty by reading it in vain. With thousands of clients that each send one small request at a
// time, that costs more than the requests do. Here nobody listens while the owner keeps polling,
// so a packet wakes nothing, and each round wakes all the readers that have something to do.
type Poller struct {
	ready  chan struct{}
	events []unix.EpollEvent
	round  round

	mutex  sync.Mutex
	conns  map[int32]*polled // by descriptor
	set    int               // the epoll set of those
	bell   *os.File          // an epoll set that holds only that one, to report once that it has events
	bellFD int               // its descriptor
}

// NewPoller takes no descriptor before it adopts a connection.
func NewPoller() *Poller {
	return &Poller{ready: make(chan struct{}, 1), conns: map[int32]*polled{}}
}

// Ready is signalled whenever Poll should be called.
func (p *Poller) Ready() <-chan struct{} { return p.ready }

// SignalOn replaces the channel of Ready, which must have room for one signal, so that several Pollers can share it. Call it first.
func (p *Poller) SignalOn(ready chan struct{}) { p.ready = ready }

func (p *Poller) signal() {
	select {
	case p.ready <- struct{}{}:
	default:
	}
}

// Adopt gives a connection to use instead of conn.
// One that has no descriptor, or for which the system has no room, is returned as it is.
func (p *Poller) Adopt(conn net.Conn) net.Conn {
	raw := descriptor(conn)
	if raw == nil {
		return conn
	}
	c := &polled{poller: p, fd: -1, local: conn.LocalAddr(), remote: conn.RemoteAddr(), in: newWaiter(), out: newWaiter()}
	raw.Control(func(fd uintptr) { c.fd, _ = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }) // Go's poller lets go of no descriptor that stays open
	if c.fd < 0 {
		return conn
	}
	if p.add(c) != nil {
		unix.Close(c.fd)
		return conn
	}
	conn.Close()
	return c
}

func (p *Poller) add(c *polled) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.bell == nil {
		if err := p.open(); err != nil {
			return err
		}
	}
	const events = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	err := unix.EpollCtl(p.set, unix.EPOLL_CTL_ADD, c.fd, &unix.EpollEvent{Events: events, Fd: int32(c.fd)})
	if err == nil {
		p.conns[int32(c.fd)] = c
	}
	return err
}

// forget must come before the descriptor is closed, since another connection may then get its number.
func (p *Poller) forget(c *polled) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.conns, int32(c.fd))
}

// open leaves the waiting to Go's poller, so that an idle process holds no thread for it.
func (p *Poller) open() (err error) {
	if p.set, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	if p.bellFD, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err == nil {
		if err = p.arm(unix.EPOLL_CTL_ADD); err != nil {
			unix.Close(p.bellFD)
		}
	}
	if err != nil {
		unix.Close(p.set)
		return err
	}
	unix.SetNonblock(p.bellFD, true) // which is how os.NewFile knows to poll it
	p.bell, p.events = os.NewFile(uintptr(p.bellFD), "epoll"), make([]unix.EpollEvent, roundEvents)
	go descriptor(p.bell).Read(func(fd uintptr) (closed bool) {
		var rung [1]unix.EpollEvent
		if len(takeEvents(int(fd), rung[:])) > 0 {
			p.signal()
		}
		return false
	})
	return nil
}

func (p *Poller) arm(operation int) error {
	return unix.EpollCtl(p.bellFD, operation, p.set, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
}

// takeEvents never waits, and so cannot be interrupted.
func takeEvents(set int, into []unix.EpollEvent) []unix.EpollEvent {
	n, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&into[0])), uintptr(len(into)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return into[:n]
}

// Poll is one round. It returns once every reader that it has woken is running, which
// keeps a backlog in the sockets and out of the scheduler. One goroutine may call it at a time.
//
// Unless all the suspended readers that it has resumed have returned by then, it gives a channel that is closed when they have.
func (p *Poller) Poll() (finished <-chan struct{}) {
	p.wakeAll()
	return p.round.run()
}

func (p *Poller) wakeAll() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.bell == nil {
		return
	}
	events := takeEvents(p.set, p.events)
	for _, e := range events {
		if c := p.conns[e.Fd]; c != nil {
			c.notify(e.Events, &p.round)
		}
	}
	if len(events) > 0 || p.arm(unix.EPOLL_CTL_MOD) != nil {
		p.signal()
	}
}

// Close is for when all its connections are closed.
func (p *Poller) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.bell != nil {
		p.bell.Close()
		unix.Close(p.set)
		p.bell = nil
	}
}
