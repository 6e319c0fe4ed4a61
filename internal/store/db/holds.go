package db

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
)

const (
	holdFilterShare = 16 // of the budget for ids
	MinHoldCapacity = 2048
	holdsPerWord    = 4
	// renewFor is how long the writer may go on renewing filters before it turns to the segments again.
	renewFor = 10 * time.Millisecond
)

// holdFilters says, by partition, which ids may be in Pebble. Those are the open
// holds, and without it each new id would still have to be looked for there.
//
// The writer adds a hold before Pebble gets it, and makes a filter anew from Pebble
// once settled holds have filled it. A partition without a filter, as after a start
// or during its copy, may have any id. The array is replaced, never changed, so a
// view keeps the filters that fit its Pebble.
type holdFilters [cluster.Partitions]*holdFilter

// holdFilter is a Bloom filter with all the bits of a hash in one word.
type holdFilter struct {
	words    []atomic.Uint64
	found    int // in Pebble when it was made
	added    int // those included
	capacity int
}

func (f *holdFilter) bitsOf(hash uint64) (word *atomic.Uint64, mask uint64) {
	for shift := 26; shift < 56; shift += 6 {
		mask |= 1 << (hash >> shift % 64)
	}
	return f.word(hash), mask
}

func (f *holdFilter) word(hash uint64) *atomic.Uint64 {
	return &f.words[uint64(uint32(hash<<6))*uint64(len(f.words))>>32]
}

func (f *holdFilter) add(hash uint64) {
	word, mask := f.bitsOf(hash)
	word.Or(mask)
	f.added++
}

func (h *holdFilters) add(hash uint64) {
	if f := h[cluster.PartitionOfHash(hash)]; f != nil {
		f.add(hash)
	}
}

func (h *holdFilters) mayHave(hash uint64) bool {
	f := h[cluster.PartitionOfHash(hash)]
	if f == nil {
		return true
	}
	word, mask := f.bitsOf(hash)
	return word.Load()&mask == mask
}

// renewHoldFilters makes the filters that are missing or full. Each takes
// several times as many holds as it last found, which spreads the cost of the search.
func (d *DB) renewHoldFilters() error {
	began := d.Clock.Monotonic()
	for p := range d.Partitions().Held.All() {
		capacity := MinHoldCapacity
		if old := d.holdFilters.Load()[p]; old != nil && old.added <= old.capacity {
			continue
		} else if old != nil {
			capacity += 3 * old.found
		}
		if err := d.renewHoldFilter(p, capacity); err != nil || d.Clock.Monotonic()-began >= renewFor {
			return err
		}
	}
	return nil
}

func (d *DB) renewHoldFilter(p cluster.Partition, capacity int) error {
	d.committing.Lock() // so that the partition is not cleared meanwhile
	defer d.committing.Unlock()
	held := d.Partitions().Held
	if !held.Has(p) {
		return nil
	}
	f, err := d.findHolds(p, capacity, d.Budget.IDs/holdFilterShare/8/int64(held.Len()))
	if err != nil {
		return err
	}
	next := *d.holdFilters.Load()
	next[p] = f
	d.holdFilters.Store(&next)
	return nil
}

func (d *DB) findHolds(p cluster.Partition, capacity int, maxWords int64) (*holdFilter, error) {
	f := &holdFilter{words: make([]atomic.Uint64, max(1, min(int64(capacity/holdsPerWord), maxWords))), capacity: capacity}
	s := IDSpan(p)
	it, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: s.Low, UpperBound: s.High})
	if err != nil {
		return nil, err
	}
	for ok := it.First(); ok; ok = it.Next() {
		f.add(cluster.KeyHash(d.Secret, KeyOfPath(it.Key())))
	}
	f.found = f.added
	return f, it.Close()
}
