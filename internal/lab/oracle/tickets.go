package oracle

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"holdout/internal/clock"
	"holdout/internal/lab/load"
)

const ticketPace = 5 * time.Millisecond

// tickets has a client at each gateway count up one key. One history gives each
// number once. Two leaders, each going on from the same past, give the next twice.
// It also tries the gateways' own promise to apply a write once, with no id to help.
type tickets struct {
	trial *Trial

	mu       sync.Mutex
	holders  []uint8 // by ticket: 0, or 1 more than the gateway that gave it
	sent     int64   // and not refused for certain
	answered int64
}

func (ts *tickets) key() string { return ts.trial.prefix + "tickets" }

func (ts *tickets) run(ctx context.Context) {
	var clients sync.WaitGroup
	for n, gateway := range ts.trial.options.Gateways {
		clients.Go(func() { ts.draw(ctx, n, gateway) })
	}
	clients.Wait()
}

func (ts *tickets) draw(ctx context.Context, n int, gateway load.Gateway) {
	c := client{gateway: gateway}
	defer c.hangUp()
	for rest := ticketPace; clock.Sleep(ctx, rest); {
		ts.count(+1)
		replies, err := c.call(command{"INCR", ts.key()})
		if rest = retryPause; err == nil {
			ts.take(n, replies[0])
			rest = ticketPace
		} else if errors.Is(err, errNoEffect) {
			ts.count(-1)
		}
	}
}

func (ts *tickets) count(sent int64) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.sent += sent
}

func (ts *tickets) take(gateway int, reply any) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t := ts.trial
	entry, now := t.options.Gateways[gateway].Entry, t.Now().Seconds()
	ticket, _ := reply.(int64)
	if ticket < 1 || ticket > ts.sent {
		t.docket.breach(Linearizable, "tickets", "%s gave number %v at %.3f s, when only %d had been asked for", entry, reply, now, ts.sent)
		return
	}
	for int64(len(ts.holders)) <= ticket {
		ts.holders = append(ts.holders, 0)
	}
	if earlier := ts.holders[ticket]; earlier != 0 {
		t.docket.breach(OneLeader, "tickets", "%s gave number %d at %.3f s, as %s had before: there are two histories",
			entry, ticket, now, t.options.Gateways[earlier-1].Entry)
	}
	ts.holders[ticket] = uint8(gateway + 1)
	ts.answered++
}

func (ts *tickets) judge() {
	docket := &ts.trial.docket
	docket.checkedIf(ts.answered > 0, OneLeader, "%d numbers were drawn from one counter, through all gateways", ts.answered)
	replies, err := ts.trial.persist(0, command{"GET", ts.key()})
	if err != nil {
		docket.doubt(Durable, "the counter could not be read at the end: %v", err)
		return
	}
	switch last, _ := strconv.ParseInt(shown(replies[0]), 10, 64); {
	case last < ts.answered:
		docket.breach(Durable, "tickets", "the counter ends at %d, after %d were acknowledged", last, ts.answered)
	case last > ts.sent:
		docket.breach(Linearizable, "tickets", "the counter ends at %d, though only %d were asked for", last, ts.sent)
	}
}
