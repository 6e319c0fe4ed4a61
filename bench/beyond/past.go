package main

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"holdout/internal/lab/load"
)

const (
	// beat is how often each kind of request is sent, as one pipeline.
	beat = 10 * time.Millisecond
	// maxUnderWay bounds the pipelines of one kind. Later ones wait, and that counts.
	maxUnderWay = 64
	// margin keeps clear of the instant at which an id lapses: a replay after it would move money.
	margin = 30 * time.Second
	// sampleEvery transfers, one is remembered. A block holds a hundred, so these are in all blocks.
	sampleEvery = 16

	holdPayer, holdPayee = "beyond:payer", "beyond:payee"
)

// past makes records that stay, and goes back to old ones.
type past struct {
	options
	client *redis.Client
	waits  *waits
	fail   func(error)
	began  time.Time

	// All receipts and holds numbered below these are acknowledged.
	receiptsMade, holdsMade atomic.Int64

	mu        sync.Mutex
	transfers []transfer // oldest first
}

type transfer struct {
	id             load.ID
	from, to       load.Account
	amount, answer int64
	done           time.Duration
}

// question is a command, and a test of its reply.
type question struct {
	args  []any
	right func(reply any) bool
}

func newPast(o options, gateway string, w *waits, fail func(error)) *past {
	client := redis.NewClient(&redis.Options{Addr: gateway, Protocol: 2, PoolSize: int(kinds) * maxUnderWay, ReadTimeout: time.Minute, MaxRetries: -1})
	return &past{options: o, client: client, waits: w, fail: fail}
}

func (p *past) remember(r *load.Request) {
	if r.Kind == load.Transfer && r.Outcome == load.Answered && r.ID[0]%sampleEvery == 0 {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.transfers = append(p.transfers, transfer{r.ID, r.From, r.To, r.Amount, r.Value, r.Done})
	}
}

func (p *past) run(ctx context.Context) {
	defer p.client.Close()
	if err := p.ask(ctx, []question{{[]any{"OPEN", holdPayer, int64(1) << 50}, anything}, {[]any{"OPEN", holdPayee, 0}, anything}}); err != nil {
		p.fail(err)
		return
	}
	var streams sync.WaitGroup
	streams.Go(func() { p.stream(ctx, newKey, p.receipts, &p.receiptsMade, setReceipt) })
	streams.Go(func() { p.stream(ctx, newHold, p.holds, &p.holdsMade, openHold) })
	for k, next := range map[kind]func(int64) *question{oldID: p.replay, lapsedID: p.lookUpLapsed, oldKey: p.getReceipt, oldHold: p.lookUpHold} {
		streams.Go(func() { p.stream(ctx, k, p.revisits, new(atomic.Int64), next) })
	}
	if p.ids > 0 {
		streams.Go(func() { p.stream(ctx, builtID, p.revisits, new(atomic.Int64), p.lookUpBuilt) })
	}
	streams.Wait()
}

// stream asks numbered questions at a rate, open-loop. It keeps in answered how
// many from the first on have been. Where next gives nil there is nothing to ask yet.
func (p *past) stream(ctx context.Context, k kind, rate float64, answered *atomic.Int64, next func(n int64) *question) {
	room, earlier := make(chan struct{}, maxUnderWay), make(chan struct{})
	close(earlier)
	for due, n := beat, int64(0); due < p.load.Duration && ctx.Err() == nil; due += beat {
		time.Sleep(due - time.Since(p.began))
		room <- struct{}{}
		var questions []question
		for ; n < int64(rate*due.Seconds()); n++ {
			if q := next(n); q != nil {
				questions = append(questions, *q)
			}
		}
		before, done, end := earlier, make(chan struct{}), n
		earlier = done
		go func() {
			defer func() { close(done); <-room }()
			if err := p.ask(ctx, questions); err != nil {
				p.fail(err)
				return
			}
			p.waits.record(k, time.Since(p.began)-due, len(questions))
			<-before
			answered.Store(end)
		}()
	}
	<-earlier
}

