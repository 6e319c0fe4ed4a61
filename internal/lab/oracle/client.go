package oracle

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"holdout/internal/lab/load"
	"holdout/internal/lab/respclient"
)

const (
	// replyTimeout is longer than a gateway's default deadline, by which it must answer.
	replyTimeout = 15 * time.Second
	retryPause   = 100 * time.Millisecond
)

// errNoEffect is a failure after which the command is sure never to take effect.
// After any other, it may.
var errNoEffect = errors.New("no effect")

// command is a name and its arguments, each a string or a number.
type command []any

// refusal is the first word of an error reply, such as NOFUNDS.
type refusal string

// client is one connection after another to a gateway. Unlike a library's, it
// never sends anything twice, and knows whether a failed call was sent at all.
type client struct {
	gateway load.Gateway
	dial    Dialer // nil for the gateway's own
	socket  net.Conn
	replies *bufio.Reader
}

// call sends commands together. Each reply is nil, an int64, a string, a refusal
// or a slice of these. The call fails if one of the commands has no outcome.
func (c *client) call(commands ...command) ([]any, error) {
	replies, err := c.send(commands)
	if err != nil {
		return nil, err
	}
	for _, reply := range replies {
		switch reply {
		case refusal("UNKNOWN"):
			return nil, fmt.Errorf("%s answered UNKNOWN", c.gateway.Entry)
		case refusal("UNAVAILABLE"):
			err = fmt.Errorf("%w: %s answered UNAVAILABLE", errNoEffect, c.gateway.Entry)
		}
	}
	return replies, err
}

func (c *client) send(commands []command) ([]any, error) {
	if c.socket == nil {
		socket, err := c.connect()
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errNoEffect, err)
		}
		c.socket, c.replies = socket, bufio.NewReader(socket)
	}
	replies, err := c.exchange(commands)
	if err != nil {
		c.hangUp()
	}
	return replies, err
}

func (c *client) connect() (net.Conn, error) {
	if c.dial != nil {
		return c.dial(c.gateway)
	}
	return c.gateway.Dial(context.Background())
}

func (c *client) exchange(commands []command) (replies []any, err error) {
	var out []byte
	for _, cmd := range commands {
		out = respclient.AppendCommand(out, cmd...)
	}
	if err := c.socket.SetDeadline(time.Now().Add(replyTimeout)); err != nil {
		return nil, err
	}
	if _, err := c.socket.Write(out); err != nil {
		return nil, err
	}
	return readValues(c.replies, len(commands))
}

func (c *client) hangUp() {
	if c.socket != nil {
		c.socket.Close()
		c.socket = nil
	}
}

func readValues(in *bufio.Reader, count int) ([]any, error) {
	replies := make([]respclient.Reply, count)
	for n := range replies {
		var err error
		if replies[n], err = respclient.Read(in); err != nil {
			return nil, err
		}
	}
	return valuesOf(replies)
}

func valuesOf(replies []respclient.Reply) (values []any, err error) {
	values = make([]any, len(replies))
	for n, r := range replies {
		switch kind, text := r.Line[0], r.Line[1:]; {
		case kind == '+':
			values[n] = text
		case kind == '-':
			code, _, _ := strings.Cut(text, " ")
			values[n] = refusal(code)
		case kind == ':':
			values[n], err = strconv.ParseInt(text, 10, 64)
		case r.Line == "$-1" || r.Line == "*-1":
		case kind == '$':
			values[n] = r.Bulk
		case kind == '*':
			values[n], err = valuesOf(r.Items)
		default:
			err = fmt.Errorf("%w, version 2: %.60q", respclient.ErrMalformed, r.Line)
		}
		if err != nil {
			return nil, err
		}
	}
	return values, nil
}

func readValue(in *bufio.Reader) (any, error) {
	values, err := readValues(in, 1)
	if err != nil {
		return nil, err
	}
	return values[0], nil
}
