package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"holdout/internal/clock"
	"holdout/internal/lab/load"
	"holdout/internal/lab/respclient"
)

const (
	pagePostings = 50
	retryPause   = 50 * time.Millisecond
	// patience is how long one question may go without an outcome.
	patience = 3 * time.Minute
)

// question is a command about a random part of the history, with the answer that it must get.
type question struct {
	kind    string
	command []string
	want    string
	// answer puts a reply in the form of want.
	answer func(respclient.Reply) string
}

// questions draws one of each kind. None changes anything, and only that for a balance depends on later payments,
// so it leaves out the accounts with numbers below busyAccounts.
func (h *history) questions(random *rand.Rand, busyAccounts int64) []question {
	p := h.payment(random.Int64N(h.Payments))
	var again []string
	for _, word := range h.command(p) {
		again = append(again, string(word))
	}
	retry := question{"a retry", again, fmt.Sprint(":", h.balance(p.from, p.number+1)), func(r respclient.Reply) string { return r.Line }}
	if h.MemoBytes > 0 {
		retry.want, retry.answer = fmt.Sprintln(h.balance(p.from, p.number+1), 1), fields("balance", "replayed")
	}
	var following []payment
	for n := p.number; n < min(p.number+pagePostings, h.Payments); n++ {
		following = append(following, h.payment(n))
	}
	statement := func(kind string, seat int64) question {
		return h.page(kind, h.statement(seat, p.number, pagePostings), "STATEMENT", string(h.accountAt(seat)), "BEFORE", h.cursorOf(p))
	}
	other := h.payment(random.Int64N(h.Payments)) // so that the retry has not brought it into a cache
	all := []question{
		retry,
		{"LOOKUP", []string{"LOOKUP", string(h.idOf(other))}, fmt.Sprintln("posted", other.amount, h.cursorOf(other)), fields("state", "amount", "cursor")},
		h.page("XRANGE", following, "XRANGE", "postings", h.cursorOf(p), "+", "COUNT", fmt.Sprint(len(following))),
		statement("STATEMENT", p.from),
		statement("the merchant's STATEMENT", merchant),
	}
	if h.Keys > 0 {
		n := random.Int64N(h.Keys)
		all = append(all, question{"GET", []string{"GET", string(appendKeyName(nil, n))}, string(h.value(n)), func(r respclient.Reply) string { return r.Bulk }})
	}
	if busyAccounts < h.Accounts {
		seat := random.Int64N(h.Accounts)
		for h.numberAt(seat) < busyAccounts {
			seat = (seat + 1) % h.Accounts
		}
		all = append(all, question{"ACCOUNT", []string{"ACCOUNT", string(h.accountAt(seat))}, fmt.Sprintln(h.balance(seat, h.Payments), 0), fields("available", "held")})
	}
	return all
}

// page is a question whose answer is the postings of some payments.
func (h *history) page(kind string, payments []payment, command ...string) question {
	var want strings.Builder
	for _, p := range payments {
		fmt.Fprintln(&want, h.cursorOf(p), string(h.idOf(p)), string(h.accountAt(p.from)), string(h.accountAt(p.to)), p.amount,
			h.balance(p.from, p.number+1), h.balance(p.to, p.number+1), string(h.noise(forMemo, p.number, h.MemoBytes)))
	}
	pick := fields("id", "from", "to", "amount", "from_available", "to_available", "memo")
	return question{kind, command, fmt.Sprintf("*%d\n%s", len(payments), &want), func(r respclient.Reply) string {
		got := r.Line + "\n"
		for _, posting := range r.Items {
			got += posting.Items[0].Bulk + " " + pick(posting.Items[1])
		}
		return got
	}}
}

// fields picks values from a reply of pairs, and prints them as fmt.Sprintln would.
func fields(names ...string) func(respclient.Reply) string {
	return func(r respclient.Reply) string {
		values := make([]any, len(names))
		for pair := range slices.Chunk(r.Items, 2) {
			if n := slices.Index(names, pair[0].Bulk); n >= 0 {
				values[n] = pair[len(pair)-1].Bulk
			}
		}
		return fmt.Sprintln(values...)
	}
}

// checker asks questions at a steady rate, and stops at the first wrong answer.
type checker struct {
	history
	gateways     []load.Gateway
	rate         float64 // of each kind, a second
	duration     time.Duration
	connections  int
	busyAccounts int64

	mu    sync.Mutex
	waits map[string][]time.Duration
}

func (c *checker) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	c.waits = map[string][]time.Duration{}
	began := time.Now()
	var turns atomic.Int64
	for n := range c.connections {
		group.Go(func() error {
			random, client := rand.New(rand.NewPCG(rand.Uint64(), 0)), client{gateways: c.gateways, next: n}
			defer client.hangUp()
			for {
				questions, turn := c.questions(random, c.busyAccounts), turns.Add(1)-1
				after := time.Duration(float64(turn) / c.rate / float64(len(questions)) * float64(time.Second))
				if after >= c.duration || !clock.Sleep(ctx, after-time.Since(began)) {
					return ctx.Err()
				}
				q := questions[turn%int64(len(questions))]
				reply, err := client.ask(ctx, q.command)
				if err != nil {
					return fmt.Errorf("%q: %w", q.command, err)
				}
				wait := time.Since(began) - after // from when it was due
				if got := q.answer(reply); got != q.want {
					return fmt.Errorf("WRONG: %q gave %s, with %q; want %q", q.command, reply.Line, got, q.want)
				}
				c.mu.Lock()
				c.waits[q.kind] = append(c.waits[q.kind], wait)
				c.mu.Unlock()
			}
		})
	}
	return group.Wait()
}

func (c *checker) report(out io.Writer) {
	fmt.Fprintf(out, "%-26s %8s %8s %8s %8s\n", "every answer was right", "asked", "p50 ms", "p99 ms", "most ms")
	for _, kind := range slices.Sorted(maps.Keys(c.waits)) {
		waits := slices.Sorted(slices.Values(c.waits[kind]))
		at := func(percent int) float64 { return waits[(len(waits)-1)*percent/100].Seconds() * 1000 }
		fmt.Fprintf(out, "%-26s %8d %8.1f %8.1f %8.1f\n", kind, len(waits), at(50), at(99), at(100))
	}
}

// client sends a command to one gateway after another until it has an outcome.
type client struct {
	gateways []load.Gateway
	next     int
	socket   io.WriteCloser
	replies  *bufio.Reader
}

func (c *client) ask(ctx context.Context, command []string) (reply respclient.Reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		reply, err = c.try(ctx, command)
		if err == nil && !strings.HasPrefix(reply.Line, "-UNAVAILABLE") && !strings.HasPrefix(reply.Line, "-UNKNOWN") {
			return reply, nil
		}
		if c.hangUp(); !clock.Sleep(ctx, retryPause) {
			return reply, fmt.Errorf("no outcome; the last reply was %q, and the last error %v", reply.Line, err)
		}
	}
}

func (c *client) try(ctx context.Context, command []string) (respclient.Reply, error) {
	if c.socket == nil {
		c.next++
		socket, err := c.gateways[c.next%len(c.gateways)].Dial(ctx)
		if err != nil {
			return respclient.Reply{}, err
		}
		c.socket, c.replies = socket, bufio.NewReader(socket)
	}
	socket := c.socket
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	if _, err := socket.Write(respclient.AppendCommand(nil, command...)); err != nil {
		return respclient.Reply{}, err
	}
	return respclient.Read(c.replies)
}

func (c *client) hangUp() {
	if c.socket != nil {
		c.socket.Close()
		c.socket = nil
	}
}