// ask fails on any error, since nothing here is broken on purpose.
func (p *past) ask(ctx context.Context, questions []question) error {
	pipeline := p.client.Pipeline()
	var replies []*redis.Cmd
	for _, q := range questions {
		replies = append(replies, pipeline.Do(ctx, q.args...))
	}
	pipeline.Exec(context.WithoutCancel(ctx)) // each reply has its own error
	for n, q := range questions {
		if reply, err := replies[n].Result(); err != nil && err != redis.Nil || !q.right(reply) {
			return fmt.Errorf("%v got %v (%v)", q.args, reply, err)
		}
	}
	return nil
}

func anything(any) bool { return true }

func is(want any) func(any) bool { return func(reply any) bool { return reply == want } }

// scramble gives the same 32 random bytes for the same record.
func scramble(k kind, n int64) [32]byte {
	return sha256.Sum256(binary.LittleEndian.AppendUint64([]byte{byte(k)}, uint64(n)))
}

// receipt is what a payment service might keep beside a transfer.
func receipt(n int64) (key, value string) {
	r := scramble(newKey, n)
	s := sha256.Sum256(r[:])
	return fmt.Sprintf("receipt:%x", r[:16]), fmt.Sprintf(
		`{"order":%d,"transfer":"%x","card":"%x","merchant":%d,"amount":%d,"currency":"USD","auth":"%X","signature":"%x"}`,
		n, r[16:], s[:12], binary.LittleEndian.Uint16(s[12:]), binary.LittleEndian.Uint16(s[14:]), s[16:19], sha256.Sum256(s[:]))
}

func setReceipt(n int64) *question {
	key, value := receipt(n)
	return &question{[]any{"SET", key, value}, is("OK")}
}

func (p *past) getReceipt(int64) *question {
	made := p.receiptsMade.Load()
	if made == 0 {
		return nil
	}
	key, value := receipt(rand.Int64N(made))
	return &question{[]any{"GET", key}, is(value)}
}

func holdID(n int64) string { return fmt.Sprintf("%.16x", scramble(newHold, n)) }

func openHold(n int64) *question {
	return &question{[]any{"HOLD", holdID(n), holdPayer, holdPayee, 1 + n%100}, anything}
}

func (p *past) lookUpHold(int64) *question {
	made := p.holdsMade.Load()
	if made == 0 {
		return nil
	}
	return &question{[]any{"LOOKUP", holdID(rand.Int64N(made))}, hasState("held")}
}

func hasState(want string) func(any) bool {
	return func(reply any) bool {
		fields, _ := reply.([]any)
		for ; len(fields) >= 2; fields = fields[2:] {
			if fields[0] == "state" {
				return fields[1] == want
			}
		}
		return false
	}
}

// pick draws one of the transfers of an age, if there is any.
func (p *past) pick(youngest, oldest time.Duration) (t transfer, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Since(p.began)
	first := func(age time.Duration) int {
		return sort.Search(len(p.transfers), func(n int) bool { return now-p.transfers[n].done < age })
	}
	from, to := first(oldest), first(youngest)
	if from >= to {
		return transfer{}, false
	}
	return p.transfers[from+rand.IntN(to-from)], true
}

// replay wants the first answer again. That no money moves is for the load's ledger to see.
func (p *past) replay(int64) *question {
	t, ok := p.pick(0, p.retention-margin)
	if !ok {
		return nil
	}
	return &question{[]any{"TRANSFER", t.id.String(), t.from.Name(p.load.Prefix), t.to.Name(p.load.Prefix), t.amount}, is(t.answer)}
}

func (p *past) lookUpLapsed(int64) *question {
	t, ok := p.pick(p.retention+margin, p.load.Duration)
	if !ok {
		return nil
	}
	return &question{[]any{"LOOKUP", t.id.String()}, is(nil)}
}
