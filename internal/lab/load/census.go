package load

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// chunkAccounts is how many accounts one BALANCE of a census reads.
	chunkAccounts = 1000
	// clerksPerGateway keep enough chunks under way to hide the round trips.
	clerksPerGateway = 16
	clerkPause       = 100 * time.Millisecond
)

// chunk is a range of accounts.
type chunk struct {
	first Account
	count int
}

// clerk does one chunk at a time, on a connection of its own.
type clerk struct {
	run     *run
	gateway int
	conn    *conn
	out     []byte
}

// census has work done on each chunk, until that succeeds. Work must be safe to repeat.
func census[Chunk any](ctx context.Context, r *run, phase Phase, chunks []Chunk, work func(*clerk, Chunk) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var taken, done atomic.Int64
	began := time.Now()
	defer r.everySecond(func() Progress {
		return Progress{Phase: phase, Elapsed: time.Since(began), Fraction: float64(done.Load()) / float64(max(len(chunks), 1))}
	})()
	var clerks sync.WaitGroup
	for n := range min(len(chunks), clerksPerGateway*len(r.Gateways)) {
		clerks.Go(func() {
			k := &clerk{run: r, gateway: n}
			defer k.hangUp()
			for i := taken.Add(1) - 1; i < int64(len(chunks)); i = taken.Add(1) - 1 {
				if err := k.persist(ctx, func() error { return work(k, chunks[i]) }); err != nil {
					fail(fmt.Errorf("%s: %w", phase, err))
					return
				}
				done.Add(1)
			}
		})
	}
	clerks.Wait()
	return context.Cause(ctx)
}

func (r *run) allChunks() (chunks []chunk) {
	for first := 0; first < r.Accounts; first += chunkAccounts {
		chunks = append(chunks, chunk{Account(first), min(chunkAccounts, r.Accounts-first)})
	}
	return chunks
}

// persist tries one gateway after another until work succeeds, or cannot.
func (k *clerk) persist(ctx context.Context, work func() error) error {
	for began := time.Now(); ctx.Err() == nil; time.Sleep(clerkPause) {
		gateway := k.run.Gateways[k.gateway%len(k.run.Gateways)]
		var err error
		if k.conn == nil {
			k.conn, err = dial(ctx, gateway, 64<<10)
		}
		if err == nil {
			if err = work(); err == nil {
				return nil
			}
		}
		if errors.Is(err, errMalformed) {
			k.run.wrong(fmt.Sprintf("%s gave %v", gateway.Entry, err))
		}
		if outcomeOf(err) < Unavailable {
			return fmt.Errorf("%s answered: %w", gateway.Entry, err)
		}
		if time.Since(began) > k.run.Patience {
			return fmt.Errorf("no gateway has served for %v; at %s: %w", k.run.Patience, gateway.Entry, err)
		}
		k.hangUp()
		k.gateway++
	}
	return context.Cause(ctx)
}

func (k *clerk) hangUp() {
	if k.conn != nil {
		k.conn.close()
		k.conn = nil
	}
}

func (k *clerk) send() error {
	if err := k.conn.socket.SetWriteDeadline(time.Now().Add(replyTimeout)); err != nil {
		return err
	}
	_, err := k.conn.socket.Write(k.out)
	return err
}

// balances reads a chunk. Unless it fails, take has seen each account once.
func (k *clerk) balances(c chunk, take func(a Account, b Balance, exists bool)) error {
	k.out = appendCommand(k.out[:0], "BALANCE", c.count)
	for n := range c.count {
		k.out = appendNumber(k.out, k.run.Prefix, int64(c.first)+int64(n))
	}
	if err := k.send(); err != nil {
		return err
	}
	return k.conn.readBalances(c.count, func(n int, b Balance, exists bool) { take(c.first+Account(n), b, exists) })
}

// open opens accounts, and reports whether they were all new.
func (k *clerk) open(accounts []Account) (allNew bool, err error) {
	k.out = k.out[:0]
	for _, a := range accounts {
		options := k.run.openingOptions(a)
		k.out = appendNumber(appendCommand(k.out, "OPEN", 2+len(options)), k.run.Prefix, int64(a))
		k.out = appendNumber(k.out, "", openingBalanceOf(a))
		for _, word := range options {
			k.out = appendText(k.out, word)
		}
	}
	if err := k.send(); err != nil {
		return false, err
	}
	allNew = true
	for range accounts {
		opened, err := k.conn.readNumber(':')
		if err != nil {
			return false, err
		}
		allNew = allNew && opened == 1
	}
	return allNew, nil
}

// baseline enters a chunk in the ledger, opening the accounts that do not exist.
func (k *clerk) baseline(c chunk) (anyHeld bool, err error) {
	var missing []Account
	err = k.balances(c, func(a Account, b Balance, exists bool) {
		if !exists {
			missing, b = append(missing, a), Balance{Available: openingBalanceOf(a)}
		}
		anyHeld = anyHeld || b.Held != 0
		k.run.ledger.begin(a, b)
	})
	if err != nil || len(missing) == 0 {
		return anyHeld, err
	}
	allNew, err := k.open(missing)
	if err == nil && !allNew {
		err = errorReply("UNKNOWN an earlier attempt, or somebody else, opened some of the accounts meanwhile")
	}
	return anyHeld, err
}

// prepare learns every balance. A run that was killed may have left holds. Those
// without an expiry stay as they are; for the others it waits, and reads again.
func (r *run) prepare(ctx context.Context) error {
	var mu sync.Mutex
	var withHolds []chunk
	err := census(ctx, r, Opening, r.allChunks(), func(k *clerk, c chunk) error {
		anyHeld, err := k.baseline(c)
		if err == nil && anyHeld {
			mu.Lock()
			defer mu.Unlock()
			withHolds = append(withHolds, c)
		}
		return err
	})
	if err != nil || len(withHolds) == 0 {
		return err
	}
	time.Sleep(lookupAfter + time.Second)
	return census(ctx, r, Opening, withHolds, func(k *clerk, c chunk) error {
		_, err := k.baseline(c)
		return err
	})
}

// AuditPrefix begins the description of a balance or an id that is wrong at the end.
const AuditPrefix = "audit: "

// audit compares every balance with what the outcomes imply.
func (r *run) audit(ctx context.Context) error {
	return census(ctx, r, Auditing, r.allChunks(), func(k *clerk, c chunk) error {
		return k.balances(c, func(a Account, b Balance, exists bool) {
			if !exists {
				r.wrong(AuditPrefix + a.Name(r.Prefix) + " is gone")
			} else if err := r.ledger.checkBalance(a, r.ledger.certainty(a), b); err != nil {
				r.wrong(AuditPrefix + err.Error())
			}
		})
	})
}
