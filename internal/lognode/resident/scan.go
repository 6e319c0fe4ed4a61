package resident

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/wire"
)

// ErrMismatch means that the cache and a store disagree, so one of them is wrong.
var ErrMismatch = errors.New("the log's memory and a store disagree")

var errObsolete = errors.New("the cache has forgotten the partition since the scan began")

// Scan reads from one store, page by page, while the log goes on: either the records of one partition,
// or the settled ids of many. What the cache lacks is added, and what it has is compared. So the
// first scan loads the cache, and each later one is its scrub. A Scan is for one goroutine.
//
// The log wins over the store. A page is as of some position between the one at which it was asked for and
// the one at which it is taken. The keys that the log wrote between those two are skipped, and all
// others have not changed. So after the last page each key has come from the store or from the log.
type Scan struct {
	cache   *Cache
	request wire.Preload
	lowest  cluster.Partition // the only one, in a scan of records
	loads   bool              // the cache may lack some of what it reads
}

// Recheck makes every partition due for a scan.
func (c *Cache) Recheck() {
	defer c.change()()
	for i := range c.partitions {
		c.partitions[i].recordsScanned, c.partitions[i].idsScanned = false, false
	}
}

// BeginScan gives the next scan that is due among the partitions of one store, or nil. The caller must close it.
func (c *Cache) BeginScan(available cluster.PartitionSet) *Scan {
	s := c.nextScan(available)
	if s != nil && !s.request.IDs {
		s.presize()
	}
	return s
}

func (c *Cache) nextScan(available cluster.PartitionSet) *Scan {
	defer c.change()()
	if c.at.Index == 0 {
		return nil
	}
	s := &Scan{cache: c, request: wire.Preload{At: c.at.Index}}
	available = available.Without(c.excluded)
	for number := range available.All() {
		p := &c.partitions[number]
		holdsMayFit := p.holds.evicted && p.holds.count < p.holds.capacity/8
		if p.recordScan == nil && (!p.recordsScanned || holdsMayFit) {
			p.recordScan, s.lowest, s.loads = s, number, !p.accounts.complete || !p.holds.complete
			p.accounts.beginScan()
			p.holds.beginScan()
			s.request.Partitions.Add(number)
			return s
		}
	}
	for number := range available.All() {
		if p := &c.partitions[number]; p.idScan == nil && !p.idsScanned {
			p.idScan, s.request.IDs, s.loads = s, true, s.loads || !p.hasIDs
			s.request.Partitions.Add(number)
		}
	}
	if !s.request.IDs {
		return nil
	}
	s.request.WantsCeiling = s.loads
	return s
}

// presize gives the accounts' table its likely final shape before it is loaded. To grow there by fifths would copy each
// record six times, and fault in six times the pages, while every other scan and the log's own entries wait.
func (s *Scan) presize() {
	c, p := s.cache, &s.cache.partitions[s.lowest]
	c.mu.RLock()
	bytes, width := c.likelyShape()
	worthwhile := c.mayPresize(p, bytes, width)
	c.mu.RUnlock()
	if !worthwhile {
		return
	}
	slots := reserve(bytes)
	slots.populate(0, bytes) // this is the slow part, and holds no lock
	defer c.change()()
	if p.recordScan == s && c.mayPresize(p, bytes, width) {
		c.moveTable(&p.accounts, slots, width)
	} else {
		c.unlocked(slots.free)
	}
}

// likelyShape is that of a table of accounts which has been loaded already, or zero. All partitions are about equally large.
func (c *Cache) likelyShape() (bytes, width int) {
	for i := range c.partitions {
		if p := &c.partitions[i]; p.recordsScanned {
			return len(p.accounts.slots.bytes), p.accounts.width
		}
	}
	return 0, 0
}

// mayPresize leaves out small tables, which share their pages and grow quickly anyway.
func (c *Cache) mayPresize(p *partition, bytes, width int) bool {
	t := &p.accounts
	return bytes >= hugePageBytes && !t.complete && width >= t.width && bytes/width > t.capacity && int64(bytes-len(t.slots.bytes)) <= c.room(p, t)
}

// beginScan keeps the mark of a scan that was given up, since the slots now have both.
func (t *table) beginScan() {
	if !t.sweeping {
		t.mark ^= markBit
	}
	t.sweeping, t.evicted = true, false
}

// OnlyCompares reports whether the cache should already have all that the scan reads.
func (s *Scan) OnlyCompares() bool { return !s.loads }

// Close ends a scan. If it has not had its last page, another will be due.
func (s *Scan) Close() {
	defer s.cache.change()()
	for number := range s.request.Partitions.All() {
		p := &s.cache.partitions[number]
		if p.recordScan == s {
			p.recordScan, p.changed = nil, nil
		}
		if p.idScan == s {
			p.idScan = nil
		}
	}
}

// Request asks for the next page. Only the answer to the latest request may be given to Take.
func (s *Scan) Request() wire.Preload {
	c := s.cache
	defer c.change()()
	if p := &c.partitions[s.lowest]; p.recordScan == s {
		s.request.At, p.changed = c.at.Index, map[fingerprint]struct{}{}
	}
	return s.request
}

