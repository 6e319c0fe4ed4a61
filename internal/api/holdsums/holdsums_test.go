package holdsums

import (
	"fmt"
	"maps"
	"math"
	"testing"
)

func TestJustTheAccountsThatDisagreeAreFoundWithinTheMemory(t *testing.T) {
	const accounts, salt, maxBytes = 100_000, Salt(7), 256 << 10
	name := func(n int) []byte { return fmt.Append(nil, "account-", n) }
	want := Totals{string(name(0)): math.MaxInt64 - 30}
	first := map[uint64]int{}
	for n := 1; n < accounts; n++ { // pairs in one bucket, whose plain sums cancel
		i, _ := salt.hash(name(n))
		if other, ok := first[i]; ok {
			want.Add(name(other), 30)
			want.Add(name(n), -30)
		}
		first[i] = n
	}
	stores := []func(add func([]byte, int64), account []byte){
		func(add func([]byte, int64), account []byte) { add(account, 30+want[string(account)]) },
		func(add func([]byte, int64), account []byte) { add(account, -10); add(account, -20) },
	}
	sum := NewTable(salt)
	for _, terms := range stores {
		table := NewTable(salt)
		for n := range accounts {
			terms(table.Add, name(n))
		}
		if err := sum.Merge(table.Encode()); err != nil {
			t.Fatal(err)
		}
	}
	got, passes := Totals{}, 0
	for set := range sum.Unbalanced(maxBytes) {
		bytes := 0
		for _, terms := range stores {
			listed := Totals{}
			for n := range accounts {
				if set.Has(salt, name(n)) {
					terms(func(account []byte, amount int64) { listed.Add(account, amount); bytes += len(account) + termOverhead }, name(n))
				}
			}
			if err := got.Merge(listed.Encode()); err != nil {
				t.Fatal(err)
			}
		}
		if passes++; bytes > maxBytes {
			t.Errorf("one pass lists %d bytes", bytes)
		}
	}
	if !maps.Equal(got, want) || passes < 2 || passes > 10 {
		t.Errorf("%d passes found %d accounts, and %d disagree", passes, len(got), len(want))
	}
}
