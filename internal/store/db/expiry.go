package db

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/logentry"
	"holdout/internal/engine/schema"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/writeback"
	"holdout/internal/wire"
)

// queue is one part of the index of what is due. An expired hold keeps someone
// from their money, while the rest only takes up room; so holds have a queue
// to themselves, where no backlog of the rest can stand in front of them.
type queue uint8

const (
	holdQueue queue = iota
	keyQueue
	restQueue
	queues
)

const (
	MaxExpiredKeys = 1 << 16
	latestDue      = engine.Time(math.MaxInt64 - 1)
	// A slice of the index ends after so many entries, or bytes of their records. That
	// bounds the time for which a search keeps the other one, and the writer, waiting.
	SliceEntries, sliceBytes = 1024, 2 << 20
	// expiredKeyBytes of their keys and holds make a slice of expired keys, if SliceEntries do not.
	expiredKeyBytes = 128 << 10
	// sweepLookahead is how many live entries a sweep passes in search of stale ones.
	sweepLookahead = 48
)

const expiryHeadBytes = 2 + 8

// appendExpiryKey appends an index key. Without a path it is the lowest of its time.
func appendExpiryKey(b []byte, q queue, due engine.Time, path []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, keyspace.ExpiryTag, byte(q)), uint64(max(due, 0)))
	return append(b, path...)
}

func splitExpiryKey(key []byte) (due engine.Time, path []byte) {
	return engine.Time(binary.BigEndian.Uint64(key[2:])), key[expiryHeadBytes:]
}

func queueOf(path []byte, r Record) queue {
	key := keyspace.KeyOfPath(path)
	switch {
	case keyspace.IsClientKey(key):
		return keyQueue
	case logentry.Urgent(engine.Effect{Key: key, Value: r.Value, Due: r.Due}):
		return holdQueue
	}
	return restQueue
}

// expiryIndex guards the index. An entry is stale once its record has another due
// time. It may go as soon as a segment shows that: after a crash the log brings
// the same segment again. After a forced recovery it may not: see reindex.
type expiryIndex struct {
	// mu keeps commits out of a slice of a pass, which could otherwise judge an entry stale
	// and delete it just after it was written anew.
	mu sync.Mutex
	// cleanBefore is a key before which a queue has nothing that can expire, or nil. Starting there spares
	// each pass the Pebble tombstones that earlier passes left, and the entries that a dispute holds up.
	cleanBefore [queues][]byte
	disputed    cluster.PartitionSet // see PassOverDisputed

	unwrittenIndex
}

// expect lowers cleanBefore to the entries of a batch. The caller holds mu until it has committed that.
func (x *expiryIndex) expect(b *batch) {
	for q, key := range b.earliest {
		if key != nil && bytes.Compare(key, x.cleanBefore[q]) < 0 {
			x.cleanBefore[q] = key
		}
	}
}

// unwrittenIndex is the part of the index that belongs to the write-back lists. An entry goes to Pebble with its
// record, or earlier if a search asks for its time. So a record that is soon replaced, as most holds are, never has one there.
type unwrittenIndex struct {
	lock    sync.Mutex
	lists   *writeback.Lists
	added   [queues]writeback.Deadlines
	removed [queues][]writeback.Deadline
}

// indexChange adds a record in the write-back lists to the index, or takes it out.
type indexChange struct {
	writeback.Deadline
	queue   queue
	removes bool
}

// publishUnwritten shows new writes and their entries under one lock, since a write can make an older entry of its key stale.
func (u *unwrittenIndex) publishUnwritten(lists *writeback.Lists, changes []indexChange) {
	u.lock.Lock()
	defer u.lock.Unlock()
	u.lists = lists
	lists.Publish()
	for _, c := range changes {
		if c.removes {
			u.removed[c.queue] = append(u.removed[c.queue], c.Deadline)
		} else {
			u.added[c.queue].Push(c.Deadline)
		}
	}
}

// unwrittenBytes is the memory that the entries will take when they are written back.
func (u *unwrittenIndex) unwrittenBytes() (sum int64) {
	const bytesPerEntry = 64
	u.lock.Lock()
	defer u.lock.Unlock()
	for q := range queues {
		sum += bytesPerEntry * int64(len(u.added[q])+len(u.removed[q]))
	}
	return sum
}

