package main

import (
	"slices"
	"testing"
	"time"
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
