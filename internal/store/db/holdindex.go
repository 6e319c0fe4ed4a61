package db

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/RaduBerinde/btreemap"
	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/keyhash"
	"holdout/internal/logpos"
	"holdout/internal/store/keyspace"
	"holdout/internal/wire"
)

// The index of open holds by payer answers HOLDS. Like the index of what is due, it is the store's own: it follows from the
// records, and no log, copy or backup has it. A hold lies in the partition of its id, so every store has some of a payer's.
//
// Invariant: each open hold of a view has an entry, in the view's Pebble or among those that were recent just before the view
// was opened. Pebble gets an entry in the same batch as its record. Other entries may be stale, so a reader checks each record.
//
// Most holds end before the next write-back, and so cost Pebble nothing. journal/index-of-holds.md has the measurements.

// holdEntryOf reports false unless the record is that of a hold, open or ended.
func holdEntryOf(secret keyhash.Secret, key, record []byte) (holdEntry, bool) {
	payer, number := schema.PayerOfHold(key, record)
	if payer == nil {
		return holdEntry{}, false
	}
	return holdEntry{secret.Hash(payer), string(key), number}, true
}

func (e holdEntry) appendKey(b []byte) []byte { return keyspace.AppendHoldKey(b, e.payer, e.id) }

type holdIndex struct {
	// complete is false from the opening of an older release's database until indexOlderHolds has ended. Each seal saves it.
	complete atomic.Bool

	recent recentHolds
	ended  []holdEntry // that Pebble may have; under the committing lock
}

// indexOpenHolds must come before an entry of the log can be read. The hashes are those of its keys.
func (d *DB) indexOpenHolds(e *wire.Applied, hashes []uint64, fed cluster.PartitionSet) {
	for i := range e.Effects {
		if effect := &e.Effects[i]; schema.IsOpenHold(effect.Key, effect.Value) && fed.Has(cluster.PartitionOfHash(hashes[i])) {
			if entry, ok := holdEntryOf(d.Secret, effect.Key, effect.Value); ok {
				d.holdIndex.recent.add(entry, e.Position.Index)
			}
		}
	}
}

// unindexEndedHold takes the record of a hold that has ended, once no new view can be of an earlier index.
func (d *DB) unindexEndedHold(key, record []byte, mayBeInPebble bool) {
	entry, ok := holdEntryOf(d.Secret, key, record)
	if !ok {
		return
	}
	x := &d.holdIndex
	if mayBeInPebble {
		x.ended = append(x.ended, entry)
	}
	x.recent.remove(entry)
}

// holdWrites is the part of a write-back that changes the index. Both lists are sorted.
type holdWrites struct{ open, ended []holdEntry }

// writesThrough is for the write-back of all entries of the log up to an index. It also gives the bytes that they take in a batch.
func (x *holdIndex) writesThrough(index logpos.Index) (w holdWrites, batchBytes int) {
	const overhead = keyspace.HoldHeadBytes + 4
	w = holdWrites{x.recent.through(index), x.ended}
	for _, entries := range [...][]holdEntry{w.open, w.ended} {
		for _, entry := range entries {
			batchBytes += overhead + len(entry.id)
		}
	}
	slices.SortFunc(w.ended, compareHoldEntries)
	return w, batchBytes
}

// addTo adds the keys in rising order. If an id was used again, the open hold's entry follows the deletion, and so stays.
func (w holdWrites) addTo(b *batch) {
	for len(w.open)+len(w.ended) > 0 {
		if len(w.ended) == 0 || len(w.open) > 0 && compareHoldEntries(w.open[0], holdEntry{w.ended[0].payer, w.ended[0].id, 0}) < 0 {
			b.scratch, w.open = w.open[0].appendKey(b.scratch[:0]), w.open[1:]
			b.set(b.scratch, nil)
		} else {
			b.scratch, w.ended = w.ended[0].appendKey(b.scratch[:0]), w.ended[1:]
			_ = b.pebble.Delete(b.scratch, nil)
		}
	}
}

// forget is for writes that Pebble now has.
func (x *holdIndex) forget(w holdWrites) {
	for _, entry := range w.open {
		x.recent.remove(entry)
	}
	x.ended = nil
}

// indexHoldsOf adds to a batch the entries for the ids that a copy or a restore puts into it, or deletes. The caller holds the committing lock.
func (d *DB) indexHoldsOf(b *batch) error {
	inBatch := map[string]holdEntry{}
	for _, change := range b.holds {
		key := keyspace.KeyOfPath(change.Path)
		if entry, ok := holdEntryOf(d.Secret, key, change.Value); ok {
			inBatch[entry.id] = entry
			b.set(entry.appendKey(b.scratch[:0]), nil)
			continue
		}
		entry, found := inBatch[string(key)]
		if !found {
			value, closer, err := d.pebble.Get(change.Path)
			if errors.Is(err, pebble.ErrNotFound) {
				continue
			} else if err != nil {
				return err
			}
			old, _ := keyspace.DecodeRecord(value)
			entry, found = holdEntryOf(d.Secret, key, old.Value)
			_ = closer.Close() // it only lets go of the value
		}
		if found {
			_ = b.pebble.Delete(entry.appendKey(b.scratch[:0]), nil)
		}
	}
	return nil
}

