package socket

import (
	"io"
	"net"
	"testing"

	"golang.org/x/net/nettest"
)

func newPoller(t *testing.T) *Poller {
	p := NewPoller()
	t.Cleanup(p.Close)
	return p
}

func TestAPolledConnectionIsANetConn(t *testing.T) {
	p := newPoller(t)
	go func() {
		for {
			select {
			case <-p.Ready():
				p.Poll()
			case <-t.Context().Done():
				return
			}
		}
	}()
	nettest.TestConn(t, func() (near, far net.Conn, stop func(), err error) {
		near, far = connect(t)
		near, far = p.Adopt(near).(*polled), p.Adopt(far).(*polled)
		return near, far, func() { near.Close(); far.Close() }, nil
	})
}

// One event reports both, and the read that takes the data seems to have emptied the socket.
func TestAnEndThatComesWithTheLastDataIsNotMissed(t *testing.T) {
	p := newPoller(t)
	near, far := connect(t)
	near = p.Adopt(near)
	defer near.Close()
	io.WriteString(far, "last")
	for far.Close(); !near.(*polled).ended.Load(); p.Poll() {
		<-p.Ready()
	}
	if got, err := io.ReadAll(near); string(got) != "last" || err != nil {
		t.Errorf("got %q and %v", got, err)
	}
}
