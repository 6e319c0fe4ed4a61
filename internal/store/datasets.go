package store

import (
	"iter"
	"math/rand/v2"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/store/dataset"
	"holdout/internal/store/ids"
	"holdout/internal/voting"
)

// datasets lists every kind of data that is kept outside Pebble, each with its share of the store's memory.
// A dataset's number is its place in this list. Transfers send that number and save it, so add new ones at the end.
var datasets = [...]struct {
	dataset.Kind
	memoryBytes func(budget) int64
}{
	settledIDs: {ids.Settled, func(b budget) int64 { return b.ids - b.ids/holdFilterShare }},
}

const (
	settledIDs   = 0
	datasetCount = len(datasets)
)

// datasetOfNamespace has one more than the number of the dataset that uses a namespace, or zero.
var datasetOfNamespace = func() (numbers [256]uint8) {
	for i, d := range datasets {
		numbers[d.Namespace()] = uint8(i + 1)
	}
	return numbers
}()

// datasetOfKey gives the number of the dataset that may have a key.
func datasetOfKey(key []byte) (number int, ok bool) {
	if len(key) == 0 {
		return 0, false
	}
	number = int(datasetOfNamespace[key[0]]) - 1
	return number, number >= 0
}

// datasetOf gives the number of the dataset that a record belongs to. All other records belong in Pebble.
func datasetOf(key, value []byte) (number int, ok bool) {
	number, ok = datasetOfKey(key)
	return number, ok && value != nil && datasets[number].Claims(key, value)
}

func isSettled(key, value []byte) bool { return isID(key) && engine.ForgetAt(value) != 0 }

// datasetRecords has some records for each dataset.
type datasetRecords [datasetCount][]dataset.Record

// take adds a record if it belongs to a dataset, and reports whether it does.
func (d *datasetRecords) take(key, value []byte) bool {
	number, ok := datasetOf(key, value)
	if ok {
		d[number] = append(d[number], dataset.Record{Key: key, Value: value})
	}
	return ok
}

// emptied returns no records, in the same memory.
func (d datasetRecords) emptied() datasetRecords {
	for i := range d {
		d[i] = d[i][:0]
	}
	return d
}

// manifests has what each archive returned from Seal.
type manifests [datasetCount][]byte

func manifestKey(number int) []byte { return []byte("m" + datasets[number].Name()) }

// archives are the open datasets of a database.
//
// Each archive is synced before Pebble is given its manifest, and the manifests share a batch with the applied
// state. So whichever batch a crash leaves as Pebble's last, the archives can be opened as of exactly that position.
type archives struct {
	each    [datasetCount]archive
	opening uint64 // names this opening of the archives, because a crash gives block numbers new contents

	// The writer uses this memory again for each layer.
	versions []version
	records  datasetRecords
}

type archive struct {
	dataset.Archive
	milestones milestones
}

func (database *DB) openArchives(m manifests) (err error) {
	database.holdFilters.Store(&holdFilters{})
	database.archives.opening = rand.Uint64() | 1
	for i, d := range datasets {
		database.archives.each[i].Archive, err = d.Open(dataset.Options{
			Files: database.files, Dir: database.Dir.current(), Secret: database.secret, MemoryBytes: d.memoryBytes(database.budget), Damaged: database.corrupt,
			Failed: func(err error) { _ = database.check(err) },
		}, m[i])
		if err != nil {
			for opened := range i {
				database.archives.each[opened].Close()
			}
			return err
		}
	}
	return nil
}

// all lists the archives by the numbers of their datasets.
func (a *archives) all(yield func(int, *archive) bool) {
	for i := range a.each {
		if !yield(i, &a.each[i]) {
			return
		}
	}
}

func (a *archives) close() {
	for _, archive := range a.all {
		archive.Close()
	}
}

func (a *archives) verify(wanted func(name string) bool, pause func(bytes int) bool) error {
	for _, archive := range a.all {
		if err := archive.Verify(wanted, pause); err != nil {
			return err
		}
	}
	return nil
}

func (a *archives) diskBytes() (sum uint64) {
	for _, archive := range a.all {
		sum += uint64(archive.DiskBytes())
	}
	return sum
}

func (d *DB) idStats() ids.Stats {
	return d.archives.each[settledIDs].Archive.(ids.SettledArchive).Stats()
}