// appendIfLive appends an entry, unless its record has been written again since.
func (u *unwrittenIndex) appendIfLive(entries []expiryEntry, q queue, entry writeback.Deadline) []expiryEntry {
	path, value := u.lists.Current(entry.Ref)
	if value != nil {
		entries = append(entries, expiryEntry{queue: q, due: engine.Time(entry.Due), path: path})
	}
	return entries
}

// unwrittenEntries also returns the bytes that they take in a batch. They stay here until Pebble has them, so that no search misses one.
func (u *unwrittenIndex) unwrittenEntries() (entries []expiryEntry, batchBytes int) {
	u.lock.Lock()
	defer u.lock.Unlock()
	for q := range queues {
		for _, entry := range u.added[q] {
			entries = u.appendIfLive(entries, q, entry)
		}
		for _, entry := range u.removed[q] {
			entries = append(entries, expiryEntry{queue: q, removes: true, due: engine.Time(entry.Due), path: u.lists.Key(entry.Ref)})
		}
	}
	for _, entry := range entries {
		batchBytes += expiryHeadBytes + len(entry.path) + binary.MaxVarintLen32
	}
	return entries, batchBytes
}

// forgetUnwritten waits for a search that has taken entries, because their paths lie in the lists' memory.
func (u *expiryIndex) forgetUnwritten() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.lock.Lock()
	defer u.lock.Unlock()
	u.lists, u.added, u.removed = nil, [queues]writeback.Deadlines{}, [queues][]writeback.Deadline{}
}

// takeDue removes the entries of a queue that are due by some time, and returns those that are not stale.
func (u *unwrittenIndex) takeDue(q queue, until engine.Time) (entries []expiryEntry) {
	u.lock.Lock()
	defer u.lock.Unlock()
	for added := &u.added[q]; len(*added) > 0 && added.Earliest().Due <= int64(until); {
		entries = u.appendIfLive(entries, q, added.Pop())
	}
	return entries
}

// indexDue gives Pebble the unwritten entries of a queue that are due by some time. The caller holds the index's lock.
// A crash may keep such an entry and lose its record. It is then stale, and the log brings both again.
func (d *DB) indexDue(q queue, until engine.Time) error {
	entries := d.expiry.takeDue(q, until)
	if len(entries) == 0 {
		return nil
	}
	b := d.newBatch(0)
	defer b.pebble.Close()
	b.expiries = entries
	b.addExpiries()
	d.expiry.expect(b)
	return b.pebble.Commit(pebble.NoSync)
}

// reindex enters every record that has a due time again. It is for a store that enters an era,
// before anything runs: entries may have gone for a segment that was lost, and that will never come again.
func (d *DB) reindex() error {
	v, err := d.View(Latest)
	if err != nil {
		return err
	}
	defer v.Close()
	for p := range v.Partitions.Held.All() {
		b, all, accounts := d.newBatch(0), keyspace.PartitionSpan(p), keyspace.AccountSpan(p) // which are never due
		for _, s := range []span{{Low: all.Low, High: accounts.Low}, {Low: accounts.High, High: all.High}} {
			err := v.Walk(s, func(path []byte, found Record) bool {
				if found.Due != 0 {
					b.expiries = append(b.expiries, expiryEntry{queue: queueOf(path, found), due: found.Due, path: bytes.Clone(path)})
				}
				return true
			})
			if err != nil {
				return errors.Join(err, b.pebble.Close())
			}
		}
		if err := d.commit(b, false); err != nil {
			return err
		}
	}
	return nil
}

// expiryScan is one search for keys that are due. It deletes the stale entries that it meets.
type expiryScan struct {
	wire.Nominate
	replica *DB
	emit    func(keys [][]byte)
	seen    map[string]bool // all that it has found
	keys    [][]byte        // those not yet emitted
	bytes   int             // theirs
	deleted int
	failed  bool // an error has cut it short

	disputed cluster.PartitionSet // at any time during the search, which then leaves out some records and so proves nothing

	holdLag  engine.Time // how far Until is ahead of the clock of the holds
	onlyIDs  bool        // it passes over all other records
	earliest engine.Time // the due time of what it has found, if any
}

