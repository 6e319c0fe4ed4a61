package main

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
)

var sample = history{Seed: 7, Accounts: 1000, Payments: 10_500, Span: time.Hour, End: time.Unix(1_800_000_000, 0)}

func TestBalancesAndStatementsAreThoseOfPayingInOrder(t *testing.T) {
	h := sample
	balances, statements := map[int64]int64{}, map[int64][]payment{}
	for seat := range h.Accounts {
		balances[seat] = h.balance(seat, 0)
	}
	for n := range h.Payments {
		p := h.payment(n)
		balances[p.from] -= p.amount
		balances[p.to] += p.amount
		for _, seat := range []int64{p.from, p.to} {
			statements[seat] = append([]payment{p}, statements[seat][:min(len(statements[seat]), 4)]...)
		}
		for _, seat := range []int64{p.from, p.to, merchant, n * 7 % h.Accounts} {
			if got := h.balance(seat, n+1); got != balances[seat] {
				t.Fatalf("after payment %d, seat %d has %d, want %d", n, seat, got, balances[seat])
			}
			if got := h.statement(seat, n+1, 5); !slices.Equal(got, statements[seat]) {
				t.Fatalf("after payment %d, the statement of seat %d is %v, want %v", n, seat, got, statements[seat])
			}
		}
	}
}

func TestEveryRecordIsMadeOnceAndIsSound(t *testing.T) {
	m := maker{sample, cluster.Loopback([]string{"site"}, []string{"entry"}, 1, 7000)}
	m.Keys, m.ValueBytes, m.MemoBytes = 300, 20, 8
	seen, counts := map[string]bool{}, map[byte]int64{}
	for run := range m.jobs(cluster.AllPartitions()) {
		records, again := run(), run()
		for n, r := range records {
			if seen[string(r.key)] || !engine.Sound(r.key, r.value) || !engine.Lasting(r.key, r.value, m.timesBefore(m.entries())) {
				t.Fatalf("the record %q is repeated, unsound or lapsed", r.key)
			}
			if !bytes.Equal(r.key, again[n].key) || !bytes.Equal(r.value, again[n].value) {
				t.Fatalf("another machine would build the record %q differently", r.key)
			}
			seen[string(r.key)] = true
			counts[r.key[0]]++
		}
	}
	if counts[engine.NamespaceAccount] != m.Accounts+1 || counts[engine.NamespaceID] != m.Payments || counts[engine.NamespaceKey] != m.Keys {
		t.Errorf("the records by namespace are %v", counts)
	}
}
