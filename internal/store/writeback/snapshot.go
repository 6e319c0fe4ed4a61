package writeback

import (
	"sync"

	"holdout/internal/logpos"
)

// A Snapshot reads a table as of the last generation that had ended when it was taken. It is for one goroutine.
//
// A reader of the log's index i has the writes after that generation, up to i, from elsewhere, and must look there first.
// So a later generation that ends at or before i may overwrite records in place, since the reader never asks for those
// keys. Only one that ends after i keeps the old records. That takes a reader who stays for seconds, which is rare.
//
// For the keys that the reader may ask for, all that a snapshot returns stays valid until it is closed.
type Snapshot struct {
	table        *Table
	generation   generation
	at           logpos.Index
	newer, older *Snapshot
}

// snapshotList is the open snapshots of a table.
type snapshotList struct {
	mu     sync.Mutex
	ended  generation
	newest *Snapshot
}

// Snapshot fills in a snapshot for a reader of an index. The caller must close it, and must not copy it.
func (t *Table) Snapshot(s *Snapshot, at logpos.Index) {
	list := &t.snapshots
	list.mu.Lock()
	defer list.mu.Unlock()
	*s = Snapshot{table: t, generation: list.ended, at: at, older: list.newest}
	if list.newest = s; s.older != nil {
		s.older.newer = s
	}
}

// Close lets the table overwrite what only this snapshot needed.
func (s *Snapshot) Close() {
	list := &s.table.snapshots
	list.mu.Lock()
	defer list.mu.Unlock()
	if s.older != nil {
		s.older.newer = s.newer
	}
	if s.newer != nil {
		s.newer.older = s.older
	} else {
		list.newest = s.older
	}
	*s = Snapshot{}
}

func (list *snapshotList) publish(ended generation) {
	list.mu.Lock()
	defer list.mu.Unlock()
	list.ended = ended
}

func (list *snapshotList) isEmpty() bool {
	list.mu.Lock()
	defer list.mu.Unlock()
	return list.newest == nil
}

// newestBefore returns the newest generation that a reader of a lower index has, or zero.
func (list *snapshotList) newestBefore(index logpos.Index) generation {
	list.mu.Lock()
	defer list.mu.Unlock()
	for s := list.newest; s != nil; s = s.older {
		if s.at < index {
			return s.generation
		}
	}
	return 0
}

// Get reports whether the table has a key, and returns its value, which is nil for a deletion.
func (s *Snapshot) Get(shard uint32, key []byte, hash uint32) (value []byte, found bool) {
	in := &s.table.shards[shard]
	in.mu.RLock()
	defer in.mu.RUnlock()
	if len(in.slots) > 0 {
		if _, r := in.find(key, hash, s.generation); r != nil {
			return r.value(), true
		}
	}
	return nil, false
}

// MayHave reports false only if no key of a shard has the hash.
func (s *Snapshot) MayHave(shard, hash uint32) bool {
	in := &s.table.shards[shard]
	in.mu.RLock()
	defer in.mu.RUnlock()
	slots := in.slots
	for i, mask := int(hash), len(slots)-1; mask > 0 && slots[i&mask] != 0; i++ {
		if uint32(slots[i&mask]>>32) == hash {
			return true
		}
	}
	return false
}

// A Cursor goes through a range of keys in order. It sorts each shard when it gets there.
type Cursor struct {
	snapshot             *Snapshot
	nextShard, lastShard uint32
	low, high            []byte
	sorter               sorter
	rest                 []item
}

// Range returns a cursor at the first key from low on. It ends before high. All such keys must be in the given shards.
func (s *Snapshot) Range(firstShard, lastShard uint32, low, high []byte) *Cursor {
	c := &Cursor{snapshot: s, nextShard: firstShard, lastShard: lastShard, low: low, high: high}
	c.fill()
	return c
}

func (c *Cursor) fill() {
	for t := c.snapshot.table; len(c.rest) == 0 && c.nextShard <= c.lastShard; c.nextShard++ {
		in := &t.shards[c.nextShard]
		in.mu.RLock()
		c.sorter.collect(in.data, c.snapshot.generation, c.low, c.high)
		in.mu.RUnlock()
		c.rest = c.sorter.sort()
	}
}

// Key returns the key at the cursor, or nil at the end.
func (c *Cursor) Key() []byte {
	if len(c.rest) == 0 {
		return nil
	}
	return c.sorter.record(c.rest[0]).key()
}

// Value returns the value at the cursor, or nil for a deletion.
func (c *Cursor) Value() []byte { return c.sorter.record(c.rest[0]).value() }

// Next moves to the next key.
func (c *Cursor) Next() {
	c.rest = c.rest[1:]
	c.fill()
}
