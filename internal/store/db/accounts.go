package db

import (
	"bytes"
	"sync"

	"holdout/internal/cluster"
	"holdout/internal/engine/paging"
	"holdout/internal/store/keyspace"
	"holdout/internal/wire"
)

// A partition's accounts lie in the order of their names, but the cursor of ACCOUNTS must be a small number that means the same
// at every copy. So it is the top of the hash of the account with which the next page begins. Accounts are never deleted, so
// any copy can find that account again by walking the partition. The store that gave the cursor out remembers the name, and need not.

// bookmarkSlots is how many such names a store remembers: about one for each listing that is under way.
const bookmarkSlots = 4096

// bookmarks are the keys of the accounts at which recent pages have ended, by cursor.
type bookmarks struct {
	mutex sync.Mutex
	keys  map[uint64][]byte
}

func (b *bookmarks) add(cursor uint64, key []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.keys == nil {
		b.keys = map[uint64][]byte{}
	}
	b.keys[cursor%bookmarkSlots] = key
}

// find may return the key of another cursor.
func (b *bookmarks) find(cursor uint64) []byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.keys[cursor%bookmarkSlots]
}

func (v *View) cursorOf(key []byte) uint64 {
	return cluster.KeyHash(v.DB.Secret, key) >> wire.ScanSlackBits
}

// scanAccounts lists accounts. As scan does, it runs on through the store's later partitions.
func (v *View) scanAccounts(s *wire.Scan, answer *wire.Fetched) error {
	rest, err := v.accountsFrom(s.From)
	limit, size, full := min(max(s.Limit, 1), maxScanKeys), 0, false
	visit := func(path []byte, r Record) bool {
		key := bytes.Clone(keyspace.KeyOfPath(path))
		if len(answer.Keys) >= limit || size >= paging.MaxPageBytes {
			// A cursor that looks like the start of a partition would send the client back there.
			cursor := v.cursorOf(key)
			if next := cursor << wire.ScanSlackBits; next != cluster.PartitionOfHash(next).FirstHash() {
				v.DB.bookmarks.add(cursor, key)
				answer.Next, full = next, true
				return false
			}
		}
		answer.Keys, answer.Values = append(answer.Keys, key), append(answer.Values, bytes.Clone(r.Value))
		size += len(key) + len(r.Value)
		return true
	}
	for p := cluster.PartitionOfHash(s.From); err == nil; rest = keyspace.AccountSpan(p) {
		p++
		answer.Next = p.FirstHash() // wraps to 0 after the last
		if err = v.Walk(rest, visit); full || p == 0 || !v.Has(p) {
			break
		}
	}
	return err
}

// accountsFrom gives the accounts of a partition from a cursor on. For a cursor that no page has ended at, those are all of them.
func (v *View) accountsFrom(from uint64) (span, error) {
	p, cursor := cluster.PartitionOfHash(from), from>>wire.ScanSlackBits
	rest := keyspace.AccountSpan(p)
	if from == p.FirstHash() {
		return rest, nil
	}
	if key := v.DB.bookmarks.find(cursor); key != nil && v.cursorOf(key) == cursor {
		return span{Low: keyspace.AppendPath(nil, key, from), High: rest.High}, nil
	}
	err := v.Walk(rest, func(path []byte, _ Record) bool {
		found := v.cursorOf(keyspace.KeyOfPath(path)) == cursor
		if found {
			rest.Low = bytes.Clone(path)
			v.DB.bookmarks.add(cursor, keyspace.KeyOfPath(rest.Low)) // the gateway may have given up on so slow an answer, and will ask again
		}
		return !found
	})
	return rest, err
}
