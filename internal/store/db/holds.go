package db

import (
	"runtime"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/store/keyspace"
)

const (
	holdFilterShare = 8 // of the budget for ids
	MinHoldCapacity = 2048
	holdsPerWord    = 4
)

// holdFilters says, by partition, which ids may be in Pebble. Those are the open
// holds, and without it each new id would still have to be looked for there.
//
// A hold is added before Pebble gets it, and a filter is made anew from Pebble once ended holds have
// filled it. A partition without a filter, as after a start or during its copy, may have any id.
// The array is replaced, never changed, so a view keeps the filters that fit its Pebble.
type holdFilters [cluster.Partitions]*holdFilter

// holdFilter is a Bloom filter with all the bits of a hash in one word.
type holdFilter struct {
	words    []atomic.Uint64
	added    atomic.Int64
	capacity int64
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
	f.added.Add(1)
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

func (h *holdFilters) prefetch(hashes []uint64) {
	var sum uint64
	for _, hash := range hashes {
		if f := h[cluster.PartitionOfHash(hash)]; f != nil {
			sum += f.word(hash).Load()
		}
	}
	runtime.KeepAlive(sum)
}

// filterRenewal is the state of the goroutine that makes filters. Reading millions of holds
// takes seconds, so it does that without a lock, and then adds the holds that have come meanwhile.
type filterRenewal struct {
	running atomic.Bool

	// These are guarded by the committing lock.
	reading   bool
	partition cluster.Partition
	added     []uint64
}

// noteHold must be called, under the committing lock, before Pebble is given an open hold.
func (d *DB) noteHold(hash uint64) {
	d.holdFilters.Load().add(hash)
	if r := &d.filterRenewal; r.reading && r.partition == cluster.PartitionOfHash(hash) {
		r.added = append(r.added, hash)
	}
}

// filtersToRenew returns the held partitions whose filters are missing or full.
func (d *DB) filtersToRenew() cluster.PartitionSet {
	filters := d.holdFilters.Load()
	return Filter(d.Partitions().Held, func(p cluster.Partition) bool {
		return filters[p] == nil || filters[p].added.Load() > filters[p].capacity
	})
}

// renewHoldFilters starts the goroutine that makes filters, if there is work for it. Only the writer may call it.
func (d *DB) renewHoldFilters() {
	if d.filterRenewal.running.Load() {
		return
	}
	due := d.filtersToRenew()
	if due.Len() == 0 {
		return
	}
	d.filterRenewal.running.Store(true)
	d.users.RLock() // keeps Pebble open; Close asks for this lock only after the writer has ended
	go func() {
		defer d.users.RUnlock()
		defer d.filterRenewal.running.Store(false)
		for p := range due.All() {
			if d.closing.Err() != nil || d.Check(d.renewHoldFilter(p)) != nil {
				return
			}
		}
	}()
}

// renewHoldFilter makes a filter with room for three times as many holds as it finds, which spreads the cost of the search.
func (d *DB) renewHoldFilter(p cluster.Partition) error {
	r := &d.filterRenewal
	d.committing.Lock()
	before := d.Partitions()
	r.reading, r.partition, r.added = true, p, nil
	d.committing.Unlock()

	found, err := d.findHolds(p)

	d.committing.Lock()
	defer d.committing.Unlock()
	r.reading = false
	held := d.Partitions().HeldIn(before)
	if err != nil || d.closing.Err() != nil || !held.Has(p) {
		return err
	}
	f := &holdFilter{capacity: int64(MinHoldCapacity + 3*len(found))}
	maxWords := d.Budget.IDs / holdFilterShare / 8 / int64(held.Len())
	f.words = make([]atomic.Uint64, max(1, min(f.capacity/holdsPerWord, maxWords)))
	for _, hash := range append(found, r.added...) {
		f.add(hash)
	}
	next := *d.holdFilters.Load()
	next[p] = f
	d.holdFilters.Store(&next)
	return nil
}

// findHolds returns the hashes of a partition's ids in Pebble. It stops early if the database is closing.
func (d *DB) findHolds(p cluster.Partition) (hashes []uint64, err error) {
	s := keyspace.IDSpan(p)
	it, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: s.Low, UpperBound: s.High})
	if err != nil {
		return nil, err
	}
	pacer := NewPacer(d.Clock, cleanupRestPerWork)
	for ok := it.First(); ok && (!pacer.Step() || d.closing.Err() == nil); ok = it.Next() {
		hashes = append(hashes, cluster.KeyHash(d.Secret, keyspace.KeyOfPath(it.Key())))
	}
	return hashes, it.Close()
}
