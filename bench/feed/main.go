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
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"holdout/internal/posting"
)

var (
	address = flag.String("at", "127.0.0.1:7001", "the gateway")
	mode    = flag.String("mode", "follow", "follow the feed's end, or catch-up from its start")
	readers = flag.Int("readers", 1, "how many connections read")
	count   = flag.String("count", "10000", "the COUNT of each XREAD")
	length  = flag.Duration("for", 10*time.Second, "how long to measure")
)

// results are those of all readers.
type results struct {
	mutex    sync.Mutex
	postings int
	bytes    int
	lags     []time.Duration
}

func (r *results) add(lags []time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lags = append(r.lags, lags...)
}

func main() {
	flag.Parse()
	read := map[string]func(*client, *results, time.Time){"follow": follow, "catch-up": catchUp}[*mode]
	if read == nil {
		log.Fatalf("there is no mode %q", *mode)
	}
	all, began := new(results), time.Now()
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
	if times := all.lags; len(times) > 0 {
		slices.Sort(times)
		at := func(share float64) float64 { return times[int(share*float64(len(times)-1))].Seconds() * 1000 }
		fmt.Printf("  behind, ms: p50 %.1f, p99 %.1f, most %.1f (%d samples)\n", at(0.5), at(0.99), at(1), len(times))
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
		all.add(lags)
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

// client reads replies without keeping them, since a library would be slower than the gateway.
type client struct {
	conn            net.Conn
	in              *bufio.Reader
	page            []posting.Cursor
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
	for items, startsPair := 1, false; items > 0; items-- {
		kind, n := c.line()
		if kind == '$' && n >= 0 {
			text, err := c.in.Peek(n + 2)
			if err != nil {
				log.Fatal(err)
			}
			if startsPair {
				if cursor, ok := posting.ParseCursor(text[:n], 0); ok {
					c.page = append(c.page, cursor)
				}
			}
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
