package db

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/lsm"
	"holdout/internal/wire"
)

const (
	MaxExpiredKeys = 1 << 16
	// maxExpiredBytes of keys end the search of a queue too. It keeps them all, and so may the network and the leader.
	maxExpiredBytes = 4 << 20
	latestDue       = engine.Time(math.MaxInt64 - 1)
	// A slice of the index ends after so many entries, or bytes of their records. That
	// bounds the time for which a search keeps the other one, and the writer, waiting.
	SliceEntries, sliceBytes = 1024, 2 << 20
	// expiredKeyBytes of their keys and holds make a slice of expired keys, if SliceEntries do not.
	expiredKeyBytes = 128 << 10
	// sweepLookahead is how many live entries a sweep passes in search of stale ones.
	sweepLookahead = 48
)

// expiryScan is one search for keys that are due. It deletes the stale entries that it meets.
type expiryScan struct {
	wire.Nominate
	replica   *DB
	emit      func(keys [][]byte)
	seen      map[string]bool // all that it has found
	seenBytes int             // of those from the present queue
	keys      [][]byte        // those not yet emitted
	bytes     int             // theirs
	deleted   int
	failed    bool // an error has cut it short

	disputed cluster.PartitionSet // at any time during the search, which then leaves out some records and so proves nothing

	holdLag  engine.Time // how far Until is ahead of the clock of the holds
	earliest engine.Time // the due time of what it has found, if any
}

// hasFound reports whether the search has so many keys, or as many bytes as one queue may give.
func (p *expiryScan) hasFound(keys int) bool {
	return len(p.seen) >= keys || p.seenBytes >= maxExpiredBytes
}

func queuesOf(holds bool) []queue {
	if holds {
		return []queue{holdQueue}
	}
	return []queue{keyQueue, restQueue, largeHoldQueue}
}

// FindExpired gives emit the keys that are due, a slice at a time. It acts on any error.
// If it was asked for holds, it returns the time through which it has left out none, or zero if it cannot tell.
func (d *DB) FindExpired(ask wire.Nominate, emit func(keys [][]byte)) (through engine.Time) {
	ask.Until, ask.Limit = min(max(ask.Until, 0), latestDue), min(ask.Limit, MaxExpiredKeys)
	before, err := d.View(Latest) // a segment that is written during the search may reach the index behind it
	if err != nil {
		return 0
	}
	defer before.Close()
	p := &expiryScan{Nominate: ask, replica: d, emit: emit, seen: map[string]bool{}}
	if !ask.Holds {
		p.holdLag = engine.Time(before.At.HoldLag)
	}
	for _, q := range queuesOf(ask.Holds) {
		upTo := p.Limit
		switch q { // the later queues get their shares
		case keyQueue:
			upTo /= 2
		case restQueue:
			upTo -= upTo / 4
		}
		p.seenBytes = 0
		p.searchWholeIndex(q, upTo)
		p.searchSegments(before, q, upTo)
	}
	p.flush()
	if !ask.Holds || p.failed || p.disputed.Len() > 0 || p.hasFound(p.Limit) || before.At.Index < ask.At {
		return 0
	}
	through = d.noLargeHoldThrough(ask, before)
	now, applied := d.Partitions(), d.Applied().Index
	for partition := range ask.Partitions.All() {
		if !before.Has(partition) || !now.has(partition, applied) {
			return 0
		}
	}
	return through
}

// noLargeHoldThrough looks for the holds that are not logentry.Urgent, and so are found with the rest.
// It gives the latest time, up to ask.Until, by which none of them is due.
func (d *DB) noLargeHoldThrough(ask wire.Nominate, before *View) engine.Time {
	p := &expiryScan{Nominate: ask, replica: d, emit: func([][]byte) {}, seen: map[string]bool{}}
	p.searchWholeIndex(largeHoldQueue, 1) // the index is in the order of due times, and the segments are not
	p.searchSegments(before, largeHoldQueue, math.MaxInt)
	switch {
	case p.failed || p.disputed.Len() > 0 || p.hasFound(math.MaxInt):
		return 0
	case len(p.seen) > 0:
		return p.earliest - 1
	}
	return ask.Until
}

// SweepExpiryIndex deletes a slice of the stale entries that have come due, and reports whether more may
// be left. Only the leader's site is asked for expired keys, so every store sweeps by itself.
//
// It leaves out the segments, which have nothing to delete. While a store catches up they span
// many seconds of the log's time, and most holds in them have come due.
func (d *DB) SweepExpiryIndex(holds bool) (more bool) {
	for _, q := range queuesOf(holds) {
		ask := wire.Nominate{Partitions: cluster.AllPartitions(), Until: min(max(d.Applied().Time, 0), latestDue)}
		p := &expiryScan{Nominate: ask, replica: d, emit: func([][]byte) {}, seen: map[string]bool{}}
		next := p.searchIndex(q, nil, sweepLookahead)
		for next != nil && p.deleted == 0 { // a slice may have nothing but tombstones
			next = p.searchIndex(q, next, sweepLookahead)
		}
		more = more || next != nil
	}
	return more
}

