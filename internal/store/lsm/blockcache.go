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
// So the cache is made larger than its budget, and the excess is held back until the memtables need it.
type BlockCache struct {
	*pebble.Cache
	budget int64

	mu            sync.Mutex
	memtableBytes int64 // as last given to Fit
	expectedBytes int64
	expectedUntil time.Duration
	heldBack      int64
	release       func()
}

const spareBudgets = 4

// NewBlockCache returns a cache that keeps within a budget.
func NewBlockCache(budget int64) *BlockCache {
	c := &BlockCache{Cache: pebble.NewCache((1 + spareBudgets) * budget), budget: budget, release: func() {}}
	c.Fit(0, 0)
	return c
}

// Fit makes room for the bytes that Pebble counts for its memtables now.
func (c *BlockCache) Fit(memtableBytes int64, now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.memtableBytes = memtableBytes; now >= c.expectedUntil {
		c.expectedBytes = 0
	}
	c.holdBack()
}

// Expect makes room for more memtables, until some time. Pebble would otherwise evict every block for them before the next Fit.
func (c *BlockCache) Expect(bytes int64, until time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.expectedBytes, c.expectedUntil = c.memtableBytes+bytes, until
	c.holdBack()
}

// holdBack leaves blocks two thirds of the budget at least. The memtables seldom fill more than the rest, because most writes bypass them.
func (c *BlockCache) holdBack() {
	lacking := max(0, max(c.memtableBytes, c.expectedBytes)-c.budget/3)
	if want := max(0, spareBudgets*c.budget-lacking); want != c.heldBack {
		c.release()
		c.heldBack, c.release = want, c.Reserve(int(want))
	}
}
