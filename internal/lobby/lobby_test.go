package lobby

import (
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

type conn struct {
	net.Conn
	host   byte
	closed bool
}

func (c *conn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(10, 0, 0, c.host)} }

func (c *conn) Close() error {
	c.closed = true
	return nil
}

func isClosed(c conn) bool { return c.closed }

func TestTheLongestWaitingStrangerMakesRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l Lobby
		conns, began := make([]conn, Seats+2), time.Now()
		guest := l.Enter(&conns[0])
		guest.Leave()
		guest.Leave()
		for i := range conns[1:] {
			l.Enter(&conns[1+i]).Await()
		}
		if waited := time.Since(began); waited < fairTime {
			t.Errorf("a guest was put out after %v", waited)
		}
		if conns[0].closed || !conns[1].closed || slices.ContainsFunc(conns[2:], isClosed) {
			t.Errorf("connection %d was closed, or more than one; want only 1", slices.IndexFunc(conns, isClosed))
		}
	})
}

func TestOneHostCannotKeepAnotherWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l Lobby
		silent, began := make([]conn, 2*maxQueued), time.Now()
		for i := range silent {
			l.Enter(&silent[i])
		}
		if open := slices.DeleteFunc(slices.Clone(silent), isClosed); len(open) != Seats+maxQueued || !silent[Seats].closed {
			t.Errorf("%d connections were let in, or the oldest in the queue was kept", len(open))
		}
		var guests []*Guest
		others := slices.Repeat([]conn{{host: 1}}, 1000)
		for i := range others {
			guests = append(guests, l.Enter(&others[i]))
		}
		for i := 0; i < fewSeats; i++ {
			guests[i].Await()
		}
		slices.Reverse(guests[fewSeats:])
		for _, guest := range guests {
			guest.Await()
			guest.Leave()
		}
		if waited := time.Since(began); waited > 0 || slices.ContainsFunc(others, isClosed) {
			t.Errorf("the other host waited %v, or was put out", waited)
		}
	})
}