// searchWholeIndex goes through a queue until the pass has found upTo keys in all.
func (p *expiryScan) searchWholeIndex(q queue, upTo int) {
	for from := p.searchIndex(q, nil, upTo); from != nil; {
		from = p.searchIndex(q, from, upTo)
	}
}

// searchIndex goes through one slice of a queue, and returns where the next begins, or nil.
func (p *expiryScan) searchIndex(q queue, from []byte, upTo int) (next []byte) {
	d := p.replica
	d.expiry.searching[q].Lock()
	defer d.expiry.searching[q].Unlock()
	d.expiry.mu.RLock()
	defer d.expiry.mu.RUnlock()
	defer d.tableUsers.enter().Add(-1)
	if p.disputed = p.disputed.Union(d.expiry.disputed); p.disputed != d.expiry.disputed {
		return nil // a dispute has ended, and the next search starts from the beginning
	}
	var v *View // it is taken after the entries, or it might lack their records and take them for stale
	err := ErrClosing
	if d.WhileOpen(func() { err = d.Check(d.indexDue(q, p.Until)) }); err == nil {
		v, err = d.View(Latest)
	}
	if err != nil {
		p.failed = true
		return nil
	}
	defer v.Close()
	cleanBefore := &d.expiry.cleanBefore[q]
	if *cleanBefore == nil {
		*cleanBefore = appendExpiryKey(nil, q, 0, nil)
	}
	if from == nil {
		from = *cleanBefore
	}
	rest := span{Low: from, High: appendExpiryKey(nil, q, p.Until+1, nil)}
	if bytes.Compare(rest.Low, rest.High) >= 0 {
		return nil
	}
	firstLeft, next, err := p.searchSlice(v, q, rest, upTo)
	if d.Check(err) != nil {
		p.failed = true
		return nil
	}
	if bytes.Equal(from, *cleanBefore) {
		*cleanBefore = firstLeft
	}
	return next
}

// searchSlice also gives a key before which it has left nothing in the span.
func (p *expiryScan) searchSlice(v *View, q queue, s span, upTo int) (firstLeft, next []byte, err error) {
	d := p.replica
	step, err := lsm.ScanStep(d.pebble.NewIter, s.Low, s.High, SliceEntries, q.has)
	if err != nil {
		return nil, nil, err
	}
	stale := d.pebble.NewBatch()
	defer stale.Close()

	var ahead []Record
	if q == holdQueue && upTo-len(p.seen) >= SliceEntries {
		if p.disputed.Len() == 0 { // or else it takes a hold's record to tell whether it can expire
			ahead, err = v.presumeLive(step.Keys)
		}
		if err != nil {
			return nil, nil, err
		} else if ahead == nil {
			ahead = d.readAhead(step.Keys)
		}
	}
	next, size := step.Next, 0
	for i, entry := range step.Keys {
		if p.hasFound(upTo) || size >= sliceBytes {
			next = entry
			break
		}
		due, path := splitExpiryKey(entry)
		var current Record
		if ahead != nil {
			current = ahead[i]
		} else if current, err = v.getForExpiry(path, cluster.KeyHash(d.Secret, keyspace.KeyOfPath(path))); err != nil {
			return nil, nil, err
		}
		if size += len(current.Value); !isDueAt(current, due) {
			_ = stale.Delete(entry, nil)
			p.deleted++
			continue
		}
		if p.isHeldUp(path, current) {
			continue
		}
		if p.add(path, current); firstLeft == nil {
			firstLeft = entry
		}
	}
	if firstLeft == nil {
		firstLeft = lowerOf(next, s.High)
	}
	if p.hasFound(upTo) {
		next = nil
	}
	return firstLeft, next, stale.Commit(pebble.NoSync)
}

// isDueAt reports whether an entry of the index with this time belongs to the record.
func isDueAt(r Record, due engine.Time) bool { return r.Due != 0 && max(r.Due, 0) == due }

