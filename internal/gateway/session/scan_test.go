package session

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/paging"
	"holdout/internal/wire"
)

// Each page is read before some accounts are opened, many of them in its own partitions, and is then revised.
func TestRevisedPagesOfAccountsMissNoneAndRepeatNone(t *testing.T) {
	secret, random := cluster.KnownSecret, rand.New(rand.NewPCG(1, 2))
	partition := func(key []byte) cluster.Partition { return cluster.PartitionOf(secret, key) }
	compare := func(a, b []byte) int { return cmp.Or(cmp.Compare(partition(a), partition(b)), bytes.Compare(a, b)) }
	cursorOf := func(key []byte) uint64 { return secret.Hash(key) >> wire.ScanSlackBits << wire.ScanSlackBits }
	var all [][]byte
	open := func() []byte {
		for {
			if key := fmt.Appendf([]byte{engine.NamespaceAccount}, "%x", random.Uint64()); partition(key) < 8 {
				at, _ := slices.BinarySearchFunc(all, key, compare)
				all = slices.Insert(all, at, key)
				return key
			}
		}
	}
	for range 300 {
		open()
	}
	options, cuts := paging.Scan{Accounts: true}, 0
	for from, first := uint64(0), true; from != 0 || first; first = false {
		start := func(cursor uint64) int {
			return max(slices.IndexFunc(all, func(key []byte) bool { return cursorOf(key) == cursor }), 0)
		}
		rest := all[start(from):]
		page := paging.Page{Keys: slices.Clone(rest[:min(len(rest), 10)]), Records: make([][]byte, 10), At: 1}
		last := cluster.Partition(8)
		if len(rest) > 10 {
			page.Next, last = cursorOf(rest[10]), partition(rest[10])
		}
		listing := paging.Revisable(&options).With(page, secret)
		var changes paging.Changes
		for range 10 {
			if key := open(); cluster.PartitionOfHash(from) <= partition(key) && partition(key) <= last {
				changes.List = append(changes.List, paging.Change{Key: key, Exists: true})
			}
		}
		keys, next := accountsAfter(&listing, changes, from, secret)
		end := len(all)
		if next != 0 {
			end = start(next)
		}
		if want := all[start(from):end]; !slices.EqualFunc(keys, want, bytes.Equal) {
			t.Fatalf("the page has %s, but between its cursors are %s", keys, want)
		}
		if from = next; next != page.Next {
			cuts++
		}
	}
	if cuts == 0 {
		t.Error("no page had to end sooner")
	}
}
