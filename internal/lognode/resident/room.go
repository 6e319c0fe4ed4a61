package resident

import (
	"holdout/internal/cluster"
	"holdout/internal/engine"
)

// Memory is taken as it is needed. Each partition may use a 256th of what follows:
// accounts get at most 6/8 of the budget, holds 5/8, and both together 7/8. The filter has whatever the tables
// leave, and gives way when they grow. So holds and ids always have an eighth each, and accounts a quarter.
const (
	accountEighths = 6
	holdEighths    = 5
	tableEighths   = 7
	// generationsInBudget lets the filter keep at least one full generation while it begins another.
	generationsInBudget = 16
	idsPerPreparation   = 1024

	leastCapacity = 4
	// A table doubles up to this many slots. Beyond that it grows by a fifth, and up to the next huge page.
	doubleUpTo = 4096
	// Slots are widened once more than one record in so many is spilled.
	recordsPerSpill = 256
	// All partitions are about equally large, so all their tables would be copied at the same moment. With 650 million accounts
	// the cache would then follow no entry for half a minute. So each large table has its own threshold: see turn.
	// One of accounts grows when from earlyPercent to crowdedPercent of its slots are in use, or evicts at fullPercent.
	earlyPercent, crowdedPercent, fullPercent = 72, 80, 86
	// It is widened at the latest when it has spilled between one record in recordsPerSpill and one in leastRecordsPerSpill.
	// Before its turn, all tables together copy only slotsPerWrite slots for each key that is written. That adds about a third to a write.
	leastRecordsPerSpill = 16
	slotsPerWrite        = 2
	// longestRecord has room for a hold with the longest names. Only a stream's record can be longer.
	longestRecord = 4 << 10
)

// room is how many more bytes one of a partition's tables may take.
func (c *Cache) room(p *partition, t *table) int64 {
	eighth := c.budget / cluster.Partitions / 8
	most := holdEighths * eighth
	if t == &p.accounts {
		most = accountEighths * eighth
	}
	return min(most-t.bytes(), tableEighths*eighth-p.accounts.bytes()-p.holds.bytes())
}

// crowded reports whether a table must grow or evict before it takes another key. That of the
// holds is kept emptier, because each payment searches it in vain, and such a search is the longest.
func (p *partition) crowded(t *table) bool {
	if t == &p.accounts {
		return 100*(t.count+1) > crowdedPercent*t.capacity
	}
	return 2*(t.count+1) > t.capacity
}

// isFull is crowded for a table that cannot grow beyond a capacity. A longer search costs less than an eviction, after which the stores are asked.
func (p *partition) isFull(t *table, capacity int) bool {
	if t == &p.accounts {
		return 100*(t.count+1) > fullPercent*capacity
	}
	return 2*(t.count+1) > capacity
}

// turn spreads the partitions evenly from one threshold up to another. It takes any hash of the partition.
func turn(hash uint64, first, last int) int {
	return first + (last-first)*int(cluster.PartitionOfHash(hash))/cluster.Partitions
}

// growsEarly reports whether a large table is nearly crowded, and it is its turn to be copied.
func (p *partition) growsEarly(t *table, hash uint64) bool {
	if t.capacity < doubleUpTo {
		return false
	}
	most := turn(hash, earlyPercent*t.capacity, crowdedPercent*t.capacity)
	if t == &p.accounts {
		return 100*t.count > most
	}
	return 2*crowdedPercent*t.count > most // in the same proportion as in crowded
}

// put keeps a record. If there is no room for a new key, it evicts another if it may, and otherwise leaves the new one out.
func (c *Cache) put(p *partition, t *table, f fingerprint, record []byte, mayEvict bool) {
	c.putAt(p, t, noHint, f, record, mayEvict)
}

// putAt is put with a hint for table.findAt.
func (c *Cache) putAt(p *partition, t *table, hint int, f fingerprint, record []byte, mayEvict bool) {
	c.copyDebt = max(c.copyDebt-slotsPerWrite, 0)
	i, found := t.findAt(hint, f)
	if !found && (p.crowded(t) || p.growsEarly(t, f.hash)) {
		if !c.grow(p, t) {
			t.complete, t.evicted = false, true
			if !mayEvict || t.count == 0 {
				return
			}
			t.evictNear(f, &c.tableBytes)
		}
		i, _ = t.find(f)
	}
	before, dropped := t.spillBytes, t.dropped
	if !t.fits(record) && (len(record) > longestRecord || c.room(p, t) < int64(spillOverhead+len(record))) {
		if headBytes+len(record) <= mostWidth && (!found || t.record(i) != nil) {
			t.dropped++
		}
		record = nil
	}
	if t.set(i, f, record); t.spillBytes != before || t.dropped != dropped {
		c.tableBytes += t.spillBytes - before
		c.widen(p, t, f.hash)
		c.makeRoom(0)
	}
}

// evictNear removes the key that comes next in the order of the hashes, which is as good as a random one.
// A busy account is soon written again, and so comes back.
func (t *table) evictNear(f fingerprint, tableBytes *int64) {
	victim := t.home(f.hash)
	for t.slot(victim).free() {
		victim = t.after(victim)
	}
	*tableBytes -= t.spillBytes
	t.remove(victim)
	*tableBytes += t.spillBytes
}

