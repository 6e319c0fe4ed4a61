package main

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"holdout/internal/lab/ports"
	"holdout/internal/lab/topology"
)

func TestMain(m *testing.M) {
	if !becomeMember() {
		os.Exit(m.Run())
	}
}

// forgetful loses every third answer, after etcd has acted.
type forgetful struct {
	clientv3.KV
	requests atomic.Int64
}

func (f *forgetful) Txn(ctx context.Context) clientv3.Txn {
	if f.requests.Add(1)%3 == 0 {
		return lostTxn{f.KV.Txn(ctx)}
	}
	return f.KV.Txn(ctx)
}

type lostTxn struct{ clientv3.Txn }

func (l lostTxn) Then(ops ...clientv3.Op) clientv3.Txn { return lostTxn{l.Txn.Then(ops...)} }

func (l lostTxn) Commit() (*clientv3.TxnResponse, error) {
	_, err := l.Txn.Commit()
	return nil, errors.Join(err, errors.New("the answer was lost"))
}

func TestTransfersHappenOnceDespiteConflictsAndLostAnswers(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, o := t.Context(), options{accounts: 200, duration: time.Second}
	dir, err := os.MkdirTemp("", "etcd") // t.TempDir is too long for a socket's path
	must(err)
	m, err := startMembers(ctx, dir, ports.Reserve(t))
	must(err)
	defer m.close()
	leader, err := m.connect(leaderSite, leaderSite)
	must(err)
	defer leader.Close()
	b, err := openBank(ctx, leader, o.accounts)
	must(err)

	var tellers []*teller
	for i, entry := range topology.Entries() {
		tl := &teller{batch: 1 + 4*i, known: make(versions, o.accounts)}
		hangUp, err := tl.connect(ctx, m, entry)
		defer hangUp()
		must(err)
		tl.writers = []clientv3.KV{&forgetful{KV: tl.writers[0]}}
		tellers = append(tellers, tl)
	}
	_, err = drive(ctx, o, traffic{merchantShare: 0.5}, b, tellers, 20)
	must(err)
	must(b.audit(ctx, leader))

	b.balances[7].Add(1)
	if b.audit(ctx, leader) == nil {
		t.Fatal("the audit missed a wrong balance")
	}
}
