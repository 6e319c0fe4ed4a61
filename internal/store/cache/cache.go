// Package cache keeps the latest values of small records in a table outside
// Go's heap, so that a read costs a few cache misses and the collector nothing.
//
// It holds one version of a record, yet serves reads at any index of the log.
// The applier tells it of every write before that write can be read, and each
// bucket remembers the index of the last one to each class of its keys. A class that has not
// changed since the reader's index is as it was then; of any other the cache knows nothing.
package cache

import (
	"fmt"
	"holdout/internal/logpos"
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"holdout/internal/cluster"
	"holdout/internal/keyhash"
	"holdout/internal/store/pages"
)

const (
	// maxRows keeps a shard small enough to be doubled under its lock.
	maxRows = 128

	// minBytes is the size of the smallest cache.
	minBytes = maxRows * bucketBytes
)

// Cache is a hash table that grows with its contents up to a fixed size, and
// then evicts. It is safe for concurrent use. A hash is that of the key under the cache's secret.
type Cache struct {
	secret keyhash.Secret
	memory []byte
	// buckets has the first row of every shard, then the second, and so on.
	// Shards grow at about the same pace, so only its front is ever resident.
	buckets []bucket
	shards  []shard
	filled  [cluster.Partitions]atomic.Bool

	preparedRows atomic.Uint32 // of each shard
	preparing    sync.WaitGroup
	closing      atomic.Bool
}

type shard struct {
	mu    sync.Mutex
	rows  atomic.Uint32 // a power of two; it changes under mu
	bytes int32         // the load of its buckets
}

// New makes a cache that will never take more than maxBytes.
func New(secret keyhash.Secret, maxBytes int64) (*Cache, error) {
	shards := int(maxBytes / minBytes)
	if shards < 1 {
		panic(fmt.Sprintf("cache: %d bytes are fewer than %d", maxBytes, minBytes))
	}
	memory, err := syscall.Mmap(-1, 0, shards*minBytes, syscall.PROT_READ|syscall.PROT_WRITE,
		syscall.MAP_PRIVATE|syscall.MAP_ANON|syscall.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("reserving %d MiB for the cache: %w", maxBytes>>20, err)
	}
	pages.Huge(memory)
	c := &Cache{
		secret:  secret,
		memory:  memory,
		buckets: unsafe.Slice((*bucket)(unsafe.Pointer(&memory[0])), shards*maxRows),
		shards:  make([]shard, shards),
	}
	for i := range c.shards {
		c.shards[i].rows.Store(1)
	}
	c.preparedRows.Store(1)
	return c, nil
}

// Close gives the memory back. Nobody may be using the cache, or use it again.
func (c *Cache) Close() {
	c.closing.Store(true)
	c.preparing.Wait()
	c.buckets = nil
	_ = syscall.Munmap(c.memory) // fails only for what is not a mapping
}

// MaxBytes is the size at which it stops growing.
func (c *Cache) MaxBytes() int64 { return int64(len(c.memory)) }

// A store's keys agree in the top of their hashes, so the rest places them:
// the lowest byte is the tag, the next bits the row, and the middle the shard.
func tagOf(hash uint64) uint8 { return uint8(hash) }

func rowOf(hash uint64, rows uint32) uint32 { return uint32(hash>>8) & (rows - 1) }

func (c *Cache) shardOf(hash uint64) int {
	shard, _ := bits.Mul64(hash>>20<<32, uint64(len(c.shards)))
	return int(shard)
}

func (c *Cache) bucket(shard int, row uint32) *bucket {
	return &c.buckets[int(row)*len(c.shards)+shard]
}

func (c *Cache) lock(hash uint64) (*shard, *bucket) {
	i := c.shardOf(hash)
	s := &c.shards[i]
	s.mu.Lock()
	return s, c.bucket(i, rowOf(hash, s.rows.Load()))
}

// PrefetchBatch is how many buckets the processor's nearest cache holds with ease.
const PrefetchBatch = 32

