package main

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

// In etcd an account is a key with its balance, and an id is a key with its
// transfer's arguments and outcome.
const accountPrefix, idPrefix = "a", "i"

type account int

func (a account) key() string { return fmt.Sprintf("%s%08d", accountPrefix, int(a)) }

// bank knows what etcd must hold once every transfer has been answered.
type bank struct {
	balances []atomic.Int64
	decided  atomic.Int64
}

// inPages calls do for all accounts, a range at a time and a few ranges at once.
func (b *bank) inPages(ctx context.Context, do func(ctx context.Context, first, end account) error) error {
	const page, atOnce = 2000, 8
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for first := 0; first < len(b.balances); first += page {
		group.Go(func() error { return do(ctx, account(first), account(min(first+page, len(b.balances)))) })
	}
	return group.Wait()
}

func openBank(ctx context.Context, kv clientv3.KV, accounts int) (*bank, error) {
	b := &bank{balances: make([]atomic.Int64, accounts)}
	return b, b.inPages(ctx, func(ctx context.Context, first, end account) error {
		var puts []clientv3.Op
		for a := first; a < end; a++ {
			b.balances[a].Store(openingBalance)
			puts = append(puts, clientv3.OpPut(a.key(), strconv.Itoa(openingBalance)))
		}
		_, err := kv.Txn(ctx).Then(puts...).Commit()
		return err
	})
}

func (b *bank) note(t *transfer, posted bool) {
	b.decided.Add(1)
	if posted {
		b.balances[t.from].Add(-t.amount)
		b.balances[t.to].Add(t.amount)
	}
}

// audit compares every balance, and the number of ids, with what clients were told.
func (b *bank) audit(ctx context.Context, kv clientv3.KV) error {
	ids, err := kv.Get(ctx, idPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err != nil {
		return err
	}
	if ids.Count != b.decided.Load() {
		return fmt.Errorf("audit: %d ids are recorded for %d transfers", ids.Count, b.decided.Load())
	}
	return b.inPages(ctx, func(ctx context.Context, first, end account) error {
		page, err := kv.Get(ctx, first.key(), clientv3.WithRange(end.key()))
		if err != nil {
			return err
		}
		if len(page.Kvs) != int(end-first) {
			return fmt.Errorf("audit: there are %d accounts from %d to %d", len(page.Kvs), first, end)
		}
		for i, record := range page.Kvs {
			want := b.balances[int(first)+i].Load()
			if want < 0 || string(record.Value) != strconv.FormatInt(want, 10) {
				return fmt.Errorf("audit: %s holds %s, and should hold %d", record.Key, record.Value, want)
			}
		}
		return nil
	})
}