// Take reports whether the page was the last. The cache must have reached the page's position, and
// the caller must have checked that it is one of the log's. After an error the scan cannot go on.
func (s *Scan) Take(page *wire.Preloaded) (done bool, err error) {
	c := s.cache
	defer c.change()()
	if page.At.Index < s.request.At || page.At.Index > c.at.Index {
		return false, fmt.Errorf("the page is as of index %d, and not between %d and %d", page.At.Index, s.request.At, c.at.Index)
	}
	s.request.Cursor = bytes.Clone(page.Cursor)
	if s.request.IDs {
		return s.takeIDs(page)
	}
	return s.takeRecords(page)
}

func (s *Scan) takeRecords(page *wire.Preloaded) (done bool, err error) {
	c, p := s.cache, &s.cache.partitions[s.lowest]
	if p.recordScan != s || p.changed == nil {
		return false, errObsolete
	}
	defer func() { p.changed = nil }()
	var prints [keysPerLock]fingerprint
	for records := range slices.Chunk(page.Records, keysPerLock) {
		c.unlocked(func() { err = s.prepareRecords(records, prints[:]) })
		for i := 0; i < len(records) && err == nil; i++ {
			if _, changed := p.changed[prints[i]]; !changed {
				err = c.takeRecord(p, records[i], prints[i])
			}
		}
		if err != nil {
			return false, err
		}
	}
	if len(page.Cursor) > 0 {
		if p.accounts.evicted && page.Cursor[0] == engine.NamespaceAccount {
			s.request.Cursor = []byte{engine.NamespaceAccount + 1} // no more of them fit
		}
		return false, nil
	}
	p.recordsScanned = true
	return true, errors.Join(c.endScan(&p.accounts), c.endScan(&p.holds))
}

// prepareRecords is prepareWrites for what comes from another process.
func (s *Scan) prepareRecords(records []engine.Effect, prints []fingerprint) error {
	var hashes [keysPerLock]uint64
	for i, r := range records {
		hashes[i] = s.cache.secret.Hash(r.Key)
	}
	s.cache.prepareWrites(records, hashes[:], prints, new([keysPerLock]int)[:])
	for i, r := range records {
		belongs := cluster.PartitionOfHash(prints[i].hash) == s.lowest && s.cache.partitions[s.lowest].tableOf(r.Key) != nil
		if !belongs || r.Value == nil || !schema.Sound(r.Key, r.Value) || r.Key[0] == engine.NamespaceID && schema.ForgetAt(r.Value) != 0 {
			return fmt.Errorf("the store has sent a malformed record under %.64q", r.Key)
		}
	}
	return nil
}

func (c *Cache) takeRecord(p *partition, r engine.Effect, f fingerprint) error {
	t := p.tableOf(r.Key)
	if i, found := t.find(f); found {
		if cached := t.record(i); cached != nil && !bytes.Equal(cached, r.Value) {
			return mismatch(r.Key, cached, r.Value)
		}
	} else if t.complete {
		return mismatch(r.Key, nil, r.Value)
	}
	c.put(p, t, f, r.Value, false)
	return nil
}

// endScan makes a table complete if it has left nothing out, and looks for keys that the store lacks.
func (c *Cache) endScan(t *table) error {
	if t.evicted { // the scan may have skipped some of its keys
		return nil
	}
	surplus := 0
	c.unlocked(func() {
		for i := range t.used() {
			if t.slot(i)[stateAt]&markBit != t.mark {
				surplus++
			}
		}
	})
	if surplus > 0 {
		return fmt.Errorf("%w: the log has %d records that the store lacks", ErrMismatch, surplus)
	}
	t.complete, t.sweeping = true, false
	return nil
}

// takeIDs needs no list of changes: a filter only gains ids, and the log adds those that settle after request.At.
func (s *Scan) takeIDs(page *wire.Preloaded) (done bool, err error) {
	c := s.cache
	for number := range s.request.Partitions.All() {
		if c.partitions[number].idScan != s {
			return false, errObsolete
		}
	}
	if page.CeilingOfAll != nil {
		s.request.WantsCeiling = false
		for number := range s.request.Partitions.All() {
			c.partitions[number].ceiling = page.CeilingOfAll
		}
	}
	c.filter.lostCeiling.Merge(&page.Ceiling)
	for ids := range slices.Chunk(page.IDs, keysPerLock) {
		c.unlocked(func() {
			var lines prefetcher
			first := 0
			if s.loads { // an id is added to the newest generation alone, and each other would cost a cache miss
				first = len(c.filter.generations) - 1
			}
			for _, id := range ids {
				c.filter.prefetchFrom(first, id.Hash, &lines)
			}
			lines.flush()
		})
		for _, id := range ids {
			switch {
			case id.ForgetAt <= max(c.horizon, c.filter.lostUntil):
			case !c.partitionOf(id.Hash).hasIDs && !c.filter.intact(c.horizon): // it would only push out a newer one
				c.filter.lostUntil = id.ForgetAt
			case !c.partitionOf(id.Hash).hasIDs:
				c.addID(id.Hash, id.ForgetAt)
			case !c.filter.mayHave(id.Hash):
				return false, fmt.Errorf("%w: the log's filter lacks a settled id of partition %d", ErrMismatch, cluster.PartitionOfHash(id.Hash))
			}
		}
	}
	if len(page.Cursor) > 0 {
		return false, nil
	}
	for number := range s.request.Partitions.All() {
		c.partitions[number].hasIDs, c.partitions[number].idsScanned = true, true
	}
	return true, nil
}
