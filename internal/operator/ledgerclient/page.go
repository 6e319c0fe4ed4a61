package ledgerclient

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"

	"holdout/internal/posting"
	"holdout/internal/resp"
)

// Postings come over a connection of their own. The library takes each of a posting's fifty lines
// by itself, even for a raw reply, which was most of the time of reading the feed. See journal/history-for-years.md.

// pageReader has that connection, to the gateway that was asked last.
type pageReader struct {
	gateway *redis.Client
	conn    net.Conn
	buffer  []byte
}

func (r *pageReader) close() {
	if r.conn != nil {
		r.conn.Close()
	}
	r.gateway, r.conn = nil, nil
}

// ask sends a command whose reply is a list of postings.
func (r *pageReader) ask(ctx context.Context, gateway *redis.Client, command []any) (page []Posting, err error) {
	request := resp.AppendArray(nil, len(command))
	for _, word := range command {
		request = resp.AppendBulk(request, text(word))
	}
	err = r.exchange(ctx, gateway, func(conn net.Conn) (err error) {
		if _, err = conn.Write(request); err == nil {
			page, err = r.read(conn)
		}
		return err
	})
	return page, err
}

// exchange lends the connection for one request and its reply, and closes it after any error.
func (r *pageReader) exchange(ctx context.Context, gateway *redis.Client, talk func(net.Conn) error) error {
	if r.gateway != gateway {
		r.close()
		dialing, cancel := context.WithTimeout(ctx, loginTimeout)
		defer cancel()
		conn, err := gateway.Options().Dialer(dialing, "tcp", gateway.Options().Addr)
		if err != nil {
			return err
		}
		r.gateway, r.conn = gateway, conn
	}
	conn := r.conn
	keep := context.AfterFunc(ctx, func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(replyTimeout))
	err := talk(conn)
	if !keep() || err != nil {
		r.close()
	}
	return err
}

// readBytes is the least room for one read.
const readBytes = 256 << 10

// read parses the postings as they arrive.
func (r *pageReader) read(from io.Reader) (page []Posting, err error) {
	var unread []byte
	more := func() error {
		r.buffer = slices.Grow(append(r.buffer[:0], unread...), readBytes)
		n, err := io.ReadAtLeast(from, r.buffer[len(r.buffer):cap(r.buffer)], 1)
		unread = r.buffer[:len(r.buffer)+n]
		return err
	}
	for !bytes.Contains(unread, []byte("\r\n")) {
		if err := more(); err != nil {
			return nil, err
		}
	}
	if why, isError := bytes.CutPrefix(unread, []byte("-")); isError {
		return nil, refusal(bytes.TrimSpace(why))
	}
	in := replyReader[[]byte]{rest: unread}
	count := in.length('*')
	if in.bad || count > postingsPerPage {
		return nil, malformed(unread)
	}
	page, unread = make([]Posting, count), in.rest
	for i := 0; i < count && err == nil; {
		in = replyReader[[]byte]{rest: unread}
		cursor, pairs := in.head()
		for range 2 * pairs {
			in.bulk()
		}
		switch {
		case in.short:
			err = more()
		case in.bad || !page[i].parse(cursor, string(unread[:len(unread)-len(in.rest)])):
			err = malformed(unread)
		default:
			i, unread = i+1, in.rest
		}
	}
	if err == nil && len(unread) > 0 {
		err = malformed(unread)
	}
	if err != nil {
		return nil, err
	}
	return page, nil
}

// malformed is final, since the gateway would send the same again.
func malformed(reply []byte) error { return refusal(fmt.Sprintf("the feed has %.300q", reply)) }

// parse takes a well-formed reply. The fields are parts of it, so a posting takes one allocation.
func (p *Posting) parse(cursor []byte, reply string) (ok bool) {
	p.Cursor, ok = posting.ParseCursor(cursor, 0)
	p.Reply = reply
	in := replyReader[string]{rest: reply}
	_, pairs := in.head()
	return ok && p.fill(func(yield func(field, value string) bool) {
		for ; pairs > 0 && yield(in.bulk(), in.bulk()); pairs-- {
		}
	})
}

// replyReader reads arrays and bulk strings in RESP2. Once it is bad, it gives only zeros.
type replyReader[Text string | []byte] struct {
	rest  Text
	bad   bool
	short bool // it is bad only because the text has ended
}

// mostDigits is ample for the length of any field of a posting.
const mostDigits = 6

// length reads the line that begins an array or a bulk string.
func (r *replyReader[Text]) length(kind byte) (n int) {
	i := 1
	for ; i < len(r.rest) && i <= mostDigits && r.rest[i]-'0' <= 9; i++ {
		n = 10*n + int(r.rest[i]-'0')
	}
	if !r.has(i + len("\r\n")) {
		return 0
	} else if r.bad = i == 1 || r.rest[0] != kind || r.rest[i] != '\r'; r.bad {
		return 0
	}
	r.rest = r.rest[i+len("\r\n"):]
	return n
}

func (r *replyReader[Text]) has(bytes int) bool {
	if !r.bad && bytes > len(r.rest) {
		r.bad, r.short = true, true
	}
	return !r.bad
}

func (r *replyReader[Text]) bulk() (text Text) {
	if n := r.length('$'); r.has(n + len("\r\n")) {
		text, r.rest = r.rest[:n], r.rest[n+len("\r\n"):]
	}
	return text
}

// head reads the start of a posting, and tells how many pairs follow.
func (r *replyReader[Text]) head() (cursor Text, pairs int) {
	r.bad = r.length('*') != 2 || r.bad
	return r.bulk(), r.length('*') / 2
}
