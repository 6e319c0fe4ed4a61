package lsm

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// BlockCache is Pebble's cache, with a floor under the room for blocks.
//
// Pebble takes the full size of each memtable out of the cache, even of one that is empty, and of those that a long
// view has pinned. They can take all of it. Each read then loads megabytes of filters, and the store all but stops.
// So the cache grows by what the memtables take beyond their share.
//
// Pebble never caches a block that is larger than one shard of the cache, and a filter can have 2 MiB. It makes four
// shards for each core, unless they would have under 4 MiB each. So the cache is made with a third of its budget and
// then enlarged, which leaves each of many shards 8 MiB for blocks. See journal/bug-filters-outgrow-their-shards.md.
type BlockCache struct {
	*pebble.Cache
	least int64

	mu            sync.Mutex
	budget        int64 // least, and what Enlarge has added
	memtableBytes int64 // as last given to Fit
	expectedBytes int64
	expectedUntil time.Duration
	addedBytes    int64 // to the size that it was made with
	release       func()
}

// spareBudgets bounds how far the cache grows beyond its budget.
const spareBudgets = 4

// NewBlockCache returns a cache that keeps within a budget.
func NewBlockCache(budget int64) *BlockCache {
	c := &BlockCache{Cache: pebble.NewCache(budget / 3), least: budget, budget: budget, release: func() {}}
	c.Fit(0, 0)
	return c
}

// Enlarge sets by how much the budget exceeds the first one. It takes effect at the next Fit.
func (c *BlockCache) Enlarge(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.budget = c.least + bytes
}

// Budget is what the cache may take, apart from memtables beyond their share.
func (c *BlockCache) Budget() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.budget
}

// Fit makes room for the bytes that Pebble counts for its memtables now.
func (c *BlockCache) Fit(memtableBytes int64, now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.memtableBytes = memtableBytes; now >= c.expectedUntil {
		c.expectedBytes = 0
	}
	c.resize()
}

// Expect makes room for more memtables, until some time. Pebble would otherwise evict every block for them before the next Fit.
func (c *BlockCache) Expect(bytes int64, until time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.expectedBytes, c.expectedUntil = c.memtableBytes+bytes, until
	c.resize()
}

// resize leaves blocks two thirds of the budget at least. The memtables seldom fill more than the rest, because most writes bypass them.
func (c *BlockCache) resize() {
	lacking := max(0, max(c.memtableBytes, c.expectedBytes)-c.budget/3)
	if want := c.budget + min(lacking, spareBudgets*c.budget) - c.MaxSize(); want != c.addedBytes {
		// A negative reservation enlarges the cache. The old one ends last, or Pebble would evict blocks in between.
		defer c.release()
		c.addedBytes, c.release = want, c.Reserve(-int(want))
	}
}
