package differential

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"testing"
	"time"
)

// client speaks RESP with no code of Holdout's, and interprets nothing. A
// library would hide the very differences that matter, such as the kinds of nil.
type client struct {
	t    *testing.T
	conn net.Conn
	in   *bufio.Reader
}

// reply keeps a reply's first line, type byte included, and what follows it.
type reply struct {
	line  string
	bulk  string
	items []reply
}

func (r reply) String() string {
	switch {
	case r.items != nil:
		return fmt.Sprint(r.line, r.items)
	case r.bulk != "":
		return strconv.Quote(r.bulk)
	}
	return r.line
}

func dial(t *testing.T, server endpoint, protocol int) *client {
	conn, err := net.Dial(server.network, server.address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	c := &client{t, conn, bufio.NewReader(conn)}
	if protocol == 3 {
		if hello := c.do("HELLO", "3"); hello.line[0] != '%' {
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
		out = fmt.Appendf(out, "*%d\r\n", len(args))
		for _, arg := range args {
			out = fmt.Appendf(out, "$%d\r\n%s\r\n", len(arg), arg)
		}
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
	line, err := c.in.ReadString('\n')
	c.check(err)
	r := reply{line: strings.TrimSuffix(line, "\r\n")}
	n, _ := strconv.Atoi(r.line[1:])
	switch kind := r.line[0]; {
	case (kind == '$' || kind == '=') && n >= 0:
		bulk := make([]byte, n+2)
		_, err = io.ReadFull(c.in, bulk)
		c.check(err)
		r.bulk = strings.TrimSuffix(string(bulk), "\r\n")
	case kind == '%':
		n *= 2
		fallthrough
	case kind == '*':
		for range n {
			r.items = append(r.items, c.read())
		}
	}
	return r
}

func (c *client) check(err error) {
	if err != nil {
		c.t.Fatalf("%s: %v", c.conn.RemoteAddr(), err)
	}
}
