package load

import (
	"bufio"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"strings"
	"time"

	"holdout/internal/net/socket"
)

const (
	dialTimeout = 2 * time.Second
	// replyTimeout is longer than a gateway's default deadline, by which it must answer.
	replyTimeout = 15 * time.Second
	// lookEvery is how late a pipeline may notice that a request has timed out.
	lookEvery = 20 * time.Millisecond
)

// conn is a lean client of the Redis protocol, version 2. A general one would
// spend more on each reply than the gateway does, on cores that they share.
type conn struct {
	socket  net.Conn
	input   io.Reader
	output  io.Writer
	replies *bufio.Reader
	arrival time.Time // of the bytes being read
	keep    func() bool
	// whileWaiting, unless nil, is called before each read of the socket, and every lookEvery while one waits.
	whileWaiting func()
}

// dial makes a connection that ends with ctx.
func dial(ctx context.Context, gateway Gateway, bufferBytes int) (*conn, error) {
	opened, err := gateway.Dial(ctx)
	if err != nil {
		return nil, err
	}
	c := &conn{socket: opened, input: socket.Reader(opened), output: socket.Writer(opened)}
	c.keep = context.AfterFunc(ctx, func() { opened.Close() })
	c.replies = bufio.NewReaderSize(c, bufferBytes)
	return c, nil
}

func (c *conn) close() {
	c.keep()
	c.socket.Close()
}

// Read is for c.replies. It is called only while a reply is owed.
func (c *conn) Read(b []byte) (int, error) {
	if c.whileWaiting == nil {
		return c.readWithin(b, replyTimeout)
	}
	for began := time.Now(); ; {
		c.whileWaiting()
		if n, err := c.readWithin(b, lookEvery); n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(began) >= replyTimeout {
			return n, err
		}
	}
}

func (c *conn) readWithin(b []byte, limit time.Duration) (int, error) {
	if err := c.socket.SetReadDeadline(time.Now().Add(limit)); err != nil {
		return 0, err
	}
	n, err := c.input.Read(b)
	c.arrival = time.Now()
	return n, err
}

func appendLine(b []byte, kind byte, n int) []byte {
	switch { // a transfer has six of these, all short
	case n < 10:
		return append(b, kind, '0'+byte(n), '\r', '\n')
	case n < 100:
		return append(b, kind, '0'+byte(n/10), '0'+byte(n%10), '\r', '\n')
	}
	return append(strconv.AppendInt(append(b, kind), int64(n), 10), '\r', '\n')
}

func appendText(b []byte, text string) []byte {
	return append(append(appendLine(b, '$', len(text)), text...), '\r', '\n')
}

func appendCommand(b []byte, name string, arguments int) []byte {
	return appendText(appendLine(b, '*', 1+arguments), name)
}

// appendNumber appends one argument: prefix and then n.
func appendNumber(b []byte, prefix string, n int64) []byte {
	var room [20]byte
	digits := strconv.AppendInt(room[:0], n, 10)
	b = append(appendLine(b, '$', len(prefix)+len(digits)), prefix...)
	return append(append(b, digits...), '\r', '\n')
}

func appendID(b []byte, id ID) []byte {
	return append(hex.AppendEncode(appendLine(b, '$', 2*len(id)), id[:]), '\r', '\n')
}

// errorReply is an error that the gateway sent as a whole reply.
type errorReply string

func (e errorReply) Error() string { return string(e) }

// errMalformed is a reply that does not fit its command.
var errMalformed = errors.New("a reply of the wrong shape")

func malformed(line []byte) error { return fmt.Errorf("%w, at %.60q", errMalformed, line) }

func outcomeOf(err error) Outcome {
	if reply, ok := err.(errorReply); ok {
		switch code, _, _ := strings.Cut(string(reply), " "); code {
		case "NOFUNDS":
			return NoFunds
		case "UNAVAILABLE":
			return Unavailable
		case "UNKNOWN":
			return Unknown
		}
		return Unexpected
	}
	if errors.Is(err, errMalformed) || errors.Is(err, errLogin) {
		return Unexpected
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return TimedOut
	}
	return Lost
}

// readLine returns a line without its end, valid until the next read.
func (c *conn) readLine() ([]byte, error) {
	line, err := c.replies.ReadSlice('\n')
	if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
		return nil, err
	}
	if err != nil || len(line) < 2 || line[len(line)-2] != '\r' {
		return nil, malformed(line)
	}
	return line[:len(line)-2], nil
}

// readNumber reads the first line of a reply: an integer, or an array's length.
func (c *conn) readNumber(kind byte) (int64, error) {
	line, err := c.readLine()
	if err != nil {
		return 0, err
	}
	if len(line) > 0 && line[0] == '-' {
		return 0, errorReply(line[1:])
	}
	return parseNumber(line, kind)
}

func parseNumber(line []byte, kind byte) (int64, error) {
	if len(line) > 0 && line[0] == kind {
		if n, err := strconv.ParseInt(string(line[1:]), 10, 64); err == nil {
			return n, nil
		}
	}
	return 0, malformed(line)
}

// readInner reads an integer within a reply, where no error may stand.
func (c *conn) readInner() (int64, error) {
	line, err := c.readLine()
	if err != nil {
		return 0, err
	}
	return parseNumber(line, ':')
}

func isNil(line []byte) bool { return string(line) == "$-1" || string(line) == "*-1" }

// readBalances reads the reply to a BALANCE of count accounts.
func (c *conn) readBalances(count int, take func(n int, b Balance, exists bool)) error {
	if got, err := c.readNumber('*'); err != nil {
		return err
	} else if got != int64(count) {
		return fmt.Errorf("%w: %d balances for %d accounts", errMalformed, got, count)
	}
	for n := range count {
		line, err := c.readLine()
		if err != nil {
			return err
		}
		var b Balance
		exists := !isNil(line)
		if exists {
			if string(line) != "*2" {
				return malformed(line)
			}
			if b.Available, err = c.readInner(); err == nil {
				b.Held, err = c.readInner()
			}
			if err != nil {
				return err
			}
		}
		take(n, b, exists)
	}
	return nil
}

// readField reads field/value pairs, and returns one field's value.
func (c *conn) readField(name string) (value string, err error) {
	count, err := c.readNumber('*')
	for ; err == nil && count > 1; count -= 2 {
		var field, text string
		if field, err = c.readScalar(); err == nil {
			text, err = c.readScalar()
		}
		if field == name {
			value = text
		}
	}
	return value, err
}

// readScalar reads an integer or a string. The run's strings are short, and hold no line ends.
func (c *conn) readScalar() (string, error) {
	line, err := c.readLine()
	switch {
	case err != nil || isNil(line):
		return "", err
	case len(line) > 0 && line[0] == '$':
		line, err = c.readLine()
		return string(line), err
	case len(line) > 0 && (line[0] == ':' || line[0] == '+'):
		return string(line[1:]), nil
	case len(line) > 0 && line[0] == '-':
		return "", errorReply(line[1:])
	}
	return "", malformed(line)
}