func queuesOf(holds bool) []queue {
	if holds {
		return []queue{holdQueue}
	}
	return []queue{keyQueue, restQueue}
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
		if q == keyQueue {
			upTo /= 2 // the last queue gets its share
		}
		p.searchWholeIndex(q, upTo)
		p.searchSegments(before, q, upTo)
	}
	p.flush()
	if !ask.Holds || p.failed || p.disputed.Len() > 0 || len(p.seen) >= p.Limit || before.At.Index < ask.At {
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
	p := &expiryScan{Nominate: ask, replica: d, emit: func([][]byte) {}, seen: map[string]bool{}, onlyIDs: true}
	p.searchWholeIndex(restQueue, 1) // the index is in the order of due times, and the segments are not
	p.searchSegments(before, restQueue, math.MaxInt)
	switch {
	case p.failed || p.disputed.Len() > 0:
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
		more = p.searchIndex(q, nil, sweepLookahead) != nil && p.deleted > 0 || more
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
	d.expiry.mu.Lock()
	defer d.expiry.mu.Unlock()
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
	it, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: s.Low, UpperBound: s.High})
	if err != nil {
		return nil, nil, err
	}
	defer it.Close()
	stale := d.pebble.NewBatch()
	defer stale.Close()

	var ahead []Record
	if q == holdQueue && upTo-len(p.seen) >= SliceEntries {
		if p.disputed.Len() == 0 { // or else it takes a hold's record to tell whether it can expire
			ahead, err = v.presumeLive(it)
		}
		if err != nil {
			return nil, nil, err
		} else if ahead == nil {
			ahead = d.readAhead(it)
		}
	}
	entries, size, ok := 0, 0, it.First()
	for ; ok && len(p.seen) < upTo && entries < SliceEntries && size < sliceBytes; ok = it.Next() {
		due, path := splitExpiryKey(it.Key())
		var current Record
		if entries < len(ahead) {
			current = ahead[entries]
		} else if current, err = v.getForExpiry(path, cluster.KeyHash(d.Secret, keyspace.KeyOfPath(path))); err != nil {
			return nil, nil, err
		}
		entries, size = entries+1, size+len(current.Value)
		if !isDueAt(current, due) {
			_ = stale.Delete(it.Key(), nil)
			p.deleted++
			continue
		}
		if p.isHeldUp(path, current) {
			continue
		}
		if p.add(path, current); firstLeft == nil {
			firstLeft = bytes.Clone(it.Key())
		}
	}
	end := s.High
	if ok {
		if end = bytes.Clone(it.Key()); len(p.seen) < upTo {
			next = end
		}
	}
	if firstLeft == nil {
		firstLeft = end
	}
	if err := it.Error(); err != nil {
		return nil, nil, err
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

// presumeLive returns nil unless the iterator has a full slice of holds, and a sample of those has no stale entry.
// It then returns the record of each. For one that is only on the disk, that has nothing but its entry's due time.
//
// A hold that ends takes its entry along, so nearly all entries are live, and reading each record would cost
// a random read of the disk. Such a slice is therefore named without that. A stale entry that is named does no harm,
// since the leader checks each hold. It is then the first of the next search, which is always in the sample.
func (v *View) presumeLive(it *pebble.Iterator) ([]Record, error) {
	const sampleEvery = 64
	var entries []expiryEntry
	for ok := it.First(); ok && len(entries) < SliceEntries; ok = it.Next() {
		due, path := splitExpiryKey(it.Key())
		entries = append(entries, expiryEntry{due: due, path: bytes.Clone(path)})
	}
	if len(entries) < SliceEntries {
		return nil, it.Error()
	}
	records, onDisk, chosen := make([]Record, len(entries)), 0, rand.N(sampleEvery)
	for i, hash := range hashAhead(v.DB.Secret, len(entries), func(i int) []byte { return keyspace.KeyOfPath(entries[i].path) }, v.prefetch) {
		due, path, found := entries[i].due, entries[i].path, false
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
	return records, it.Error()
}

// readAhead reads the records of the iterator's first slice on several cores, since one finds
// only about 60,000 a second. It gives nil if that is not worth it, or fails.
func (d *DB) readAhead(it *pebble.Iterator) []Record {
	const perReader = SliceEntries / 8
	var paths [][]byte
	for ok := it.First(); ok && len(paths) < SliceEntries; ok = it.Next() {
		_, path := splitExpiryKey(it.Key())
		paths = append(paths, bytes.Clone(path))
	}
	if len(paths) <= perReader {
		return nil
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
		if len(p.seen) >= upTo {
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
	if !p.Partitions.Has(keyspace.PartitionOfPath(path)) || p.seen[string(key)] || p.onlyIDs && !keyspace.IsID(key) || keyspace.IsID(key) && r.Due > p.Until-p.holdLag {
		return
	}
	if len(p.seen) == 0 || r.Due < p.earliest {
		p.earliest = r.Due
	}
	p.seen[string(key)] = true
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
