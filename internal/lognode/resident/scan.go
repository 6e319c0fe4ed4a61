package resident

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/keyset"
	"holdout/internal/engine/schema"
	"holdout/internal/wire"
)

// ErrMismatch means that the cache and a store disagree, so one of them is wrong.
var ErrMismatch = errors.New("the log's memory and a store disagree")

var errObsolete = errors.New("the cache has forgotten the partition since the scan began")

// Scan reads from one store, page by page, while the log goes on: either the records of one partition,
// or the settled ids of many. What the cache lacks is added, and what it has is compared. So the
// first scan loads the cache, and each later one is its scrub. One goroutine may ask for pages while another takes them.
//
// The log wins over the store. A page is as of some position between the one at which the scan began and
// the one at which the page is taken. The keys that the log wrote between those two are skipped, and all
// others have not changed. So after the last page each key has come from the store or from the log.
// All pages ask for the same position, so a store that is fed only now and then waits just for the first.
type Scan struct {
	cache   *Cache
	request wire.Preload
	lowest  cluster.Partition // the only one, in a scan of records
	loads   bool              // the cache may lack some of what it reads
	filling filling           // in a scan that loads ids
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
			p.changed = map[fingerprint]struct{}{}
			p.accounts.beginScan()
			p.holds.beginScan()
			s.request.Partitions.Add(number)
			return s
		}
	}
	var unloaded, loaded cluster.PartitionSet
	for number := range available.All() {
		switch p := &c.partitions[number]; {
		case p.idScan != nil || p.idsScanned:
		case p.hasIDs:
			loaded.Add(number)
		default:
			unloaded.Add(number)
		}
	}
	if s.loads = unloaded.Len() > 0; s.loads {
		s.request.Partitions, s.request.WantsCeiling = unloaded, true
		s.beginSeries()
	} else if s.request.Partitions = loaded; loaded.Len() == 0 {
		return nil
	}
	s.request.IDs = true
	for number := range s.request.Partitions.All() {
		c.partitions[number].idScan = s
	}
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
	slots := allocateAlone(bytes) // this is the slow part, and holds no lock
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
	c := s.cache
	defer c.change()()
	var unfinished cluster.PartitionSet
	for number := range s.request.Partitions.All() {
		p := &c.partitions[number]
		if p.recordScan == s {
			p.recordScan, p.changed = nil, nil
		}
		if p.idScan == s {
			if p.idScan = nil; !p.hasIDs {
				unfinished.Add(number)
			}
		}
	}
	c.unloadIDs(unfinished)
	c.free(s.endGeneration().memory)
}

// Request asks for the first page that has not been taken. It must not overlap with Take.
func (s *Scan) Request() wire.Preload { return s.request }

// After asks for the page that follows the answer to a request. That answer need not have been taken yet.
func (s *Scan) After(request wire.Preload, page *wire.Preloaded) wire.Preload {
	request.Cursor, request.WantsCeiling = bytes.Clone(page.Cursor), request.WantsCeiling && page.CeilingOfAll == nil
	if request.IDs || len(page.Cursor) == 0 || page.Cursor[0] != engine.NamespaceAccount {
		return request
	}
	s.cache.mu.RLock()
	defer s.cache.mu.RUnlock()
	if s.cache.partitions[s.lowest].accounts.evicted {
		request.Cursor = []byte{engine.NamespaceAccount + 1} // no more of them fit
	}
	return request
}

// Take must be given the pages in order, and reports whether the page was the last. The cache must have reached
// the page's position, and the caller must have checked that it is one of the log's. After an error the scan cannot go on.
//
// It holds the locks only for short steps, so the log's entries and the other scans go on in between.
func (s *Scan) Take(page *wire.Preloaded) (done bool, err error) {
	if at := s.cache.Applied(); at == 0 {
		return false, errObsolete
	} else if page.At.Index < s.request.At || page.At.Index > at {
		return false, fmt.Errorf("the page is as of index %d, and not between %d and %d", page.At.Index, s.request.At, at)
	}
	switch {
	case !s.request.IDs:
		err = s.takeRecords(page)
	case s.loads:
		err = s.loadIDs(page)
	default:
		err = s.compareIDs(page)
	}
	s.request = s.After(s.request, page)
	return len(page.Cursor) == 0, err
}

