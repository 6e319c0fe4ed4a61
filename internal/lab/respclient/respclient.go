// Package respclient is the client's side of the Redis protocol, for tests and measurements.
//
// It shares no code with the gateway's side, and interprets nothing. A Redis library would hide what tests
// look for, such as the kinds of nil, and would send commands again by itself. It would also cost more than the gateway does.
package respclient

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
)

// maxLength, of a string or a list, is above any that a gateway sends. It keeps a wrong reply from taking all memory.
const maxLength = 128 << 20

// ErrMalformed is bytes that are not the Redis protocol.
var ErrMalformed = errors.New("not the Redis protocol")

// AppendCommand appends a command, each of whose words is printed as by fmt.Sprint.
func AppendCommand[Word any](b []byte, words ...Word) []byte {
	b = fmt.Appendf(b, "*%d\r\n", len(words))
	for _, word := range words {
		text := fmt.Sprint(word)
		b = fmt.Appendf(b, "$%d\r\n%s\r\n", len(text), text)
	}
	return b
}

// head is the first line of a reply.
type head struct {
	Kind byte   // its first byte, such as '$'
	Text []byte // the rest, which is valid until the next read
	// Bytes is the length of the string that follows, and Items the number of replies that do. Each is -1 if none follows, as in a nil.
	Bytes, Items int
}

// readHead reads one line, and allocates nothing unless it is longer than the reader's buffer.
func readHead(in *bufio.Reader) (head, error) {
	line, err := in.ReadSlice('\n')
	if err == bufio.ErrBufferFull {
		var rest []byte
		line = bytes.Clone(line)
		rest, err = in.ReadBytes('\n')
		line = append(line, rest...)
	}
	if err != nil {
		return head{}, err
	}
	if len(line) < 3 || line[len(line)-2] != '\r' {
		return head{}, fmt.Errorf("%w: %.60q", ErrMalformed, line)
	}
	h := head{Kind: line[0], Text: line[1 : len(line)-2], Bytes: -1, Items: -1}
	switch h.Kind {
	case '$', '=':
		h.Bytes, err = strconv.Atoi(string(h.Text))
	case '*', '>', '~':
		h.Items, err = strconv.Atoi(string(h.Text))
	case '%':
		h.Items, err = strconv.Atoi(string(h.Text))
		h.Items *= 2
	case '+', '-', ':', '_', ',', '#':
	default:
		err = ErrMalformed
	}
	if err != nil || max(h.Bytes, h.Items) > maxLength {
		return head{}, fmt.Errorf("%w: %.60q", ErrMalformed, line)
	}
	return h, nil
}

// Reply is a whole reply.
type Reply struct {
	Line  string // the first, with its kind
	Bulk  string
	Items []Reply
}

// Read reads one reply.
func Read(in *bufio.Reader) (Reply, error) {
	h, err := readHead(in)
	if err != nil {
		return Reply{}, err
	}
	r := Reply{Line: string(h.Kind) + string(h.Text)}
	if h.Bytes >= 0 {
		bulk := make([]byte, h.Bytes+2)
		_, err = io.ReadFull(in, bulk)
		r.Bulk = string(bulk[:h.Bytes])
	}
	for len(r.Items) < h.Items && err == nil {
		var item Reply
		item, err = Read(in)
		r.Items = append(r.Items, item)
	}
	return r, err
}

// Skip reads one reply without keeping it. It gives its last line, or "$" if it ends with a string.
func Skip(in *bufio.Reader) (string, error) {
	var last []byte
	for left := 1; left > 0; left-- {
		h, err := readHead(in)
		if last = append(last[:0], h.Kind); h.Bytes < 0 {
			last = append(last, h.Text...)
		} else if err == nil {
			_, err = in.Discard(h.Bytes + 2)
		}
		if err != nil {
			return "", err
		}
		left += max(0, h.Items)
	}
	return string(last), nil
}

func (r Reply) String() string {
	switch {
	case r.Items != nil:
		return fmt.Sprint(r.Line, r.Items)
	case r.Bulk != "":
		return strconv.Quote(r.Bulk)
	}
	return r.Line
}
