package gateway

import (
	"bufio"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"holdout/internal/gateway/session"
	"holdout/internal/lab/respclient"
)

// client speaks to the gateway at the level of bytes, so that tests decide
// exactly what is pipelined and when replies are read.
type client struct {
	t      *testing.T
	socket *net.TCPConn
	in     *bufio.Reader
}

func (w *world) connect() *client { return w.connectFrom(1) }

func (w *world) connectFrom(host byte) *client {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}
	socket, err := dialer.Dial("tcp", w.address)
	must(w.t, err)
	w.t.Cleanup(func() { socket.Close() })
	must(w.t, socket.SetDeadline(time.Now().Add(testTimeout)))
	return &client{w.t, socket.(*net.TCPConn), bufio.NewReader(socket)}
}

// frames encodes commands, whose arguments are separated by spaces.
func frames(commands ...string) string {
	var b []byte
	for _, command := range commands {
		b = respclient.AppendCommand(b, strings.Split(command, " ")...)
	}
	return string(b)
}

func (c *client) write(raw string) {
	c.t.Helper()
	_, err := io.WriteString(c.socket, raw)
	must(c.t, err)
}

func (c *client) send(commands ...string) *client {
	c.t.Helper()
	c.write(frames(commands...))
	return c
}

// sendAndClose ends the client's output right behind its commands, as a script does. It reports false if
// the machine held it up in between. It has then behaved as a client that gives up, and the test must set its case up anew.
func (c *client) sendAndClose(raw string) (asAScript bool) {
	c.t.Helper()
	began := time.Now()
	c.write(raw)
	must(c.t, c.socket.CloseWrite())
	return time.Since(began) < session.ClosedLate/2
}

// read words the next reply: nil, 7, OK, -ERR text, [a b], or {a b} for a map of RESP3.
func (c *client) read() string {
	c.t.Helper()
	reply, err := respclient.Read(c.in)
	must(c.t, err)
	return word(reply)
}

func word(r respclient.Reply) string {
	items := make([]string, len(r.Items))
	for i, item := range r.Items {
		items[i] = word(item)
	}
	switch kind, rest := r.Line[0], r.Line[1:]; {
	case kind == '-':
		return r.Line
	case kind == '+' || kind == ':':
		return rest
	case kind == '_':
		return "null"
	case rest == "-1":
		return "nil"
	case kind == '$':
		return r.Bulk
	case kind == '%':
		return "{" + strings.Join(items, " ") + "}"
	}
	return "[" + strings.Join(items, " ") + "]"
}

// expect checks the next replies. One that ends in "..." need only start so.
func (c *client) expect(replies ...string) {
	c.t.Helper()
	for i, want := range replies {
		got := c.read()
		if start, open := strings.CutSuffix(want, "..."); got != want && !(open && strings.HasPrefix(got, start)) {
			c.t.Fatalf("reply %d is %.200q, want %.200q", i, got, want)
		}
	}
}

func (c *client) expectClosed() {
	c.t.Helper()
	if extra, err := c.in.ReadString('\n'); err != io.EOF || extra != "" {
		c.t.Fatalf("got %q and %v, want the end of the connection", extra, err)
	}
}
