package db

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/logentry"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/writeback"
)

// queue is one part of the index of what is due. An expired hold keeps someone
// from their money, while the rest only takes up room; so holds have a queue
// to themselves, where no backlog of the rest can stand in front of them.
type queue uint8

const (
	holdQueue queue = iota
	keyQueue
	restQueue
	// largeHoldQueue has the holds that are not logentry.Urgent. In Pebble they lie among the
	// entries of restQueue, where older releases look for them, and each queue passes over the other's.
	largeHoldQueue
	queues
)

// tag is the byte that a queue's keys have in Pebble.
func (q queue) tag() byte { return byte(min(q, restQueue)) }

// has takes the key of an entry with the queue's tag.
func (q queue) has(entry []byte) bool {
	_, path := splitExpiryKey(entry)
	return q < restQueue || keyspace.IsID(keyspace.KeyOfPath(path)) == (q == largeHoldQueue)
}

const expiryHeadBytes = 2 + 8

// appendExpiryKey appends an index key. Without a path it is the lowest of its time.
func appendExpiryKey(b []byte, q queue, due engine.Time, path []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, keyspace.ExpiryTag, q.tag()), uint64(max(due, 0)))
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
	case !keyspace.IsID(key):
		return restQueue
	case logentry.Urgent(engine.Effect{Key: key, Value: r.Value, Due: r.Due}):
		return holdQueue
	}
	return largeHoldQueue
}

// expiryIndex guards the index. An entry is stale once its record has another due
// time. It may go as soon as a segment shows that: after a crash the log brings
// the same segment again. After a forced recovery it may not: see reindex.
type expiryIndex struct {
	// mu keeps commits out of a slice of a pass, which could otherwise judge an entry stale
	// and delete it just after it was written anew. Slices of different queues share it.
	mu sync.RWMutex
	// searching is taken by a slice before mu.
	searching [queues]sync.Mutex
	// cleanBefore is a key before which a queue has nothing that can expire, or nil. Starting there spares
	// each pass the Pebble tombstones that earlier passes left, and the entries that a dispute holds up.
	cleanBefore [queues][]byte
	disputed    cluster.PartitionSet // see PassOverDisputed

	unwrittenIndex
}

// expect lowers cleanBefore to the entries of a batch. The caller keeps slices out of their queues until it has committed that.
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
	lock       sync.Mutex
	lists      *writeback.Lists
	added      [queues]writeback.Deadlines
	removed    [queues][]writeback.Deadline
	batchBytes int // that all of those can take in a batch
}

// indexChange adds a record in the write-back lists to the index, or takes an earlier entry of its key out.
type indexChange struct {
	writeback.Deadline
	queue     queue
	removes   bool
	pathBytes int
}

// publishUnwritten shows new writes and their entries under one lock, since a write can make an older entry of its key stale.
func (u *unwrittenIndex) publishUnwritten(lists *writeback.Lists, changes []indexChange) {
	const framingBytes = 4 // the kind, and the lengths of the key and of the value
	u.lock.Lock()
	defer u.lock.Unlock()
	u.lists = lists
	lists.Publish()
	for _, c := range changes {
		if u.batchBytes += framingBytes + expiryHeadBytes + c.pathBytes; c.removes {
			u.removed[c.queue] = append(u.removed[c.queue], c.Deadline)
		} else {
			u.added[c.queue].Push(c.Deadline)
		}
	}
}

// count needs the lock.
func (u *unwrittenIndex) count() (n int) {
	for q := range queues {
		n += len(u.added[q]) + len(u.removed[q])
	}
	return n
}

// unwrittenBytes is the memory that the entries take while they are written back, and their room in the batch.
func (u *unwrittenIndex) unwrittenBytes() (own int64, inBatch int) {
	const bytesPerEntry = unsafe.Sizeof(writeback.Deadline{}) + unsafe.Sizeof(expiryEntry{})
	u.lock.Lock()
	defer u.lock.Unlock()
	return int64(bytesPerEntry) * int64(u.count()), u.batchBytes
}

// unwrittenEntries gives the changes of the index that belong in the batch of some lists, sorted. They stay here until Pebble has them, so that no search misses one.
// It adds the entry of each newest record, even one that a search has taken. So a deadline that has moved back is not removed.
func (u *unwrittenIndex) unwrittenEntries(lists *writeback.Lists) []expiryEntry {
	var indexed [writeBackShards]bool
	u.lock.Lock()
	entries := make([]expiryEntry, 0, u.count())
	for q := range queues {
		for _, entry := range u.added[q] {
			indexed[entry.Ref.Shard()] = true
		}
		for _, entry := range u.removed[q] {
			indexed[entry.Ref.Shard()] = true
			entries = append(entries, newExpiryEntry(q, engine.Time(entry.Due), lists.Key(entry.Ref), true))
		}
	}
	u.lock.Unlock()
	for path, value := range lists.Sorted(func(shard uint32) bool { return indexed[shard] }) {
		if r := recordInLists(value); r.Due != 0 {
			entries = append(entries, newExpiryEntry(queueOf(path, r), r.Due, path, false))
		}
	}
	slices.SortFunc(entries, compareExpiryEntries)
	return entries
}

// forgetUnwritten waits for a search that has taken entries, because their paths lie in the lists' memory.
func (u *expiryIndex) forgetUnwritten() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.lock.Lock()
	defer u.lock.Unlock()
	u.lists, u.added, u.removed, u.batchBytes = nil, [queues]writeback.Deadlines{}, [queues][]writeback.Deadline{}, 0
}

// takeDue removes the entries of a queue that are due by some time, and returns those that are not stale.
func (u *unwrittenIndex) takeDue(q queue, until engine.Time) (entries []expiryEntry) {
	u.lock.Lock()
	defer u.lock.Unlock()
	for added := &u.added[q]; len(*added) > 0 && added.Earliest().Due <= int64(until); {
		entry := added.Pop()
		if path, value := u.lists.Newest(entry.Ref); recordInLists(value).Due == engine.Time(entry.Due) {
			entries = append(entries, newExpiryEntry(q, engine.Time(entry.Due), path, false))
		}
	}
	return entries
}

// indexDue gives Pebble the unwritten entries of a queue that are due by some time. The caller holds the locks of a slice.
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
					b.expiries = append(b.expiries, newExpiryEntry(queueOf(path, found), found.Due, bytes.Clone(path), false))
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
