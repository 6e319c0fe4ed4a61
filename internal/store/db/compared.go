package db

import (
	"bytes"
	"sync"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/logpos"
	"holdout/internal/store/keyspace"
)

// A catch-up reads every account to compare it with a peer's. It gives them to the table as it goes, which
// spares the store a second reading on cores that are at their busiest.
//
// Invariant: the table takes a peer's accounts only if it has been told, or will be, of every write after their index.
// It is spared the reading of a partition only if the ranges that it took cover that from end to end.

// ComparedAccounts gathers the accounts that a peer has in a range. The zero value is empty.
type ComparedAccounts struct{ encoded []byte }

// Add copies a record, if it is an account.
func (a *ComparedAccounts) Add(key []byte, r Record) {
	if keyspace.IsAccount(key) && r.Value != nil {
		a.encoded = codec.AppendBytes(codec.AppendBytes(a.encoded, key), r.Value)
	}
}

// Reset empties it, and keeps its memory.
func (a *ComparedAccounts) Reset() { a.encoded = a.encoded[:0] }

// comparedRanges says how much of each partition the table has had from a catch-up.
type comparedRanges struct {
	openedAt logpos.Index // the table knows nothing of the writes up to here

	mu sync.Mutex
	of [cluster.Partitions]comparedRange
}

// A comparedRange begins with its partition.
type comparedRange struct {
	incarnation uint32
	high        []byte
	whole       bool
	bytes       int64
}

// CacheCompared takes all accounts that a range had at an index, once that range has been ingested. It empties accounts.
func (d *DB) CacheCompared(r Range, incarnation uint32, at logpos.Index, accounts *ComparedAccounts) {
	encoded := accounts.encoded
	if accounts.encoded = encoded[:0]; !d.users.TryRLock() {
		return
	}
	defer d.users.RUnlock()
	defer d.tableUsers.enter().Add(-1) // if the partition is dropped from now on, the table forgets it only afterwards
	p, parts := r.Partition, d.Partitions()
	if !parts.Followed().Has(p) || parts.Incarnation[p] != incarnation || at < d.compared.openedAt {
		return
	}
	filler := d.table.NewFiller(at)
	for in := codec.NewReader(encoded); in.Len() > 0; {
		key, value := in.Bytes(), in.Bytes()
		filler.Add(key, cluster.KeyHash(d.Secret, key), value)
	}
	filler.Flush()
	d.compared.extend(r, incarnation, len(encoded))
}

func (all *comparedRanges) extend(r Range, incarnation uint32, size int) {
	all.mu.Lock()
	defer all.mu.Unlock()
	known := &all.of[r.Partition]
	if known.incarnation != incarnation {
		*known = comparedRange{incarnation: incarnation}
	}
	if !known.whole && bytes.Equal(known.high, r.Low) {
		known.high, known.whole, known.bytes = bytes.Clone(r.High), len(r.High) == 0, known.bytes+int64(size)
	}
}

// whole reports whether the table has had all accounts of a partition, and about how many bytes those have.
func (all *comparedRanges) whole(p cluster.Partition, incarnation uint32) (size int64, ok bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	known := all.of[p]
	return known.bytes, known.whole && known.incarnation == incarnation
}
