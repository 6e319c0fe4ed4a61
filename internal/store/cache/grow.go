package cache

import (
	"slices"

	"holdout/internal/store/pages"
)

const (
	// growAtBytes is the mean load of a bucket at which a shard doubles. It is low,
	// so that hardly a bucket overflows while there is memory left.
	growAtBytes    = dataBytes / 2
	prepareAtBytes = growAtBytes * 3 / 4
	hugePageBytes  = 2 << 20
)

// noteLoad takes a change in a shard's load, and doubles the shard if it is time.
func (c *Cache) noteLoad(s *shard, hash uint64, change int) {
	s.bytes += int32(change)
	rows := s.rows.Load()
	if rows == maxRows || s.bytes <= int32(rows)*prepareAtBytes {
		return
	}
	if c.preparedRows.Load() == rows && c.preparedRows.CompareAndSwap(rows, 2*rows) {
		c.preparing.Go(func() { c.prepare(rows) })
	}
	if s.bytes > int32(rows)*growAtBytes {
		c.double(s, c.shardOf(hash), rows)
	}
}

// prepare makes the memory resident that doubling from so many rows will need.
// The first shard to double touches all of it, and would hold up the applier
// for as long as the kernel takes to clear it.
func (c *Cache) prepare(rows uint32) {
	half := int(rows) * len(c.shards) * bucketBytes
	for chunk := range slices.Chunk(c.memory[half&^(hugePageBytes-1):2*half], hugePageBytes) {
		if c.closing.Load() || !pages.Populate(chunk) {
			return // pages then come when they are touched
		}
	}
}

func (c *Cache) double(s *shard, shard int, rows uint32) {
	s.bytes = 0
	scratch := new(bucket)
	for row := range rows {
		low, high := c.bucket(shard, row), c.bucket(shard, row+rows)
		low.split(high, scratch, func(key []byte) bool { return rowOf(c.hashOf(key), 2*rows) != row })
		s.bytes += int32(low.load() + high.load())
	}
	s.rows.Store(2 * rows)
}
