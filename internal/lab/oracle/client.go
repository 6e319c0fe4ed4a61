package oracle

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"

	"holdout/internal/lab/load"
)

const (
	// replyTimeout is longer than a gateway's default deadline, by which it must answer.
	replyTimeout = 15 * time.Second
	retryPause   = 100 * time.Millisecond
	// maxReplyLength, of a string or an array, is above any that a trial asks for.
	maxReplyLength = 1 << 16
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
		out = fmt.Appendf(out, "*%d\r\n", len(cmd))
		for _, word := range cmd {
			text := fmt.Sprint(word)
			out = fmt.Appendf(out, "$%d\r\n%s\r\n", len(text), text)
		}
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

func readValues(r *bufio.Reader, count int) (values []any, err error) {
	values = make([]any, count)
	for n := range values {
		if values[n], err = readValue(r); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// readValue reads one value of the Redis protocol, version 2.
func readValue(r *bufio.Reader) (any, error) {
	line, err := r.ReadSlice('\n')
	if err != nil {
		return nil, err
	}
	kind, text := line[0], strings.TrimSpace(string(line[1:]))
	n, err := strconv.ParseInt(text, 10, 64)
	switch {
	case kind == '+':
		return text, nil
	case kind == '-':
		code, _, _ := strings.Cut(text, " ")
		return refusal(code), nil
	case err == nil && kind == ':':
		return n, nil
	case err != nil || n > maxReplyLength || kind != '*' && kind != '$':
		return nil, fmt.Errorf("not the Redis protocol: %.60q", line)
	case n < 0:
		return nil, nil
	case kind == '*':
		return readValues(r, int(n))
	}
	body := make([]byte, n+2)
	_, err = io.ReadFull(r, body)
	return string(body[:n]), err
}
