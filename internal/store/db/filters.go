package db

import (
	"runtime"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/store/keyspace"
)

const (
	filterShare     = 8 // of the budget for ids
	MinHoldCapacity = 2048
	keysPerWord     = 4
)

// A filtered kind of key is one that is often asked for, and seldom in Pebble.
type filtered uint8

const (
	// openHolds are the only ids in Pebble, and each new id would otherwise have to be looked for there.
	openHolds filtered = iota
	// refunds are the records of what has been paid back, which every refund and LOOKUP needs and few payments have.
	// They have filters of their own, since they are kept for as long as ids and would crowd out the holds.
	refunds
	filteredKinds
)

// filteredAs has, for each kind, its consecutive namespaces and its share of the filters' memory.
var filteredAs = [filteredKinds]struct {
	first, last byte
	quarters    int64
}{openHolds: {engine.NamespaceID, engine.NamespaceID, 3}, refunds: {engine.NamespaceRefunds, engine.NamespaceEnded, 1}}

func filteredKindOf(key []byte) (kind filtered, ok bool) {
	for kind, as := range &filteredAs {
		if len(key) > 0 && as.first <= key[0] && key[0] <= as.last {
			return filtered(kind), true
		}
	}
	return 0, false
}

// keyFilters says, by kind and partition, which keys may be in Pebble.
//
// A key is added before Pebble gets it, and a filter is made anew from Pebble once it
// is full. A partition without a filter, as after a start or during its copy, may have any key.
// The array is replaced, never changed, so a view keeps the filters that fit its Pebble.
type keyFilters [filteredKinds][cluster.Partitions]*keyFilter

// keyFilter is a Bloom filter with all the bits of a hash in one word.
type keyFilter struct {
	words    []atomic.Uint64
	added    atomic.Int64
	capacity int64
}

func (f *keyFilter) bitsOf(hash uint64) (word *atomic.Uint64, mask uint64) {
	for shift := 26; shift < 56; shift += 6 {
		mask |= 1 << (hash >> shift % 64)
	}
	return f.word(hash), mask
}

func (f *keyFilter) word(hash uint64) *atomic.Uint64 {
	return &f.words[uint64(uint32(hash<<6))*uint64(len(f.words))>>32]
}

func (f *keyFilter) add(hash uint64) {
	word, mask := f.bitsOf(hash)
	word.Or(mask)
	f.added.Add(1)
}

func (h *keyFilters) add(kind filtered, hash uint64) {
	if f := h[kind][cluster.PartitionOfHash(hash)]; f != nil {
		f.add(hash)
	}
}

func (h *keyFilters) mayHave(kind filtered, hash uint64) bool {
	f := h[kind][cluster.PartitionOfHash(hash)]
	if f == nil {
		return true
	}
	word, mask := f.bitsOf(hash)
	return word.Load()&mask == mask
}

// prefetch is for ids.
func (h *keyFilters) prefetch(hashes []uint64) {
	var sum uint64
	for _, hash := range hashes {
		if f := h[openHolds][cluster.PartitionOfHash(hash)]; f != nil {
			sum += f.word(hash).Load()
		}
	}
	runtime.KeepAlive(sum)
}

// filterRenewal is the state of the goroutine that makes filters. Reading millions of keys
// takes seconds, so it does that without a lock, and then adds the keys that have come meanwhile.
type filterRenewal struct {
	running atomic.Bool

	// These are guarded by the committing lock.
	reading   bool
	kind      filtered
	partition cluster.Partition
	added     []uint64
}

// noteKey must be called, under the committing lock, before Pebble is given a record of a filtered kind.
func (d *DB) noteKey(kind filtered, hash uint64) {
	d.keyFilters.Load().add(kind, hash)
	if r := &d.filterRenewal; r.reading && r.kind == kind && r.partition == cluster.PartitionOfHash(hash) {
		r.added = append(r.added, hash)
	}
}

// filtersToRenew returns the held partitions whose filters of one kind are missing or full. Holds come first.
func (d *DB) filtersToRenew() (kind filtered, due cluster.PartitionSet) {
	filters := d.keyFilters.Load()
	dueOf := func(kind filtered) cluster.PartitionSet {
		return Filter(d.Partitions().Held, func(p cluster.Partition) bool {
			f := filters[kind][p]
			return f == nil || f.added.Load() > f.capacity
		})
	}
	if due = dueOf(openHolds); due.Len() > 0 {
		return openHolds, due
	}
	return refunds, dueOf(refunds)
}

// renewFilters starts the goroutine that makes filters, if there is work for it. Only the writer may call it.
func (d *DB) renewFilters() {
	if d.filterRenewal.running.Load() {
		return
	}
	kind, due := d.filtersToRenew()
	if due.Len() == 0 {
		return
	}
	d.filterRenewal.running.Store(true)
	d.users.RLock() // keeps Pebble open; Close asks for this lock only after the writer has ended
	go func() {
		defer d.users.RUnlock()
		defer d.filterRenewal.running.Store(false)
		for p := range due.All() {
			if d.closing.Err() != nil || d.Check(d.renewFilter(kind, p)) != nil {
				return
			}
		}
	}()
}

// renewFilter makes a filter with room for three times as many keys as it finds, which spreads the cost of the search.
func (d *DB) renewFilter(kind filtered, p cluster.Partition) error {
	r := &d.filterRenewal
	d.committing.Lock()
	before := d.Partitions()
	r.reading, r.kind, r.partition, r.added = true, kind, p, nil
	d.committing.Unlock()

	found, err := d.findKeys(kind, p)

	d.committing.Lock()
	defer d.committing.Unlock()
	r.reading = false
	held := d.Partitions().HeldIn(before)
	if err != nil || d.closing.Err() != nil || !held.Has(p) {
		return err
	}
	f := &keyFilter{capacity: int64(MinHoldCapacity + 3*len(found))}
	maxWords := d.Budget.IDs / filterShare * filteredAs[kind].quarters / 4 / 8 / int64(held.Len())
	f.words = make([]atomic.Uint64, max(1, min(f.capacity/keysPerWord, maxWords)))
	for _, hash := range append(found, r.added...) {
		f.add(hash)
	}
	next := *d.keyFilters.Load()
	next[kind][p] = f
	d.keyFilters.Store(&next)
	return nil
}

// findKeys returns the hashes of a partition's keys of one kind in Pebble. It stops early if the database is closing.
func (d *DB) findKeys(kind filtered, p cluster.Partition) (hashes []uint64, err error) {
	low, high := keyspace.NamespaceSpan(p, filteredAs[kind].first).Low, keyspace.NamespaceSpan(p, filteredAs[kind].last).High
	it, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: low, UpperBound: high})
	if err != nil {
		return nil, err
	}
	pacer := NewPacer(d.Clock, cleanupRestPerWork)
	for ok := it.First(); ok && (!pacer.Step() || d.closing.Err() == nil); ok = it.Next() {
		hashes = append(hashes, cluster.KeyHash(d.Secret, keyspace.KeyOfPath(it.Key())))
	}
	return hashes, it.Close()
}
