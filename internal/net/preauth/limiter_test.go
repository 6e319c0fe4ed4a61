package preauth

import (
	"crypto/tls"
	"net"
	"slices"
	"sync/atomic"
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

var fullSize = size{Slots, reserve, maxQueued}

func isClosed(c conn) bool { return c.closed }

func TestTheLongestWaitingStrangerMakesRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := Limiter{size: fullSize}
		conns, began := make([]conn, Slots+2), time.Now()
		pending := l.Enter(&conns[0])
		pending.Leave()
		pending.Leave()
		for i := range conns[1:] {
			l.Enter(&conns[1+i]).Await()
		}
		if waited := time.Since(began); waited < fairTime {
			t.Errorf("a connection was put out after %v", waited)
		}
		if conns[0].closed || !conns[1].closed || slices.ContainsFunc(conns[2:], isClosed) {
			t.Errorf("connection %d was closed, or more than one; want only 1", slices.IndexFunc(conns, isClosed))
		}
	})
}

func TestOneHostCannotKeepAnotherWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := Limiter{size: fullSize}
		silent, began := make([]conn, 2*maxQueued), time.Now()
		for i := range silent {
			l.Enter(&silent[i])
		}
		if open := slices.DeleteFunc(slices.Clone(silent), isClosed); len(open) != Slots+maxQueued || !silent[Slots].closed {
			t.Errorf("%d connections were let in, or the oldest in the queue was kept", len(open))
		}
		var pendingConns []*Pending
		others := slices.Repeat([]conn{{host: 1}}, 1000)
		for i := range others {
			pendingConns = append(pendingConns, l.Enter(&others[i]))
		}
		for i := 0; i < fewSlots; i++ {
			pendingConns[i].Await()
		}
		slices.Reverse(pendingConns[fewSlots:])
		for _, pending := range pendingConns {
			pending.Await()
			pending.Leave()
		}
		if waited := time.Since(began); waited > 0 || slices.ContainsFunc(others, isClosed) {
			t.Errorf("the other host waited %v, or was put out", waited)
		}
	})
}

func TestOneHostCannotFillTheQueueBehindTheLimiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := Limiter{size: fullSize}
		var queued, ended atomic.Int64
		served := make(chan struct{})
		defer close(served)
		enter := func(c *conn) {
			g := l.Enter(c)
			go func() {
				defer ended.Add(1)
				g.InTurn(func() { queued.Add(1); <-served })
			}()
		}
		flood := make([]conn, Slots+maxQueued+100)
		for i := range flood {
			enter(&flood[i])
		}
		if synctest.Wait(); queued.Load() != fewSlots || ended.Load() != 100 {
			t.Errorf("%d connections of one host are in the queue, and %d of the 100 that were closed have ended", queued.Load(), ended.Load())
		}
		enter(&conn{host: 1})
		if synctest.Wait(); queued.Load() != fewSlots+1 {
			t.Error("the connection of another host is not in the queue")
		}
		time.Sleep(time.Hour) // all have their slots
	})
}

func TestStrangersGetOnlySoManyHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, began := Limiter{size: fullSize}, time.Now()
		config := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return nil, nil }}
		visit := func(then func(*Pending)) {
			for range 3*Slots + 1 {
				g := l.Enter(new(conn))
				g.Await()
				then(g)
				g.End()
			}
		}
		visit(func(*Pending) {})
		visit(func(g *Pending) { g.Greeting(config).GetConfigForClient(nil); g.Leave() })
		if waited := time.Since(began); waited > 0 {
			t.Errorf("those who said nothing, or logged in, waited %v", waited)
		}
		visit(func(g *Pending) { g.Greeting(config).GetConfigForClient(nil) })
		if waited := time.Since(began); waited != 3*leastStay {
			t.Errorf("three rooms full of handshakes took %v", waited)
		}
		time.Sleep(time.Hour)
	})
}

func TestALimiterLeavesMostDescriptorsAlone(t *testing.T) {
	for _, descriptors := range []int{1024, 8192, 1 << 20} {
		if s := sizeFor(descriptors); s.slots+s.reserve+s.queued > descriptors/4 || min(s.slots, s.reserve, s.queued) < 64 {
			t.Errorf("of %d descriptors it takes %+v", descriptors, s)
		}
	}
}
