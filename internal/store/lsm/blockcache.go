package lsm

import (
	"github.com/cockroachdb/pebble/v2"
)

// BlockCache is Pebble's cache, with a floor under the room for blocks.
//
// Pebble takes its memtables out of the cache, and those that a long view has pinned
// too. While a copy fills one after another, they can take all of it. Each read then
// loads megabytes of filters, and the store all but stops. So the cache is made larger
// than its budget, and the excess is held back until the memtables need it.
type BlockCache struct {
	*pebble.Cache
	budget   int64
	heldBack int64
	release  func()
}

const (
	// blockFloorShare of the budget is what three memtables leave of it.
	blockFloorShare = 3
	spareBudgets    = 4
)

// NewBlockCache returns a cache that keeps within a budget.
func NewBlockCache(budget int64) *BlockCache {
	c := &BlockCache{Cache: pebble.NewCache((1 + spareBudgets) * budget), budget: budget, release: func() {}}
	c.Fit(0)
	return c
}

// Fit makes room for so many bytes of memtables. It is for one goroutine.
func (c *BlockCache) Fit(memtableBytes int64) {
	lacking := max(0, memtableBytes+c.budget/blockFloorShare-c.budget)
	if want := max(0, spareBudgets*c.budget-lacking); want != c.heldBack {
		c.release()
		c.heldBack, c.release = want, c.Reserve(int(want))
	}
}
