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

// whitebox lets the tests of a whole store look into its database, and put it into states that no log would.
// Nothing else may use it.
type whitebox struct{ r *replica }

// whitebox is for tests only.
func (r *replica) whitebox() whitebox { return whitebox{r} }

// pebbleDB returns the database under the replica.
func (w whitebox) pebbleDB() *pebble.DB { return w.r.db }

// plant commits records that are in no entry of the log, and seals the archives.
func (w whitebox) plant(effects ...engine.Effect) error {
	b := w.r.newBatch(0)
	for _, e := range effects {
		if !b.archived.take(e.Key, e.Value) {
			b.put(appendPath(nil, e.Key, cluster.KeyHash(w.r.secret, e.Key)), record{e.Value, e.Due})
		}
	}
	return w.r.commit(b, true)
}

// plantInArchive commits records to the archive of settled ids, whatever they are.
func (w whitebox) plantInArchive(records ...dataset.Record) error {
	b := w.r.newBatch(0)
	b.archived[settledIDs] = records
	return w.r.commit(b, true)
}

// plantInCache puts a record into the cache alone.
func (w whitebox) plantInCache(key, value []byte, at voting.Index) {
	w.r.cache.Put(key, cluster.KeyHash(w.r.secret, key), value, at)
}

// seal commits the state of the partitions and the manifests.
func (w whitebox) seal() error { return w.r.seal() }

// barCompactions makes every compaction fail.
func (w whitebox) barCompactions() { w.r.pacer.barred.Store(true) }

// stopWriter ends the work in the background, so that the test can take the writer's place.
func (w whitebox) stopWriter() {
	w.r.cancel()
	<-w.r.written
}

// addToWindow applies an entry as if the clock showed now, and leaves out the cache.
func (w whitebox) addToWindow(now time.Duration, e *wire.Applied) {
	w.r.window.add(now, e, w.r.served())
}

// writeOldest moves the oldest layer to Pebble, whatever its age.
func (w whitebox) writeOldest() error {
	_, err := w.r.writeOldest(0, true)
	return err
}

// windowBytes returns the memory that the window takes, and its limit.
func (w whitebox) windowBytes() (used, limit int64) { return w.r.window.bytes(), w.r.window.maxBytes }

// keptAt is the index that keepInMemoryAfter was given, or zero.
func (w whitebox) keptAt() voting.Index { return voting.Index(w.r.window.kept.Load()) }

// holdsInFilter counts what has been added to a partition's filter of open holds. The writer must have ended.
func (w whitebox) holdsInFilter(p cluster.Partition) int { return w.r.holdFilters.Load()[p].added }

// tables lists Pebble's tables.
func (w whitebox) tables() []table { return w.r.tables() }

// verifyEachFile goes on after a damaged table, and acts on each error.
func (w whitebox) verifyEachFile() {
	for _, t := range w.r.tables() {
		_ = w.r.check(w.r.verify(t.name))
	}
	_ = w.r.check(w.r.archives.verify(func(string) bool { return true }, func(int) bool { return true }))
}

// readsThrough reports whether all of a partition can be read.
func (w whitebox) readsThrough(p cluster.Partition) bool { return w.r.readsThrough(p) }

// cachedIn looks for a key in the cache alone.
func (w whitebox) cachedIn(v *view, key []byte) (value []byte, ok bool) {
	return v.cached(new([]byte), key, cluster.KeyHash(w.r.secret, key))
}

// storedIn looks for a key in Pebble alone.
func (w whitebox) storedIn(v *view, key []byte) (record, error) {
	return v.stored(appendPath(nil, key, cluster.KeyHash(w.r.secret, key)))
}

// warmFrom offers the cache a partition's client keys, as a view has them.
func (w whitebox) warmFrom(v *view, p cluster.Partition, bytesLeft *int64) {
	v.warm(clientSpan(p), bytesLeft, newStride(w.r.clock, 0))
}

// seeksFor reads the keys of a Fetch from a new view, and counts the seeks that it has made in Pebble.
func (w whitebox) seeksFor(v *view, f *wire.Fetch) (int, error) {
	_, err := v.lookUp(f, func() error { return nil })
	return v.disk.Stats().ForwardSeekCount[0], err
}
