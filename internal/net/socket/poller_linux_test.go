package socket

import (
	"bytes"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/nettest"
)

func newPoller(t *testing.T) *Poller {
	p := NewPoller()
	t.Cleanup(p.Close)
	return p
}

func runPoller(t *testing.T) *Poller {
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
	return p
}

func TestAPolledConnectionIsANetConn(t *testing.T) {
	p := runPoller(t)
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

// A wake that is lost leaves the reader suspended for good, so each way of ending is tried many times.
func TestASuspendedReaderIsResumedForAllThatHappens(t *testing.T) {
	p := runPoller(t)
	for want, end := range map[error]func(near, far net.Conn){
		io.EOF:                 func(_, far net.Conn) { far.Close() },
		net.ErrClosed:          func(near, _ net.Conn) { near.Close() },
		os.ErrDeadlineExceeded: func(near, _ net.Conn) { near.SetDeadline(time.Now().Add(time.Microsecond)) },
	} {
		for range 100 {
			near, far := connect(t)
			c, outcomes := p.Adopt(near).(*polled), make(chan error)
			var read func()
			read = func() {
				for err := error(nil); err == nil; outcomes <- err {
					if _, err = c.Read(make([]byte, 2)); err == syscall.EAGAIN {
						c.Suspend(read)
						return
					}
				}
			}
			c.SetNonblocking(true)
			read()
			for range 10 {
				if io.WriteString(far, "x"); <-outcomes != nil {
					t.Fatal("a byte was not read")
				}
			}
			if end(c, far); <-outcomes != want {
				t.Fatalf("the reader did not get %v", want)
			}
			c.Close()
			far.Close()
		}
	}
}

func TestTheBacklogIsCounted(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for want := 1; want <= 3; want++ {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		for began := time.Now(); Backlog(listener) != want; time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("the backlog is %d, want %d", Backlog(listener), want)
			}
		}
	}
}

func TestAHurriedWriteToAFullSocketDoesNotWaitAndLosesNothing(t *testing.T) {
	near, far := connect(t)
	near = runPoller(t).Adopt(near)
	h := HurrierOf(near)
	var want []byte
	for sent, n := true, 0; sent; n++ { // the peer reads nothing yet
		piece := bytes.Repeat([]byte{byte(n)}, 4001)
		if !h.Hurry() {
			t.Fatal("no write is under way, yet the connection cannot be hurried")
		}
		if _, err := near.Write(piece); err != nil {
			t.Fatal(err)
		}
		want, sent = append(want, piece...), h.EndHurry()
	}
	flushed := make(chan error, 1)
	go func() {
		flushed <- h.Flush()
		near.Close()
	}()
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, want) {
		t.Errorf("got %d bytes and %v, want the %d that were written", len(got), err, len(want))
	}
	if err := <-flushed; err != nil {
		t.Error(err)
	}
}