// divert gives the batch those of a layer's records that belong to datasets, in the order of the log, and returns
// the versions that are for Pebble. Where a settled id may have been an open hold, those include its deletion.
// Only the writer calls it.
func (d *DB) divert(b *batch, seg *segment) *segment {
	filters := d.holdFilters.Load()
	rest := &segment{data: seg.data, large: seg.large, versions: d.archives.versions[:0]}
	b.archived = d.archives.records.emptied()
	for _, v := range seg.versions {
		key := keyOfPath(seg.path(&v))
		if b.archived.take(key, seg.record(&v).value) {
			if !isID(key) || !filters.mayHave(cluster.KeyHash(d.secret, key)) {
				continue
			}
			v.valueBytes = deleted
		} else if isID(key) {
			filters.add(cluster.KeyHash(d.secret, key))
		}
		rest.versions = append(rest.versions, v)
	}
	d.archives.versions, d.archives.records = rest.versions, b.archived
	return rest
}

// archiveSearch gathers the keys of a Fetch that one dataset may have, since an archive is faster with many at once.
type archiveSearch struct {
	queries []dataset.Query
	slots   []int
}

func (s *archiveSearch) add(key []byte, hash uint64, slot, keys int) {
	if s.queries == nil {
		s.queries, s.slots = make([]dataset.Query, 0, keys-slot), make([]int, 0, keys-slot)
	}
	s.queries, s.slots = append(s.queries, dataset.Query{Key: key, Hash: hash}), append(s.slots, slot)
}

// findArchived fills in the values that the archives have. They do not count towards the size of an answer.
func (v *view) findArchived(searches *[datasetCount]archiveSearch, values [][]byte, onward func() error) error {
	for number, s := range searches {
		for some := range slices.Chunk(s.queries, readsPerStep) {
			if err := v.archived[number].Find(some, v.at.Times); err != nil {
				return v.DB.check(err)
			}
			if len(some) == readsPerStep {
				if err := onward(); err != nil {
					return err
				}
			}
		}
		for i, q := range s.queries {
			if q.Value != nil {
				values[s.slots[i]] = q.Value
			}
		}
	}
	return nil
}

// buffered lists a dataset's records of one partition that the view has in memory, in the order of their keys.
// The archive may have some of them too.
func (v *view) buffered(number int, p cluster.Partition) (records []dataset.Record) {
	for _, c := range v.changes(namespaceSpan(p, datasets[number].Namespace())) {
		if key := keyOfPath(c.path); c.value != nil && datasets[number].Claims(key, c.value) {
			records = append(records, dataset.Record{Key: key, Value: c.value})
		}
	}
	return records
}

// hasAnyOf reports whether a dataset may have records of a partition in the view.
func (v *view) hasAnyOf(number int, p cluster.Partition) bool {
	return v.archived[number].End() > 0 || len(v.buffered(number, p)) > 0
}

// datasetName is for messages.
func datasetName(number int) string { return datasets[number].Name() }

// archiveOpening names this opening of the archives. The number of a block means nothing to any other.
func (d *DB) archiveOpening() uint64 { return d.archives.opening }

// archive returns the snapshot of a dataset, which lasts as long as the view. It lacks the records that are still in memory.
func (v *view) archive(number int) dataset.Snapshot { return v.archived[number] }

// archiveEndAt returns a block before which a dataset's archive has all the records that were written up to an index.
// If that is not known, it returns the end of the snapshot, and some of those records may be only in memory.
func (v *view) archiveEndAt(number int, index voting.Index) (end uint64, known bool) {
	end = v.archived[number].End()
	if m, ok := v.DB.archives.each[number].milestones.after(index); ok && m.end <= end {
		return m.end, true
	}
	return end, false
}

// bufferedRange yields the records of one partition that the view has in memory, and whose keys lie from low up to, but
// without, high. The newest comes first. It is for the keys of datasets, which are never deleted or changed.
func (v *view) bufferedRange(p cluster.Partition, low, high []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		s := span{appendPath(nil, low, p.FirstHash()), appendPath(nil, high, p.FirstHash())}
		for _, seg := range slices.Backward(v.snapshots()) {
			for version := range seg.within(s) {
				if seg.indexOf(version) <= v.at.Index && !yield(keyOfPath(seg.path(version)), seg.record(version).value) {
					return
				}
			}
		}
	}
}
