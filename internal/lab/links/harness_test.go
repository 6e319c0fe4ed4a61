package links

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/ports"
)

const (
	// patience bounds a wait for something that must happen.
	patience = 20 * time.Second
	// quiet is how long to listen for something that must not.
	quiet = 200 * time.Millisecond
)

// world is three places, a, b and c, each with one listening process.
type world struct {
	*Network
	t         testing.TB
	cluster   *cluster.Cluster
	listeners map[string]net.Listener
}

func newWorld(t testing.TB, roundTrip time.Duration) *world {
	base := ports.Reserve(t)
	w := &world{t: t, cluster: cluster.Loopback([]string{"a", "b", "c"}, nil, 1, base), listeners: map[string]net.Listener{}}
	for i := range w.cluster.Sites {
		site := &w.cluster.Sites[i]
		site.Proxy = fmt.Sprintf("127.0.0.1:%d", base+100+i)
		listener, err := net.Listen("tcp", site.Log.Peer)
		w.must(err)
		t.Cleanup(func() { listener.Close() })
		w.listeners[site.Name] = listener
	}
	var err error
	w.Network, err = Start(w.cluster, func(string, string) time.Duration { return roundTrip })
	w.must(err)
	t.Cleanup(w.Close)
	return w
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

// end is one end of a connection.
type end struct {
	*net.TCPConn
	w *world
}

func (w *world) own(conn net.Conn, err error) end {
	w.t.Helper()
	w.must(err)
	w.t.Cleanup(func() { conn.Close() })
	return end{conn.(*net.TCPConn), w}
}

// ask sends a CONNECT request without waiting for the answer.
func (w *world) ask(from, to string) end {
	caller := w.own(net.Dial("tcp", w.cluster.Proxy(from)))
	caller.send(fmt.Sprintf("CONNECT %s HTTP/1.1\r\n\r\n", w.cluster.Endpoint(cluster.LogAt(to)).Peer))
	return caller
}

func (w *world) accept(place string) end {
	w.listeners[place].(*net.TCPListener).SetDeadline(time.Now().Add(patience))
	return w.own(w.listeners[place].Accept())
}

const connected = "HTTP/1.1 200 OK\r\n\r\n"

func (w *world) connect(from, to string) (caller, callee end) {
	w.t.Helper()
	caller = w.ask(from, to)
	caller.expect(connected)
	return caller, w.accept(to)
}

func (e end) send(text string) {
	e.w.t.Helper()
	_, err := io.WriteString(e, text)
	e.w.must(err)
}

func (e end) expect(want string) {
	e.w.t.Helper()
	e.SetReadDeadline(time.Now().Add(patience))
	got := make([]byte, len(want))
	if _, err := io.ReadFull(e, got); err != nil || string(got) != want {
		e.w.t.Fatalf("read %q, %v; want %q", got, err, want)
	}
}

func (e end) expectSilence() {
	e.w.t.Helper()
	e.SetReadDeadline(time.Now().Add(quiet))
	if n, err := e.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		e.w.t.Fatalf("read %d bytes, %v; want silence", n, err)
	}
}

func (e end) expectClosed() {
	e.w.t.Helper()
	e.SetReadDeadline(time.Now().Add(patience))
	if _, err := bufio.NewReader(e).ReadByte(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		e.w.t.Fatalf("read gave %v; want the connection closed", err)
	}
}

// die closes with a reset, as a process does that is killed with bytes unread.
func (e end) die() {
	e.SetLinger(0)
	e.Close()
}
