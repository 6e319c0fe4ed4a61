package store

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/store/dataset"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// Whitebox lets the tests of a whole store look into its database, and put it into states that no log would.
// Nothing else may use it.
type Whitebox struct{ db *DB }

// whitebox is for tests only.
func (d *DB) whitebox() Whitebox { return Whitebox{d} }

// Pebble returns the database under the replica.
func (w Whitebox) Pebble() *pebble.DB { return w.db.pebble }

// plant commits records that are in no entry of the log, and seals the archives.
func (w Whitebox) plant(effects ...engine.Effect) error {
	b := w.db.newBatch(0)
	for _, e := range effects {
		if !b.archived.take(e.Key, e.Value) {
			b.put(appendPath(nil, e.Key, cluster.KeyHash(w.db.secret, e.Key)), record{e.Value, e.Due})
		}
	}
	return w.db.commit(b, true)
}

// plantInArchive commits records to the archive of settled ids, whatever they are.
func (w Whitebox) plantInArchive(records ...dataset.Record) error {
	b := w.db.newBatch(0)
	b.archived[settledIDs] = records
	return w.db.commit(b, true)
}

// plantInCache puts a record into the cache alone.
func (w Whitebox) plantInCache(key, value []byte, at voting.Index) {
	w.db.cache.Put(key, cluster.KeyHash(w.db.secret, key), value, at)
}

// seal commits the state of the partitions and the manifests.
func (w Whitebox) seal() error { return w.db.seal() }

// barCompactions makes every compaction fail.
func (w Whitebox) barCompactions() { w.db.pebbleFS.barred.Store(true) }

// stopWriter ends the work in the background, so that the test can take the writer's place.
func (w Whitebox) stopWriter() {
	w.db.cancel()
	<-w.db.written
}

// addToBuffer applies an entry as if the clock showed now, and leaves out the cache.
func (w Whitebox) addToBuffer(now time.Duration, e *wire.Applied) {
	w.db.buffer.add(now, e, w.db.served())
}

// writeOldest moves the oldest layer to Pebble, whatever its age.
func (w Whitebox) writeOldest() error {
	_, err := w.db.writeOldest(0, true)
	return err
}

// bufferBytes returns the memory that the window takes, and its limit.
func (w Whitebox) bufferBytes() (used, limit int64) { return w.db.buffer.bytes(), w.db.buffer.maxBytes }

// keptAt is the index that keepInMemoryAfter was given, or zero.
func (w Whitebox) keptAt() voting.Index { return voting.Index(w.db.buffer.kept.Load()) }

// holdsInFilter counts what has been added to a partition's filter of open holds. The writer must have ended.
func (w Whitebox) holdsInFilter(p cluster.Partition) int { return w.db.holdFilters.Load()[p].added }

// tables lists Pebble's tables.
func (w Whitebox) tables() []table { return w.db.tables() }

// verifyEachFile goes on after a damaged table, and acts on each error.
func (w Whitebox) verifyEachFile() {
	for _, t := range w.db.tables() {
		_ = w.db.check(w.db.verify(t.name))
	}
	_ = w.db.check(w.db.archives.verify(func(string) bool { return true }, func(int) bool { return true }))
}

// readsThrough reports whether all of a partition can be read.
func (w Whitebox) readsThrough(p cluster.Partition) bool { return w.db.readsThrough(p) }

// cachedIn looks for a key in the cache alone.
func (w Whitebox) cachedIn(v *view, key []byte) (value []byte, ok bool) {
	return v.cached(new([]byte), key, cluster.KeyHash(w.db.secret, key))
}

// storedIn looks for a key in Pebble alone.
func (w Whitebox) storedIn(v *view, key []byte) (record, error) {
	return v.stored(appendPath(nil, key, cluster.KeyHash(w.db.secret, key)))
}

// warmFrom offers the cache a partition's client keys, as a view has them.
func (w Whitebox) warmFrom(v *view, p cluster.Partition, bytesLeft *int64) {
	v.warm(clientSpan(p), bytesLeft, NewPacer(w.db.clock, 0))
}

// seeksFor reads the keys of a Fetch from a new view, and counts the seeks that it has made in Pebble.
func (w Whitebox) seeksFor(v *view, f *wire.Fetch) (int, error) {
	_, err := v.lookUp(f, func() error { return nil })
	return v.disk.Stats().ForwardSeekCount[0], err
}