// getForExpiry is get, but leaves out a large value whose head is in the table. Every store checks each key that
// comes due, and would otherwise read gigabytes from its disk when many large ones expire together.
func (v *View) getForExpiry(path []byte, hash uint64) (Record, error) {
	if key := keyspace.KeyOfPath(path); keyspace.IsClientKey(key) && v.Has(keyspace.PartitionOfPath(path)) {
		if head, ok := v.cached(new([]byte), key, hash); ok && schema.Omitted(key, head) > 0 {
			return Record{Value: head, Due: schema.DueOf(key, head)}, nil
		}
	}
	return v.get(path, hash)
}

// inMemory looks in the segments and in the write-back lists.
func (v *View) inMemory(path []byte, hash uint64) (Record, bool) {
	if r, ok := v.buffered.Find(path, hash); ok {
		return r, true
	}
	return v.unwrittenRecord(path)
}

// presumeLive returns nil unless it is given a full slice of the entries of holds, and a sample of those has no stale entry.
// It then returns the record of each. For one that is only on the disk, that has nothing but its entry's due time.
//
// A hold that ends takes its entry along, so nearly all entries are live, and reading each record would cost
// a random read of the disk. Such a slice is therefore named without that. A stale entry that is named does no harm,
// since the leader checks each hold. It is then the first of the next search, which is always in the sample.
func (v *View) presumeLive(entries [][]byte) ([]Record, error) {
	const sampleEvery = 64
	if len(entries) < SliceEntries {
		return nil, nil
	}
	records, onDisk, chosen := make([]Record, len(entries)), 0, rand.N(sampleEvery)
	for i, hash := range hashAhead(v.DB.Secret, len(entries), func(i int) []byte { return keyspace.KeyOfPath(entries[i][expiryHeadBytes:]) }, v.prefetch) {
		due, path := splitExpiryKey(entries[i])
		var found bool
		if records[i], found = v.inMemory(path, hash); found {
			continue
		}
		records[i] = Record{Due: due}
		if onDisk++; onDisk > 1 && onDisk%sampleEvery != chosen {
			continue
		}
		if r, err := v.stored(path); err != nil || !isDueAt(r, due) {
			return nil, err
		}
	}
	return records, nil
}

// readAhead reads the records of a slice on several cores, since one finds
// only about 60,000 a second. It gives nil if that is not worth it, or fails.
func (d *DB) readAhead(entries [][]byte) []Record {
	const perReader = SliceEntries / 8
	if len(entries) <= perReader {
		return nil
	}
	paths := make([][]byte, len(entries))
	for i, entry := range entries {
		_, paths[i] = splitExpiryKey(entry)
	}
	records := make([]Record, len(paths))
	order := make([]int, len(paths)) // each reader gets neighbours on the disk, in rising order
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return bytes.Compare(paths[a], paths[b]) })
	var readers errgroup.Group
	for part := range slices.Chunk(order, perReader) {
		readers.Go(func() error {
			v, err := d.View(Latest)
			if err != nil {
				return err
			}
			defer v.Close()
			for _, i := range part {
				if records[i], err = v.get(paths[i], cluster.KeyHash(d.Secret, keyspace.KeyOfPath(paths[i]))); err != nil {
					return err
				}
				records[i].Value = bytes.Clone(records[i].Value)
			}
			return nil
		})
	}
	if readers.Wait() != nil {
		return nil
	}
	return records
}

// searchSegments finds what came due before it even reached the index.
func (p *expiryScan) searchSegments(view *View, q queue, upTo int) {
	for c := range view.buffered.DueBy(p.Until) {
		if p.hasFound(upTo) {
			return
		}
		if queueOf(c.Path, c.Record) != q {
			continue
		}
		if current, _ := view.buffered.Find(c.Path, cluster.KeyHash(p.replica.Secret, keyspace.KeyOfPath(c.Path))); current.Due == c.Due && !p.isHeldUp(c.Path, current) {
			p.add(c.Path, current)
		}
	}
}

func (p *expiryScan) add(path []byte, r Record) {
	key := keyspace.KeyOfPath(path)
	if !p.Partitions.Has(keyspace.PartitionOfPath(path)) || p.seen[string(key)] || keyspace.IsID(key) && r.Due > p.Until-p.holdLag {
		return
	}
	if len(p.seen) == 0 || r.Due < p.earliest {
		p.earliest = r.Due
	}
	p.seen[string(key)], p.seenBytes = true, p.seenBytes+len(key)
	p.keys, p.bytes = append(p.keys, bytes.Clone(key)), p.bytes+len(key)
	if keyspace.IsID(key) {
		p.bytes += len(r.Value) // it names the account that the sweep will write
	}
	if len(p.keys) >= SliceEntries || p.bytes >= expiredKeyBytes {
		p.flush()
	}
}

func (p *expiryScan) flush() {
	if len(p.keys) > 0 {
		p.emit(p.keys)
	}
	p.keys, p.bytes = nil, 0
}
