// Package resident keeps in a log's memory what a payment needs to know: the accounts, the
// open holds, the streams, and a filter that proves an id new. It does no I/O and reads no clock.
//
// A Cache is a copy of part of the stores' state. Like a store, it is given only released
// entries, so it never has anything to undo: what a leader has proposed and not yet released
// is in the sequencer's overlay, and goes with it. Every log keeps one, so a new leader is warm.
//
// Invariant: a record that the cache has is the one that the stores have at the cache's position.
//
// Invariant: the cache calls a key absent only with proof. For an account or a stream, the
// partition's table must be complete: it was loaded from a store, and has evicted nothing since.
// For an id, the table of open holds must be complete, and the filter must have been given every settled
// id of the partition, and have lost none that could be this one. In all other cases the stores are asked.
//
//	apply.go    following the log
//	supply.go   answering the leader, and sampling those answers for a check
//	ended.go    proving that a hold has had no late payment or refund
//	expired.go  keeping the holds that have just expired
//	scan.go     loading from a store; a later scan compares instead
//	loadids.go  making a filter of a store's ids, outside the locks
//	room.go     dividing the memory, and evicting
//	table.go    a flat hash table; filter.go, the Bloom filters; memory.go, their pages
//
// journal/resident-tables.md has the reasons and the measurements.
package resident

import (
	"math"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/idceiling"
	"holdout/internal/keyhash"
	"holdout/internal/logpos"
)

// keysPerLock is how many keys are handled in one hold of the lock. It is enough for their
// cache misses to overlap, and so few that nobody waits long for the lock.
const keysPerLock = 256

// Cache is safe for concurrent use.
type Cache struct {
	secret keyhash.Secret
	budget int64

	// Whoever changes the cache holds writing throughout, and mu for each short step. So the
	// holder of either may read, and slow work, such as growing a table, does not delay the leader.
	writing sync.Mutex
	mu      spinningLock
	// A reader waits for its cache misses without mu. It holds prefetching meanwhile, so that their memory is not unmapped.
	prefetching sync.RWMutex
	_           cpu.CacheLinePad // keeps what changes all the time away from what each lookup reads

	at         logpos.Position // zero while the cache follows no log
	advancing  bool            // some effects of the entry after at are in the tables already
	latestTerm logpos.Term     // of any entry that has effects in the tables
	horizon    engine.Uptime
	partitions [cluster.Partitions]partition
	excluded   cluster.PartitionSet
	_          cpu.CacheLinePad
	tableBytes int64
	copyDebt   int // slots that have been copied, and that later writes have yet to make up for: see slotsPerWrite
	allocator  allocator
	filter     filter
	ended      endedHolds
	expired    expiredHolds
	applied    atomic.Uint64 // at.Index, without a lock

	fillingBytes int64 // of the generations that scans are filling, which only they can free

	hits, misses atomic.Uint64
	sampler      sampler
	reuses       chan Sample
}

// partition has two tables, because their records differ in length, and so that
// accounts which do not fit cannot evict the holds on which the proof of a new id rests.
type partition struct {
	accounts table
	holds    table // and streams
	hasIDs   bool  // the filter has been given all its settled ids
	// ceiling, unless it is nil, is at or above every settled id that the filter has yet to be given.
	ceiling *idceiling.Ceiling

	recordsScanned, idsScanned bool // since the last Recheck
	recordScan, idScan         *Scan
	// changed has the keys that the log has written since recordScan began. It is nil if there is no such scan.
	changed map[fingerprint]struct{}
}

// New makes an empty cache that takes at most so many bytes. It answers nothing until Reset gives it a position.
func New(secret keyhash.Secret, budget int64) *Cache {
	return &Cache{secret: secret, budget: budget, reuses: make(chan Sample, maxSamples), sampler: sampler{samples: make(chan Sample, maxSamples)}}
}

// tableOf is the table in which a key belongs, or nil if such keys are not kept.
func (p *partition) tableOf(key []byte) *table {
	if len(key) == 0 {
		return nil
	}
	switch key[0] {
	case engine.NamespaceAccount:
		return &p.accounts
	case engine.NamespaceID, engine.NamespaceStream:
		return &p.holds
	}
	return nil
}