// indexOlderHolds makes the index of a database that an older release wrote. It goes on from the start if it is interrupted.
func (d *DB) indexOlderHolds() error {
	pacer := NewPacer(d.Clock, cleanupRestPerWork)
	for p := range cluster.AllPartitions().All() {
		for rest := keyspace.IDSpan(p); rest.Low != nil; pacer.pause() {
			if d.closing.Err() != nil || d.diskFull.Load() {
				return nil
			}
			var err error
			if rest.Low, err = d.indexSomeOlderHolds(rest); err != nil {
				return err
			}
		}
	}
	d.holdIndex.complete.Store(true)
	d.unsealed.Store(true)
	return nil
}

// indexSomeOlderHolds returns the path at which to go on, or nil at the end of the span. No write-back can end a hold while it runs.
func (d *DB) indexSomeOlderHolds(s span) (next []byte, err error) {
	const holdsPerLock = 1024
	d.committing.Lock()
	defer d.committing.Unlock()
	it, err := d.pebble.NewIter(nil)
	if err != nil {
		return nil, err
	}
	b := d.newBatch(0)
	err = walkPebble(it, s, func(path []byte, r Record) bool {
		if b.pebble.Count() == holdsPerLock {
			next = bytes.Clone(path)
		} else if entry, ok := holdEntryOf(d.Secret, keyspace.KeyOfPath(path), r.Value); ok {
			b.set(entry.appendKey(b.scratch[:0]), nil)
		}
		return next == nil
	})
	if err = errors.Join(err, it.Close()); err != nil || b.pebble.Empty() {
		return nil, errors.Join(err, b.pebble.Close())
	}
	return next, d.writeBatch(b)
}

var errHoldsNotIndexed = errors.New("the store is still making its index of open holds")

// holdsToRead must be called before the view of a wire.StepHolds is opened. It gives nil for any other fetch.
func (d *DB) holdsToRead(f *wire.Fetch) (*holdTree, error) {
	switch {
	case f.Postings == nil || f.Postings.Kind != wire.StepHolds:
		return nil, nil
	case !d.holdIndex.complete.Load():
		return nil, errHoldsNotIndexed
	case !f.Exact || d.Applied().Index < f.At:
		return nil, BehindError(d.Applied().Index, f.At)
	}
	return d.holdIndex.recent.of(d.Secret.Hash(f.Postings.Account)), nil
}

// readHolds answers a wire.StepHolds.
func (v *View) readHolds(step *wire.PostingStep, recent *holdTree, answer *wire.Fetched, onward func() error) error {
	if err := v.checkStep(step); err != nil {
		return err
	}
	answer.Postings = new(wire.PostingPage)
	limit, size := min(step.Limit, wire.MaxPagePostings), 0
	for after := string(step.After); len(answer.Keys) < limit; {
		ids, err := v.nextHoldEntries(recent, v.DB.Secret.Hash(step.Account), after)
		if err = cmp.Or(v.DB.Check(err), onward()); err != nil || len(ids) == 0 {
			return err
		}
		for i := 0; i < len(ids) && len(answer.Keys) < limit; i++ {
			key := []byte(ids[i])
			hash := cluster.KeyHash(v.DB.Secret, key)
			if !step.Partitions.Has(cluster.PartitionOfHash(hash)) {
				continue
			}
			r, err := v.get(keyspace.AppendPath(nil, key, hash), hash)
			if err != nil {
				return err
			}
			if payer, _ := schema.PayerOfHold(key, r.Value); !schema.IsOpenHold(key, r.Value) || !bytes.Equal(payer, step.Account) {
				continue
			}
			if answer.Postings.More = size >= wire.MaxPageBytes; answer.Postings.More {
				return nil
			}
			answer.Keys, answer.Values, size = append(answer.Keys, key), append(answer.Values, bytes.Clone(r.Value)), size+len(key)+len(r.Value)
		}
		after = ids[len(ids)-1]
	}
	return nil
}

// nextHoldEntries gives the first few ids, after one, that have an entry under a payer.
func (v *View) nextHoldEntries(recent *holdTree, payer uint64, after string) (ids []string, err error) {
	const few = 64
	least := after + "\x00"
	for entry := range recent.Ascend(btreemap.GE(holdEntry{payer: payer, id: least}), btreemap.Max[holdEntry]()) {
		if len(ids) == few {
			break
		}
		if len(ids) == 0 || ids[len(ids)-1] != entry.id {
			ids = append(ids, entry.id)
		}
	}
	it, most := v.disk.pebble, len(ids)+few
	it.SetBounds(keyspace.AppendHoldKey(nil, payer, least), keyspace.AppendHoldKey(nil, payer, string(engine.NamespaceID+1)))
	defer it.SetBounds(nil, nil)
	for ok := it.First(); ok && len(ids) < most; ok = it.Next() {
		ids = append(ids, string(it.Key()[keyspace.HoldHeadBytes:]))
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	return ids[:min(len(ids), few)], it.Error()
}
