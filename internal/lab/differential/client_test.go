package differential

import (
	"bufio"
	"net"
	"testing"
	"time"

	"holdout/internal/lab/respclient"
)

// client speaks RESP with no code of Holdout's, and interprets nothing. A
// library would hide the very differences that matter, such as the kinds of nil.
type client struct {
	t    *testing.T
	conn net.Conn
	in   *bufio.Reader
}

type reply = respclient.Reply

func dial(t *testing.T, server endpoint, protocol int) *client {
	conn, err := net.Dial(server.network, server.address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	c := &client{t, conn, bufio.NewReader(conn)}
	if protocol == 3 {
		if hello := c.do("HELLO", "3"); hello.Line[0] != '%' {
			t.Fatalf("HELLO 3: %v", hello)
		}
	}
	return c
}

func (c *client) do(args ...string) reply { return c.pipeline([][]string{args})[0] }

// pipeline sends all the commands before it reads any reply.
func (c *client) pipeline(commands [][]string) []reply {
	var out []byte
	for _, args := range commands {
		out = respclient.AppendCommand(out, args...)
	}
	c.check(c.conn.SetDeadline(time.Now().Add(time.Minute)))
	_, err := c.conn.Write(out)
	c.check(err)
	replies := make([]reply, len(commands))
	for i := range replies {
		replies[i] = c.read()
	}
	return replies
}

func (c *client) read() reply {
	r, err := respclient.Read(c.in)
	c.check(err)
	return r
}

func (c *client) check(err error) {
	if err != nil {
		c.t.Fatalf("%s: %v", c.conn.RemoteAddr(), err)
	}
}