func (c *Cache) partitionOf(hash uint64) *partition {
	return &c.partitions[cluster.PartitionOfHash(hash)]
}

// change takes both locks, and gives the function that releases them.
func (c *Cache) change() (done func()) {
	c.writing.Lock()
	c.mu.Lock()
	return func() {
		c.mu.Unlock()
		c.writing.Unlock()
	}
}

// unlocked lets the leader read while the holder of both locks does something slow, which must change nothing that it reads.
func (c *Cache) unlocked(slow func()) {
	c.mu.Unlock()
	defer c.mu.Lock()
	slow()
}

// free is for the holder of both locks, and for memory to which no table or generation refers any more.
func (c *Cache) free(m memory) {
	if m.mapping == nil {
		return
	}
	c.unlocked(func() {
		c.awaitPrefetches()
		m.free()
	})
}

// awaitPrefetches returns once every reader has loaded the addresses that it had gathered by the time of the call.
func (c *Cache) awaitPrefetches() {
	c.prefetching.Lock()
	defer c.prefetching.Unlock()
}

// Reset forgets everything and frees the memory. The cache then expects the entry after a released position, or none if that is zero.
func (c *Cache) Reset(at logpos.Position) {
	defer c.change()()
	c.moveTo(logpos.Position{})
	c.forget(cluster.AllPartitions())
	c.dropForgotten(math.MaxInt64)
	c.free(c.filter.next)
	c.filter, c.horizon = filter{}, 0
	c.moveTo(at)
}

func (c *Cache) moveTo(at logpos.Position) {
	c.at, c.latestTerm, c.advancing = at, at.Term, false
	c.applied.Store(uint64(at.Index))
}

// Exclude forgets some partitions, and keeps nothing of them until a later call leaves them out.
// It is for those whose copies disagree: the cache may have been loaded from the wrong one.
func (c *Cache) Exclude(partitions cluster.PartitionSet) {
	defer c.change()()
	c.excluded = partitions
	c.forget(partitions)
}

func (c *Cache) forget(partitions cluster.PartitionSet) {
	if partitions.Len() > 0 {
		c.ended, c.expired = endedHolds{}, expiredHolds{}
	}
	for p := range partitions.All() {
		old := c.partitions[p]
		c.partitions[p] = partition{}
		c.tableBytes -= old.accounts.bytes() + old.holds.bytes()
		c.free(old.accounts.slots)
		c.free(old.holds.slots)
	}
	c.unloadIDs(partitions)
}

// Applied is the index of the last entry that the cache has in full, or zero.
func (c *Cache) Applied() logpos.Index { return logpos.Index(c.applied.Load()) }

// Position is that entry's position.
func (c *Cache) Position() logpos.Position {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.at
}

// knowsIDs reports whether each id of the partition is among its holds, or was given to the filter.
func (p *partition) knowsIDs() bool { return p.holds.complete && p.hasIDs }

// knowsID is knowsIDs for one id. One that rises with time need not wait for the others, which may take hours to load.
func (p *partition) knowsID(key []byte) bool {
	return p.knowsIDs() || p.holds.complete && p.ceiling != nil && p.ceiling.IsBelow(key)
}

// Status tells how warm the cache is.
func (c *Cache) Status() logapi.Memory {
	c.mu.RLock()
	defer c.mu.RUnlock()
	status := logapi.Memory{
		Bytes: c.bytes(), Limit: c.budget, IDs: c.filter.count(),
		Hits: c.hits.Load(), Misses: c.misses.Load(), Full: !c.filter.intact(c.horizon),
	}
	for i := range c.partitions {
		p := &c.partitions[i]
		status.Accounts += int64(p.accounts.count)
		status.Full = status.Full || p.accounts.evicted || p.holds.evicted
		if p.accounts.complete {
			status.AccountPartitions++
		}
		if p.knowsIDs() && c.filter.intact(c.horizon) {
			status.IDPartitions++
		}
	}
	return status
}
