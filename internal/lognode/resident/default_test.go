package resident

import (
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/engine"
)

// Each partition has an equal share of the budget, so one of them stands for all. Chance makes the fullest
// about 1% larger than the mean, and this one is 2% larger.
func TestTheDefaultLogMemoryHolds40MillionAccounts(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector makes it slow, and it has one goroutine")
	}
	const accounts = 40_000_000 / cluster.Partitions * 102 / 100
	budget := cluster.DefaultSettings().LogMemoryBytes
	w := newWorld(t, 1, budget)
	w.run("OPEN wallet 123456789012 ASSET USDC FLOOR -5000000")
	w.release(0)
	record := w.state["awallet"]
	if len(record) == 0 {
		t.Fatal("the account was not opened")
	}
	var keys []string
	for n := uint64(0); len(keys) < accounts; n++ {
		if cluster.PartitionOf(secret, numberedKey('a', n)) == 0 {
			effects := []engine.Effect{{Key: numberedKey('a', n), Value: record}}
			w.cache.applyNext(effects, hashesOf(effects))
			keys = append(keys, string(effects[0].Key))
		}
	}
	if found := len(answers(w.cache, 0, 1, keys...)); found < accounts {
		t.Errorf("only %d of a partition's %d accounts are kept", found, accounts)
	}
	all := w.cache.partitions[0].accounts.bytes() * cluster.Partitions
	if t.Logf("with records of %d bytes, all partitions would take %d MiB", len(record), all>>20); all > budget {
		t.Errorf("the budget is only %d MiB", budget>>20)
	}
}
