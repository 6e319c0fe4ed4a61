package lobby

import (
	"net"
	"slices"
	"testing"
	"time"
)

type conn struct {
	net.Conn
	closed bool
}

func (c *conn) Close() error {
	c.closed = true
	return nil
}

func TestTheLongestWaitingStrangerMakesRoom(t *testing.T) {
	var l Lobby
	conns, began := make([]conn, Seats+2), time.Now()
	leave := l.Enter(&conns[0])
	leave()
	leave()
	for i := range conns[1:] {
		l.Enter(&conns[1+i])
	}
	if waited := time.Since(began); waited < fairTime {
		t.Errorf("a guest was put out after %v", waited)
	}
	closed := func(c conn) bool { return c.closed }
	if conns[0].closed || !conns[1].closed || slices.ContainsFunc(conns[2:], closed) {
		t.Errorf("connection %d was closed, or more than one; want only 1", slices.IndexFunc(conns, closed))
	}
}
