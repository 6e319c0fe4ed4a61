package db

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// blockCache is Pebble's cache, with a floor under the room for blocks.
//
// Pebble takes its memtables out of the cache, and those that a long view has pinned
// too. While a copy fills one after another, they can take all of it. Each read then
// loads megabytes of filters, and the store all but stops. So the cache is made larger
// than its budget, and the excess is held back until the memtables need it.
type blockCache struct {
	*pebble.Cache
	budget   int64
	heldBack int64
	release  func()
	// fitsWanted counts the calls of fitBlockCache that are yet to be served. One goroutine runs while it is above zero.
	fitsWanted atomic.Int64
}

const (
	// blockFloorShare of the budget is what three memtables leave of it.
	blockFloorShare = 3
	spareBudgets    = 4
)

func newBlockCache(budget int64) *blockCache {
	c := &blockCache{Cache: pebble.NewCache((1 + spareBudgets) * budget), budget: budget, release: func() {}}
	c.fit(0)
	return c
}

// fit is for one goroutine.
func (c *blockCache) fit(memtableBytes int64) {
	lacking := max(0, memtableBytes+c.budget/blockFloorShare-c.budget)
	if want := max(0, spareBudgets*c.budget-lacking); want != c.heldBack {
		c.release()
		c.heldBack, c.release = want, c.Reserve(int(want))
	}
}

// fitBlockCache works in the background, because Metrics waits for any flush or compaction
// that is syncing the MANIFEST, and the writer must not. Only the writer may call it.
func (d *DB) fitBlockCache() {
	if d.blocks.fitsWanted.Add(1) > 1 {
		return
	}
	d.users.RLock() // keeps Pebble open; close asks for this lock only after the writer has ended
	go func() {
		defer d.users.RUnlock()
		for wanted := int64(1); wanted > 0; wanted = d.blocks.fitsWanted.Add(-wanted) {
			m := d.pebble.Metrics().MemTable
			d.blocks.fit(int64(m.Size + m.ZombieSize))
		}
	}()
}
