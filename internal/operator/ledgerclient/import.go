package ledgerclient

import (
	"bufio"
	"context"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"holdout/internal/resp"
)

// Clone gives a client with connections of its own, for another goroutine. It begins at the gateway that c asked last.
func (c *Client) Clone() *Client {
	clone := &Client{FindGateways: c.FindGateways, login: c.login, current: c.current}
	for _, gateway := range c.gateways {
		clone.add([]Gateway{{gateway.Options().Addr, gateway.Options().TLSConfig}})
	}
	return clone
}

// ConfirmImporting fails unless the cluster is importing, and the user may import.
func (c *Client) ConfirmImporting(ctx context.Context) error {
	return c.persist(ctx, "import", func(gateway *redis.Client) error {
		_, err := askOnce(ctx, gateway, [][]any{{"MULTI"}, {"RESEND", "AT", time.Now().UnixMilli()}, {"EXEC"}})
		return err
	})
}

// Rows is a pipeline of IMPORT commands.
type Rows struct {
	request []byte
	count   int
}

// Add appends an IMPORT with these arguments.
func (r *Rows) Add(args [][]byte) {
	r.request = resp.AppendBulk(resp.AppendArray(r.request, 1+len(args)), "IMPORT")
	for _, arg := range args {
		r.request = resp.AppendBulk(r.request, arg)
	}
	r.count++
}

// Reset removes all rows.
func (r *Rows) Reset() { r.request, r.count = r.request[:0], 0 }

// Full reports that the rows are so long that more should not be added.
func (r *Rows) Full() bool { return len(r.request) >= 512<<10 }

// RowRefusal is the error that one of the Rows got.
type RowRefusal struct {
	refusal
	Row int // from 0
}

// Import sends rows until the cluster has them all, and counts those that it had before this call.
func (c *Client) Import(ctx context.Context, rows *Rows) (repeats int, err error) {
	isNew := make([]bool, rows.count) // in any attempt; one whose reply was lost counts as a repeat
	err = c.persist(ctx, "import", func(gateway *redis.Client) error {
		return c.pages.exchange(ctx, gateway, func(conn net.Conn) error { return rows.sendOnce(conn, isNew) })
	})
	for _, added := range isNew {
		if !added {
			repeats++
		}
	}
	return repeats, err
}

// sendOnce reads while it writes, since a gateway stops reading when its replies are not taken. A write that fails makes the reading fail too.
func (r *Rows) sendOnce(conn net.Conn, isNew []bool) (refused error) {
	var writing sync.WaitGroup
	writing.Go(func() { conn.Write(r.request) })
	defer writing.Wait() // the connection has a deadline
	replies := bufio.NewReader(conn)
	for i := range isNew {
		reply, err := replies.ReadSlice('\n')
		switch {
		case err != nil:
			return err
		case string(reply) == ":1\r\n":
			isNew[i] = true
		case string(reply) != ":0\r\n" && refused == nil:
			refused = RowRefusal{refusal(strings.Trim(string(reply), "-\r\n")), i}
		}
	}
	return refused
}
