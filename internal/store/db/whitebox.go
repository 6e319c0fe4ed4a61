package db

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/logpos"
	"holdout/internal/store/dataset"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/lsm"
	"holdout/internal/wire"
)

// Whitebox lets the tests of a whole store look into its database, and put it into states that no log would.
// Nothing else may use it.
type Whitebox struct{ db *DB }

// Whitebox is for tests only.
func (d *DB) Whitebox() Whitebox { return Whitebox{d} }

// Pebble returns the database under the database.
func (w Whitebox) Pebble() *pebble.DB { return w.db.pebble }

// Plant commits records that are in no entry of the log, and seals the archives.
func (w Whitebox) Plant(effects ...engine.Effect) error {
	b := w.db.newBatch(0)
	for _, e := range effects {
		if !b.archived.take(e.Key, e.Value) {
			b.put(keyspace.AppendPath(nil, e.Key, cluster.KeyHash(w.db.Secret, e.Key)), Record{Value: e.Value, Due: e.Due})
		}
	}
	return w.db.commit(b, true)
}

// PlantInArchive commits records to the archive of settled ids, whatever they are.
func (w Whitebox) PlantInArchive(records ...dataset.Record) error {
	b := w.db.newBatch(0)
	b.archived[SettledIDs] = records
	return w.db.commit(b, true)
}

// PlantInCache puts a record into the table alone.
func (w Whitebox) PlantInCache(key, value []byte, at logpos.Index) {
	w.db.table.Put(key, cluster.KeyHash(w.db.Secret, key), value, at)
}

// Seal commits the state of the partitions and the manifests.
func (w Whitebox) Seal() error { return w.db.seal() }

// BarCompactions makes every compaction fail.
func (w Whitebox) BarCompactions() { w.db.pebbleFS.Barred.Store(true) }

// StopWriter ends the work in the background, so that the test can take the writer's place.
func (w Whitebox) StopWriter() {
	w.db.cancel()
	<-w.db.written
	<-w.db.tended
}

// AddToBuffer applies an entry as if the clock showed now, and leaves out the table.
func (w Whitebox) AddToBuffer(now time.Duration, e *wire.Applied) {
	if err := w.db.unfolded.Unfold(e, w.db.Served(), w.db.Secret); err != nil {
		panic(err)
	}
	w.db.buffer.Add(now, &w.db.unfolded, w.db.Served())
}

// WriteOldest moves the oldest segment out of the buffer, whatever its age.
func (w Whitebox) WriteOldest() error {
	_, err := w.db.logAndWriteOldest()
	return err
}

// BufferBytes returns the memory that the buffer takes, and its limit.
func (w Whitebox) BufferBytes() (used, limit int64) { return w.db.buffer.Bytes(), w.db.buffer.MaxBytes }

// KeptAt is the index that KeepInMemoryAfter was given, or zero.
func (w Whitebox) KeptAt() logpos.Index { return w.db.buffer.KeptAt() }

// HoldsInFilter counts what has been added to a partition's filter of open holds. The writer must have ended.
func (w Whitebox) HoldsInFilter(p cluster.Partition) int {
	return int(w.db.keyFilters.Load()[openHolds][p].added.Load())
}

// Tables lists Pebble's tables.
func (w Whitebox) Tables() []lsm.Table { return w.db.tables() }

// VerifyEachFile goes on after a damaged table, and acts on each error.
func (w Whitebox) VerifyEachFile() {
	for _, t := range w.db.tables() {
		_ = w.db.Check(w.db.verify(t.Name))
	}
	_ = w.db.Check(w.db.verifyBesidePebble(func(string) bool { return true }, func(int) bool { return true }))
}

// ReadsThrough reports whether all of a partition can be read.
func (w Whitebox) ReadsThrough(p cluster.Partition) bool { return w.db.readsThrough(p) }

// CachedIn looks for a key in the table alone.
func (w Whitebox) CachedIn(v *View, key []byte) (value []byte, ok bool) {
	return v.cached(&[]byte{}, key, cluster.KeyHash(w.db.Secret, key))
}

// StoredIn looks for a key below the buffer.
func (w Whitebox) StoredIn(v *View, key []byte) (Record, error) {
	return v.stored(keyspace.AppendPath(nil, key, cluster.KeyHash(w.db.Secret, key)))
}

// WarmFrom offers the table a partition's client keys, as a view has them.
func (w Whitebox) WarmFrom(v *View, p cluster.Partition, bytesLeft *int64) {
	v.warm(keyspace.ClientSpan(p), w.db.table.NewFiller(v.At.Index), bytesLeft, NewPacer(w.db.Clock, 0))
}

// SeeksFor reads the keys of a Fetch from a new view, and counts the seeks that it has made in Pebble.
func (w Whitebox) SeeksFor(v *View, f *wire.Fetch) (int, error) {
	_, err := v.lookUp(f, func() error { return nil })
	return v.disk.pebble.Stats().ForwardSeekCount[0], err
}
