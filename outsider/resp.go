package main

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"
)

// patience is how long a client waits for a reply: well past the gateway's deadline.
const patience = 25 * time.Second

// A reply is one RESP value. Kind is its type byte, '_' for any nil, and 0 if none arrived.
type reply struct {
	Kind  byte
	Text  string
	Items []reply
}

func (r reply) String() string {
	switch r.Kind {
	case 0:
		return "(no reply)"
	case '_':
		return "nil"
	case '$':
		return strconv.Quote(r.Text)
	case '*', '%', '~':
		parts := make([]string, len(r.Items))
		for i, item := range r.Items {
			parts[i] = item.String()
		}
		return strings.TrimPrefix(string(r.Kind), "*") + "[" + strings.Join(parts, " ") + "]"
	}
	return string(r.Kind) + r.Text
}

// code is an error's first word, and "" for any other reply.
func (r reply) code() string {
	if r.Kind != '-' {
		return ""
	}
	word, _, _ := strings.Cut(r.Text, " ")
	return word
}

func (r reply) refused() bool  { return r.code() == "UNAVAILABLE" }
func (r reply) inDoubt() bool  { return r.Kind == 0 || r.code() == "UNKNOWN" }
func (r reply) definite() bool { return !r.refused() && !r.inDoubt() }

// number reads an integer or a numeric string; nil counts as 0, as it does for INCR.
func (r reply) number() int64 { return atoi(r.Text) }

// state is the state field of a reply to LOOKUP, and "" for nil.
func (r reply) state() string {
	for i := 0; i+1 < len(r.Items); i += 2 {
		if r.Items[i].Text == "state" {
			return r.Items[i+1].Text
		}
	}
	return ""
}

func atoi(s string) int64 {
	n, _ := strconv.ParseInt(s, 10, 64)
	return n
}

// A command is its name and arguments.
type command []string

// cmd formats a command whose arguments hold no spaces.
func cmd(format string, args ...any) command { return strings.Fields(fmt.Sprintf(format, args...)) }

func encode(commands ...command) []byte { return appendCommands(nil, commands) }

func appendCommands(b []byte, commands []command) []byte {
	for _, c := range commands {
		b = appendHeader(b, '*', len(c))
		for _, arg := range c {
			b = append(append(appendHeader(b, '$', len(arg)), arg...), "\r\n"...)
		}
	}
	return b
}

func appendHeader(b []byte, kind byte, n int) []byte {
	return append(strconv.AppendInt(append(b, kind), int64(n), 10), "\r\n"...)
}

type conn struct {
	net.Conn
	in     *bufio.Reader
	closed bool // by the other end, between two replies
}

func dial(address string) (*conn, error) {
	c, err := net.DialTimeout("tcp", address, 2*time.Second)
	if err != nil {
		return nil, err
	}
	return &conn{Conn: c, in: bufio.NewReader(c)}, nil
}

// send writes in the background, so that a long pipeline cannot deadlock against its own replies.
// A failed write shows as a missing reply.
func (c *conn) send(data []byte) {
	c.SetDeadline(time.Now().Add(patience))
	go c.Write(data)
}

// do pipelines the commands, and returns the reply to the last.
func (c *conn) do(commands ...command) (last reply) {
	c.send(encode(commands...))
	for range commands {
		last = c.read()
	}
	return last
}

// read returns the zero reply if the connection fails or carries something other than RESP.
func (c *conn) read() reply {
	line, err := c.in.ReadString('\n')
	if err != nil || len(line) < 3 {
		c.closed = err == io.EOF && line == ""
		return reply{}
	}
	kind, text := line[0], line[1:len(line)-2]
	n := atoi(text)
	switch {
	case kind == '_' || strings.ContainsRune("$*", rune(kind)) && n < 0:
		return reply{Kind: '_'}
	case strings.ContainsRune("+-:", rune(kind)):
		return reply{Kind: kind, Text: text}
	case kind == '$' || kind == '=':
		body := make([]byte, n+2)
		if _, err := io.ReadFull(c.in, body); err != nil {
			return reply{}
		}
		return reply{Kind: '$', Text: string(body[:n])}
	case kind == '%':
		return c.readItems(kind, 2*n)
	case kind == '*' || kind == '~':
		return c.readItems(kind, n)
	}
	return reply{}
}

func (c *conn) readItems(kind byte, n int64) reply {
	r := reply{Kind: kind, Items: make([]reply, 0, min(n, 16))}
	for range n {
		item := c.read()
		if item.Kind == 0 {
			return reply{}
		}
		r.Items = append(r.Items, item)
	}
	return r
}
