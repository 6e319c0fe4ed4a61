// Feed measures the readers of postings at one gateway of a running cluster. Put the payments on with `holdout bench`.
//
//	go run ./bench/feed -at 127.0.0.1:7001 -mode follow
//
// Every reader checks that the numbers of its postings have no gap. The clock of this machine must be the cluster's.
package main

import (
	"bufio"
	"bytes"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"holdout/internal/posting"
)

var (
	address = flag.String("at", "127.0.0.1:7001", "the gateway")
	mode    = flag.String("mode", "follow", "follow the feed's end; catch-up from its start; statement, beside BALANCE")
	readers = flag.Int("readers", 1, "how many connections read")
	count   = flag.String("count", "10000", "the COUNT of each XREAD")
	length  = flag.Duration("for", 10*time.Second, "how long to measure")
	hot     = flag.String("account", "", "the account of every statement; by default, each is that of a posting chosen at random")
)

// results are those of all readers.
type results struct {
	mutex    sync.Mutex
	postings int
	bytes    int
	times    map[string][]time.Duration
}

func (r *results) add(name string, times ...time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.times[name] = append(r.times[name], times...)
}

func main() {
	flag.Parse()
	read := map[string]func(*client, *results, time.Time){"follow": follow, "catch-up": catchUp, "statement": readStatements}[*mode]
	if read == nil {
		log.Fatalf("there is no mode %q", *mode)
	}
	all, began := &results{times: map[string][]time.Duration{}}, time.Now()
	var running sync.WaitGroup
	for range *readers {
		running.Go(func() {
			c := dial()
			read(c, all, began.Add(*length))
			all.mutex.Lock()
			defer all.mutex.Unlock()
			all.postings, all.bytes = all.postings+c.postings, all.bytes+c.bytes
		})
	}
	running.Wait()
	took := time.Since(began).Seconds()
	fmt.Printf("%s: %.0f postings a second for each of %d readers, over %.1f s, at %d bytes each\n",
		*mode, float64(all.postings)/took/float64(*readers), *readers, took, all.bytes/max(all.postings, 1))
	for name, times := range all.times {
		slices.Sort(times)
		at := func(share float64) float64 { return times[int(share*float64(len(times)-1))].Seconds() * 1000 }
		fmt.Printf("  %s, ms: p50 %.1f, p99 %.1f, most %.1f (%d samples)\n", name, at(0.5), at(0.99), at(1), len(times))
	}
}

// follow reports how long after its time every sixteenth posting was read.
func follow(c *client, all *results, until time.Time) {
	for cursor := "$"; time.Now().Before(until); {
		page := c.do("XREAD", "COUNT", *count, "BLOCK", "1000", "STREAMS", "postings", cursor)
		var lags []time.Duration
		for _, p := range page {
			if cursor = p.String(); p.Number%16 == 0 {
				lags = append(lags, time.Since(time.UnixMilli(int64(p.Time))))
			}
		}
		c.checkGapless(page)
		if lags != nil {
			all.add("behind", lags...)
		}
	}
}

// catchUp reads from the oldest posting until it has reached the end. It does so only once, since a second pass could come from the gateway's cache.
func catchUp(c *client, _ *results, until time.Time) {
	for cursor := "0"; time.Now().Before(until); {
		page := c.do("XREAD", "COUNT", *count, "STREAMS", "postings", cursor)
		if c.checkGapless(page); strconv.Itoa(len(page)) != *count {
			return
		}
		cursor = page[len(page)-1].String()
	}
}

// readStatements times a page of 50 beside the cheapest read of the same account.
func readStatements(c *client, all *results, until time.Time) {
	first := c.do("XRANGE", "postings", "-", "+", "COUNT", "1")[0]
	last := c.do("XREVRANGE", "postings", "+", "-", "COUNT", "1")[0]
	for time.Now().Before(until) {
		when, account := strconv.FormatUint(first.Time+1+rand.Uint64N(last.Time-first.Time), 10), *hot
		if c.do("XRANGE", "postings", when, "+", "COUNT", "1"); account == "" {
			account = c.payee
		}
		for name, command := range map[string][]string{"BALANCE": {"BALANCE", account}, "STATEMENT": {"STATEMENT", account}, "STATEMENT BEFORE": {"STATEMENT", account, "BEFORE", when}} {
			began := time.Now()
			c.do(command...)
			all.add(name, time.Since(began))
		}
	}
}

// client reads replies without keeping them, since a library would be slower than the gateway.
type client struct {
	conn            net.Conn
	in              *bufio.Reader
	page            []posting.Cursor
	payee           string // of the last reply's first posting
	last            uint64
	postings, bytes int
}

func dial() *client {
	conn, err := net.Dial("tcp", *address)
	if err != nil {
		log.Fatal(err)
	}
	return &client{conn: conn, in: bufio.NewReaderSize(conn, 256<<10)}
}

// do returns the cursors of the postings in the reply.
func (c *client) do(args ...string) []posting.Cursor {
	command := fmt.Appendf(nil, "*%d\r\n", len(args))
	for _, arg := range args {
		command = fmt.Appendf(command, "$%d\r\n%s\r\n", len(arg), arg)
	}
	if _, err := c.conn.Write(command); err != nil {
		log.Fatal(err)
	}
	c.page = c.page[:0]
	for items, startsPair, isPayee := 1, false, false; items > 0; items-- {
		kind, n := c.line()
		if kind == '$' && n >= 0 {
			text, err := c.in.Peek(n + 2)
			if err != nil {
				log.Fatal(err)
			}
			if text = text[:n]; isPayee {
				c.payee = string(text)
			} else if startsPair {
				if cursor, ok := posting.ParseCursor(text, 0); ok {
					c.page = append(c.page, cursor)
				}
			}
			isPayee = len(c.page) == 1 && string(text) == "to"
			c.in.Discard(n + 2)
			c.bytes += n + 2
		} else if kind == '*' {
			items += max(n, 0)
		}
		startsPair = kind == '*' && n == 2
	}
	c.postings += len(c.page)
	return c.page
}

func (c *client) line() (kind byte, n int) {
	line, err := c.in.ReadSlice('\n')
	if err != nil || line[0] == '-' {
		log.Fatalf("%s %v", bytes.TrimSpace(line), err)
	}
	if c.bytes += len(line); line[1] == '-' {
		return line[0], -1
	}
	for _, digit := range line[1 : len(line)-2] {
		n = 10*n + int(digit-'0')
	}
	return line[0], n
}

func (c *client) checkGapless(page []posting.Cursor) {
	for _, p := range page {
		if c.last != 0 && p.Number != c.last+1 {
			log.Fatalf("posting %v follows number %d", p, c.last)
		}
		c.last = p.Number
	}
}
