package main

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// linger is how long a batch that is not full may wait.
	linger = 2 * time.Millisecond
	// retryPause follows an error, such as etcd's "too many requests".
	retryPause = 20 * time.Millisecond
)

// teller makes the transfers of one entry point, as a gateway does for Holdout.
// It reads a transfer's accounts, then commits it if they have not changed.
//
// Invariant: an account is in at most one of its transactions at a time. So its
// own transfers never conflict, and those that wait for a hot payee go together.
type teller struct {
	batch   int
	readers []clientv3.KV    // of the nearest member: a stale answer costs only a conflict
	writers []clientv3.KV    // of the leader
	next    func() *transfer // nil once the trial is over
	decided func(t *transfer, posted bool)

	known           versions
	toRead, toWrite []*transfer
	busy            map[account][]*transfer // with those who wait for it
	open            int
	answers         chan func()
	requests        int
}

// run keeps so many transfers under way until there are no more.
func (t *teller) run(ctx context.Context, clients int) error {
	t.busy, t.answers = map[account][]*transfer{}, make(chan func(), clients)
	for range clients {
		t.begin()
	}
	tick := time.NewTicker(linger)
	defer tick.Stop()
	for t.open > 0 {
		least := t.batch
		select {
		case handle := <-t.answers:
			handle()
		case <-tick.C:
			least = 1
		case <-ctx.Done():
			return ctx.Err()
		}
		for len(t.toRead) >= least {
			t.read(ctx)
		}
		for len(t.toWrite) >= least {
			t.write(ctx)
		}
	}
	return nil
}

func (t *teller) begin() {
	if tr := t.next(); tr != nil {
		t.open++
		t.toRead = append(t.toRead, tr)
	}
}

func (t *teller) read(ctx context.Context) {
	n := min(t.batch, len(t.toRead))
	batch := t.toRead[:n:n]
	t.toRead = t.toRead[n:]
	var gets []clientv3.Op
	for _, tr := range batch {
		gets = append(gets,
			clientv3.OpGet(tr.from.key(), clientv3.WithSerializable()),
			clientv3.OpGet(tr.to.key(), clientv3.WithSerializable()))
	}
	t.send(ctx, t.readers, gets, func(answer *clientv3.TxnResponse) {
		for i, tr := range batch {
			t.known.learnFrom(tr.from, answer.Responses[2*i])
			t.known.learnFrom(tr.to, answer.Responses[2*i+1])
		}
		t.toWrite = append(t.toWrite, batch...)
	})
}

// write sends one request, in which each deposit is a nested transaction that
func (t *teller) write(ctx context.Context) {
	deposits := t.gather()
	if len(deposits) == 0 {
		return
	}
	var txns []clientv3.Op
	for _, d := range deposits {
		txns = append(txns, d.txn(t.known))
	}
	t.send(ctx, t.writers, txns, func(answer *clientv3.TxnResponse) {
		for i, d := range deposits {
			again := d.settle(answer.Responses[i].GetResponseTxn(), answer.Header.Revision, t.known, t.finish)
			t.toWrite = append(t.toWrite, again...)
			for _, a := range d.accounts() {
				t.toWrite = append(t.toWrite, t.busy[a]...)
				delete(t.busy, a)
			}
		}
	})
}

// gather takes up to a batch of transfers, and sets aside those whose accounts are
// busy. Unless batching is off, a deposit that has begun takes all that follow it.
func (t *teller) gather() (deposits []*deposit) {
	byPayee := map[account]*deposit{}
	for taken := 0; len(t.toWrite) > 0; t.toWrite = t.toWrite[1:] {
		tr := t.toWrite[0]
		d := byPayee[tr.to]
		if taken >= t.batch && (d == nil || t.batch == 1) {
			break
		}
		if t.waitsFor(tr, tr.from) || d == nil && t.waitsFor(tr, tr.to) {
			continue
		}
		if d == nil {
			d = &deposit{}
			deposits, byPayee[tr.to], t.busy[tr.to] = append(deposits, d), d, nil
		}
		d.transfers, t.busy[tr.from] = append(d.transfers, tr), nil
		taken++
	}
	return deposits
}

func (t *teller) waitsFor(tr *transfer, a account) bool {
	waiting, busy := t.busy[a]
	if busy {
		t.busy[a] = append(waiting, tr)
	}
	return busy
}

func (t *teller) finish(tr *transfer, posted bool) {
	t.decided(tr, posted)
	t.open--
	t.begin()
}

// send repeats a request until it is answered, which ids make safe, and then has
// run's goroutine handle the answer.
func (t *teller) send(ctx context.Context, to []clientv3.KV, ops []clientv3.Op, handle func(*clientv3.TxnResponse)) {
	t.requests++
	kv := to[t.requests%len(to)]
	go func() {
		for ctx.Err() == nil {
			if answer, err := kv.Txn(ctx).Then(ops...).Commit(); err == nil {
				t.answers <- func() { handle(answer) }
				return
			}
			time.Sleep(retryPause)
		}
	}()
}