// remove forgets a key that no longer has a record in its table.
func (c *Cache) remove(t *table, f fingerprint) {
	i, found := t.find(f)
	if !found {
		return
	}
	c.tableBytes -= t.spillBytes
	t.remove(i)
	c.tableBytes += t.spillBytes
	if t.capacity > doubleUpTo && t.count < turn(f.hash, t.capacity/32, t.capacity/16) && !t.evicted {
		c.resize(t, t.capacity/4, t.width)
	}
}

// grow reports whether the table has room for another key afterwards.
func (c *Cache) grow(p *partition, t *table) bool {
	width, capacity := max(t.width, leastWidth), max(2*t.capacity, leastCapacity)
	if t.capacity >= doubleUpTo {
		capacity = t.capacity + t.capacity/5
	}
	capacity = c.affordable(p, t, capacity, width)
	if capacity > t.capacity+t.capacity/32 { // a smaller gain is not worth a copy
		c.resize(t, capacity, width)
	}
	return !p.isFull(t, t.capacity)
}

// affordable is a capacity near the wanted one that fills its pages, or less if the table has no room for that.
func (c *Cache) affordable(p *partition, t *table, capacity, width int) int {
	return min(roundUp(capacity*width), len(t.slots.bytes)+int(c.room(p, t))) / width
}

func (c *Cache) widen(p *partition, t *table, hash uint64) {
	if c.copyDebt > 0 && t.capacity >= doubleUpTo && t.wouldFit+t.dropped <= turn(hash, t.count/recordsPerSpill, t.count/leastRecordsPerSpill) {
		return
	}
	for t.wouldFit+t.dropped > t.count/recordsPerSpill {
		width := t.width + widthStep
		capacity := c.affordable(p, t, t.capacity, width) // it gives up free slots if it must
		if p.isFull(t, capacity) {
			return
		}
		c.resize(t, capacity, width)
	}
}

func (c *Cache) resize(t *table, capacity, width int) {
	var slots memory
	c.unlocked(func() { slots = c.allocator.allocate(capacity * width) })
	c.moveTable(t, slots, width)
}

func (c *Cache) moveTable(t *table, slots memory, width int) {
	old := *t
	var next table
	c.unlocked(func() { next = old.resized(slots, width) })
	if *t = next; old.capacity >= doubleUpTo {
		c.copyDebt = old.capacity
	}
	c.tableBytes += next.bytes() - old.bytes()
	c.free(old.slots)
	c.makeRoom(0)
}

// makeRoom drops the filter's oldest generations, until the budget has room for so many more bytes.
func (c *Cache) makeRoom(bytes int) {
	for c.bytes()+int64(bytes) > c.budget && c.filter.oldest() != nil {
		c.free(c.filter.dropFirst(c.filter.oldest(), c.horizon))
	}
}

// bytes is all that counts against the budget.
func (c *Cache) bytes() int64 { return c.tableBytes + c.filter.bytes() + c.fillingBytes }

// dropForgotten frees the generations whose ids are all forgotten at a horizon.
func (c *Cache) dropForgotten(horizon engine.Uptime) {
	for s := c.filter.oldest(); s != nil && s.generations[0].until <= horizon; s = c.filter.oldest() {
		c.free(c.filter.dropFirst(s, horizon))
	}
}

// unloadIDs frees what scans have loaded of the ids of some partitions, none of which may have hasIDs.
func (c *Cache) unloadIDs(partitions cluster.PartitionSet) {
	for _, g := range c.filter.unload(partitions) {
		c.free(g.memory)
	}
}

// addID remembers a settled id until the horizon reaches forgetAt.
func (c *Cache) addID(hash uint64, forgetAt engine.Uptime) {
	f := &c.filter
	if !f.full() && f.newest().count%idsPerPreparation == 0 {
		c.prepareGeneration()
	}
	if f.full() {
		lines := f.next
		if lines.bytes != nil {
			c.unlocked(func() { lines.populate(f.prepared, len(lines.bytes)) })
		} else {
			bytes := f.nextBytes(c.budget / generationsInBudget)
			c.makeRoom(bytes)
			c.unlocked(func() { lines = c.allocator.allocate(bytes) })
		}
		f.next, f.prepared = memory{}, 0
		f.generations = append(f.generations, newGeneration(lines))
	}
	f.newest().add(hash, forgetAt)
}

// prepareGeneration makes the pages of a large next generation little by little, while the second half of the newest
// one fills. Every log reaches that point at the same entry, and to make them all at once stalls it for a long time.
func (c *Cache) prepareGeneration() {
	f := &c.filter
	filled := float64(f.newest().count) / float64(f.newest().capacity())
	if filled < 0.5 {
		return
	}
	if f.next.bytes == nil {
		bytes := f.nextBytes(c.budget / generationsInBudget)
		if bytes <= hugePageBytes {
			return
		}
		c.makeRoom(bytes)
		f.next = reserve(bytes)
	}
	if due := int((2*filled-1)*float64(len(f.next.bytes))) / hugePageBytes * hugePageBytes; due > f.prepared {
		c.unlocked(func() { f.next.populate(f.prepared, due) })
		f.prepared = due
	}
}