// step changes the cache, unless that has forgotten one of the scan's partitions.
func (s *Scan) step(change func() error) error {
	c := s.cache
	defer c.change()()
	for number := range s.request.Partitions.All() {
		if p := &c.partitions[number]; p.recordScan != s && p.idScan != s {
			return errObsolete
		}
	}
	return change()
}

func (s *Scan) takeRecords(page *wire.Preloaded) error {
	c, p := s.cache, &s.cache.partitions[s.lowest]
	var prints [keysPerLock]fingerprint
	for records := range slices.Chunk(page.Records, keysPerLock) {
		err := s.checkRecords(records, prints[:])
		if err == nil {
			err = s.step(func() error { return c.takeSome(p, records, prints[:]) })
		}
		if err != nil {
			return err
		}
	}
	if len(page.Cursor) > 0 {
		return nil
	}
	return s.step(func() error {
		p.recordsScanned = true
		return errors.Join(c.endScan(&p.accounts), c.endScan(&p.holds))
	})
}

// checkRecords gives the fingerprints of records that have come from another process. It needs no lock.
func (s *Scan) checkRecords(records []engine.Effect, prints []fingerprint) error {
	c := s.cache
	for i, r := range records {
		prints[i] = fingerprint{c.secret.Hash(r.Key), uint32(keyset.Hash(r.Key))}
		belongs := cluster.PartitionOfHash(prints[i].hash) == s.lowest && c.partitions[s.lowest].tableOf(r.Key) != nil
		if !belongs || r.Value == nil || !schema.Sound(r.Key, r.Value) || r.Key[0] == engine.NamespaceID && schema.ForgetAt(r.Value) != 0 {
			return fmt.Errorf("the store has sent a malformed record under %.64q", r.Key)
		}
	}
	return nil
}

func (c *Cache) takeSome(p *partition, records []engine.Effect, prints []fingerprint) error {
	c.unlocked(func() {
		var lines prefetcher
		for i, r := range records {
			p.tableOf(r.Key).prefetch(prints[i].hash, &lines)
		}
		lines.flush()
	})
	for i, r := range records {
		if _, changed := p.changed[prints[i]]; changed {
			continue
		}
		if err := c.takeRecord(p, r, prints[i]); err != nil {
			return err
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

// compareIDs fails if the filter lacks an id of the page that it cannot have lost or forgotten.
func (s *Scan) compareIDs(page *wire.Preloaded) error {
	c := s.cache
	for ids := range slices.Chunk(page.IDs, keysPerLock) {
		err := s.step(func() (err error) {
			c.unlocked(func() { err = c.findIDs(ids) })
			return err
		})
		if err != nil {
			return err
		}
	}
	if len(page.Cursor) > 0 {
		return nil
	}
	return s.step(s.endIDs)
}

func (c *Cache) findIDs(ids []wire.SettledID) error {
	var lines prefetcher
	for _, id := range ids {
		c.filter.prefetch(id.Hash, &lines)
	}
	lines.flush()
	for _, id := range ids {
		if id.ForgetAt > c.keepsIDsAfter() && !c.filter.mayHave(id.Hash) {
			return fmt.Errorf("%w: the log's filter lacks a settled id of partition %d", ErrMismatch, cluster.PartitionOfHash(id.Hash))
		}
	}
	return nil
}

// keepsIDsAfter never falls. An id that is forgotten at that time or before has lapsed, or counts as lost.
func (c *Cache) keepsIDsAfter() engine.Uptime { return max(c.horizon, c.filter.lostUntil) }

func (s *Scan) endIDs() error {
	for number := range s.request.Partitions.All() {
		p := &s.cache.partitions[number]
		p.hasIDs, p.idsScanned = true, true
	}
	return nil
}
