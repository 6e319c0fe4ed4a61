// Standin is the least that a Redis server in Go can do for `holdout bench`: it keeps
// balances in memory, and holds each reply for as long as the network would. What
// it carries is the control for a gateway's figures.
//
//	standin -listen 127.0.0.1:6379 -write 42ms -read 26ms
//
// It knows OPEN, BALANCE and a TRANSFER of one leg, so give the load --holds 0
// --plain-keys 0 --repeats 0. Each connection has one goroutine and one timer.
package main

import (
	"flag"
	"hash/maphash"
	"io"
	"log"
	"net"
	"strconv"
	"sync"
	"time"

	"holdout/internal/net/socket"
	"holdout/internal/resp"
	"holdout/internal/sched"
)

var (
	address    = flag.String("listen", "127.0.0.1:6379", "the address for clients")
	writeDelay = flag.Duration("write", 0, "how long the reply to a write is held")
	readDelay  = flag.Duration("read", 0, "how long the reply to a read is held")

	balances, outcomes table
)

func main() {
	flag.Parse()
	sched.TakeShortTurns() // as a gateway does
	listener, err := net.Listen("tcp", *address)
	for err == nil {
		var conn net.Conn
		if conn, err = listener.Accept(); err == nil {
			go serve(conn)
		}
	}
	log.Fatal(err)
}

type client struct {
	input   io.Reader
	output  io.Writer
	replies []byte
	delay   time.Duration
}

// Read is called when the commands that have come are used up, and so answers them.
func (c *client) Read(b []byte) (int, error) {
	if len(c.replies) > 0 {
		time.Sleep(c.delay)
		if _, err := c.output.Write(c.replies); err != nil {
			return 0, err
		}
		c.replies, c.delay = c.replies[:0], 0
	}
	return c.input.Read(b)
}

func serve(conn net.Conn) {
	defer conn.Close()
	c := &client{input: socket.Reader(conn), output: socket.Writer(conn)}
	commands := resp.NewReader(c, resp.Limits{Arguments: 10_001, ArgumentBytes: 1 << 10, CommandBytes: 1 << 20})
	for args, err := commands.Read(); err == nil; args, err = commands.Read() {
		switch name := string(args[0]); {
		case name == "BALANCE":
			c.delay = max(c.delay, *readDelay)
			c.balance(args[1:])
		case name == "TRANSFER" && len(args) == 5:
			c.delay = max(c.delay, *writeDelay)
			c.transfer(args[1], args[2], args[3], number(args[4]))
		case name == "OPEN" && len(args) == 3:
			balances.update(args[1], func(int64, bool) int64 { return number(args[2]) })
			c.line(':', 1)
		default:
			c.replies = resp.AppendError(c.replies, "ERR the stand-in does not know that command")
		}
	}
}

func (c *client) balance(accounts [][]byte) {
	c.line('*', int64(len(accounts)))
	for _, account := range accounts {
		if available, exists := balances.get(account); exists {
			c.line('*', 2)
			c.line(':', available)
			c.line(':', 0)
		} else {
			c.line('$', -1)
		}
	}
}

// transfer is idempotent, but not atomic. The load's ledger allows for that, since it bounds each account by itself.
func (c *client) transfer(id, from, to []byte, amount int64) {
	left := outcomes.update(id, func(left int64, decided bool) int64 {
		if decided {
			return left
		}
		balances.update(from, func(before int64, _ bool) int64 {
			if left = before - amount; left < 0 {
				return before
			}
			return left
		})
		if left >= 0 {
			balances.update(to, func(before int64, _ bool) int64 { return before + amount })
		}
		return left
	})
	if left < 0 {
		c.replies = resp.AppendError(c.replies, "NOFUNDS the payer lacks the amount")
	} else {
		c.line(':', left)
	}
}

func (c *client) line(kind byte, n int64) {
	c.replies = append(strconv.AppendInt(append(c.replies, kind), n, 10), '\r', '\n')
}

func number(text []byte) int64 {
	n, _ := strconv.ParseInt(string(text), 10, 64)
	return n
}

// table keeps a number for each name. It goes by hashes alone, which gives the collector nothing to scan.
type table [1024]struct {
	sync.Mutex
	numbers map[uint64]int64
}

var seed = maphash.MakeSeed()

func (t *table) get(name []byte) (n int64, exists bool) {
	hash := maphash.Bytes(seed, name)
	part := &t[hash%uint64(len(t))]
	part.Lock()
	defer part.Unlock()
	n, exists = part.numbers[hash]
	return n, exists
}

func (t *table) update(name []byte, change func(old int64, exists bool) int64) int64 {
	hash := maphash.Bytes(seed, name)
	part := &t[hash%uint64(len(t))]
	part.Lock()
	defer part.Unlock()
	if part.numbers == nil {
		part.numbers = map[uint64]int64{}
	}
	old, exists := part.numbers[hash]
	next := change(old, exists)
	part.numbers[hash] = next
	return next
}