// Prefetch brings the headers of up to PrefetchBatch buckets into the processor's cache, all at once, and then
// the likely records. Taking a lock waits for memory, so Get and Put would fetch them one after another.
// It reads without the locks, and no answer depends on what it reads.
func (c *Cache) Prefetch(hashes []uint64) {
	var sum uint8
	var buckets [PrefetchBatch]*bucket
	for n, hash := range hashes {
		i := c.shardOf(hash)
		b := c.bucket(i, rowOf(hash, c.shards[i].rows.Load()))
		buckets[n] = b
		sum += uint8(b.changed[0]) + b.count + uint8(b.starts[0]+b.starts[slots])
	}
	var starts [PrefetchBatch]int
	for n, hash := range hashes {
		starts[n] = int(buckets[n].starts[buckets[n].nextWithTag(0, tagOf(hash))])
	}
	for n := range hashes {
		const usualRecordBytes = 32
		likely := buckets[n].data[min(starts[n], dataBytes-usualRecordBytes):]
		sum += likely[0] + likely[usualRecordBytes-1]
	}
	runtime.KeepAlive(sum)
}

// Answer is what the cache knows of a key at some index.
type Answer uint8

const (
	Unknown Answer = iota
	Absent
	Found
)

// Get appends the value that a key had at an index to dst, if it is Found.
// Put must have been told of every write up to that index.
func (c *Cache) Get(dst, key []byte, hash uint64, at logpos.Index) ([]byte, Answer) {
	filled := c.filled[cluster.PartitionOfHash(hash)].Load() // before the bucket is looked at, which may be filled next
	key = filedAs(key, hash)
	s, b := c.lock(hash)
	defer s.mu.Unlock()
	if b.lastWrite(tagOf(hash)) > at {
		return dst, Unknown
	}
	if slot, record := b.find(key, tagOf(hash)); record != nil {
		b.markUsed(slot)
		return append(dst, record.value()...), Found
	}
	if filled && b.omitted&omissionBit(tagOf(hash)) == 0 {
		return dst, Absent
	}
	return dst, Unknown
}

// Put takes a write of the log's entry at an index; a nil value deletes.
// Writes must come in the log's order.
func (c *Cache) Put(key []byte, hash uint64, value []byte, index logpos.Index) {
	key = filedAs(key, hash)
	s, b := c.lock(hash)
	defer s.mu.Unlock()
	before := b.load()
	b.put(key, tagOf(hash), value, index)
	c.noteLoad(s, hash, b.load()-before)
}

// Offer takes the value that a reader found elsewhere for a key at an index,
// unless a later write may have replaced it. It evicts to make room.
func (c *Cache) Offer(key []byte, hash uint64, value []byte, at logpos.Index) {
	c.offer(key, hash, value, at, true)
}

// Fill is Offer for a record that nobody has asked for, so it evicts nothing, and takes only a small one.
func (c *Cache) Fill(key []byte, hash uint64, value []byte, at logpos.Index) {
	c.offer(key, hash, value, at, false)
}

// Filled declares that every record of some partitions has been through Fill or Put. From
// now on a key of theirs that is missing from a bucket which never left one out is Absent.
func (c *Cache) Filled(partitions cluster.PartitionSet) {
	for p := range partitions.All() {
		c.filled[p].Store(true)
	}
}

// Forget removes all records of some partitions. No call for a key of theirs may be under way.
// It goes through the whole table, and calls pause between shards.
func (c *Cache) Forget(partitions cluster.PartitionSet, pause func()) {
	for p := range partitions.All() {
		c.filled[p].Store(false)
	}
	for i := range c.shards {
		s := &c.shards[i]
		s.mu.Lock()
		for row := range s.rows.Load() {
			b := c.bucket(i, row)
			before := b.load()
			b.removeAll(func(key []byte) bool { return partitions.Has(cluster.PartitionOfHash(c.hashOf(key))) })
			s.bytes += int32(b.load() - before)
		}
		s.mu.Unlock()
		pause()
	}
}

func (c *Cache) offer(key []byte, hash uint64, value []byte, at logpos.Index, wasRead bool) {
	key = filedAs(key, hash)
	s, b := c.lock(hash)
	defer s.mu.Unlock()
	// A later write would be in the bucket, or among those that it has forgotten.
	if _, record := b.find(key, tagOf(hash)); record != nil {
		return
	}
	size := recordBytes(key, value)
	if min(b.forgotten, b.lastWrite(tagOf(hash))) > at || size > maxRecordBytes || !wasRead && (size > smallRecordBytes || !b.fits(size)) {
		b.omitted |= omissionBit(tagOf(hash))
		return
	}
	before := b.load()
	b.insert(key, tagOf(hash), value)
	c.noteLoad(s, hash, b.load()-before)
}
