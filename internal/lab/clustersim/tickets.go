package clustersim

import (
	"context"
	"slices"
	"sync"
	"time"

	"holdout/internal/clock"
	"holdout/internal/lab/oracle"
)

const ticketPace = 200 * time.Millisecond

// tickets has a client at each gateway count up one key, for the whole run. One history
// gives each number once and in the order of time. The times show when each gateway served.
type tickets struct {
	*trace

	mu       sync.Mutex
	asked    int64 // and not refused for certain
	highest  int64
	holders  map[int64]int
	answered [][]oracle.Span // by gateway
	// refusing has, for each gateway that can reach no quorum, since when.
	refusing map[int]time.Duration
}

func newTickets(w *world) *tickets {
	return &tickets{trace: w.trace, holders: map[int64]int{}, answered: make([][]oracle.Span, len(w.gateways))}
}

func (t *tickets) draw(ctx context.Context, gateway int, c *oracle.Client) {
	for clock.Sleep(ctx, ticketPace) {
		t.mu.Lock()
		t.asked++
		sent, highestBefore := t.now(), t.highest
		_, mustRefuse := t.refusing[gateway]
		t.mu.Unlock()
		t.countIf("writes that had to be refused", mustRefuse)

		reply, err := c.Call("INCR", "tickets")
		t.mu.Lock()
		if err == nil {
			t.take(gateway, reply, sent, highestBefore)
			t.answered[gateway] = append(t.answered[gateway], oracle.Span{From: sent, To: t.now()})
		} else if oracle.NoEffect(err) {
			t.asked--
		}
		t.mu.Unlock()
	}
}

// drawWatched draws by reading the key and writing the next number. Only WATCH keeps that from being somebody else's.
func (t *tickets) drawWatched(ctx context.Context, teller *teller) {
	for clock.Sleep(ctx, 3*ticketPace) {
		gateway := teller.dice.IntN(len(teller.clients))
		t.mu.Lock()
		sent, highestBefore := t.now(), t.highest
		t.mu.Unlock()
		read, err := teller.clients[gateway].Pipeline([]any{"UNWATCH"}, []any{"WATCH", "tickets"}, []any{"GET", "tickets"})
		if err != nil || read[1] != "OK" || numberIn(read[2]) < 0 {
			continue
		}
		last := numberIn(read[2])
		t.mu.Lock()
		if t.asked++; last < highestBefore {
			t.fail(Linearizable, "gateway %d read ticket %d as the last, though %d had been given before it was asked", gateway, last, highestBefore)
		}
		t.mu.Unlock()
		written, err := teller.clients[gateway].Pipeline([]any{"MULTI"}, []any{"SET", "tickets", last + 1}, []any{"EXEC"})
		if err != nil || written[2] == "UNKNOWN" {
			continue
		}
		t.mu.Lock()
		if _, done := written[2].([]any); done {
			t.take(gateway, last+1, sent, highestBefore)
			t.count("tickets drawn under WATCH", 1)
		} else {
			t.asked--
		}
		t.mu.Unlock()
	}
}

func (t *tickets) take(gateway int, reply any, sent time.Duration, highestBefore int64) {
	ticket, _ := reply.(int64)
	other, taken := t.holders[ticket]
	since, mustRefuse := t.refusing[gateway]
	switch {
	case mustRefuse && sent > since:
		t.fail(NeverGuesses, "gateway %d acknowledged a write sent at %.3f s, though it has reached no quorum since %.3f s", gateway, sent.Seconds(), since.Seconds())
	case ticket < 1 || ticket > t.asked:
		t.fail(Linearizable, "gateway %d gave ticket %v, when only %d had been asked for", gateway, reply, t.asked)
	case ticket <= highestBefore:
		t.fail(Durable, "gateway %d gave ticket %d, though %d had been given before it was asked", gateway, ticket, highestBefore)
	case taken:
		t.fail(OneLeader, "gateways %d and %d both gave ticket %d: there are two histories", other, gateway, ticket)
	}
	t.holders[ticket], t.highest = gateway, max(t.highest, ticket)
	t.count("tickets drawn", 1)
}

// expectRefusals names the gateways that must acknowledge no new write from now on.
func (t *tickets) expectRefusals(gateways []int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	refusing := map[int]time.Duration{}
	for _, g := range gateways {
		refusing[g] = t.now()
		if since, already := t.refusing[g]; already {
			refusing[g] = since
		}
	}
	t.refusing = refusing
}

// lastSent is when the latest write that a gateway acknowledged was sent.
func (t *tickets) lastSent(gateway int) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if answered := t.answered[gateway]; len(answered) > 0 {
		return answered[len(answered)-1].From
	}
	return -1
}

// longestPause is the longest part of a span in which a gateway acknowledged nothing.
func (t *tickets) longestPause(gateway int, from, to time.Duration) (longest time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, write := range slices.Backward(t.answered[gateway]) {
		if write.To > from {
			longest, to = max(longest, to-write.To), write.To
		}
	}
	return max(longest, to-from)
}
