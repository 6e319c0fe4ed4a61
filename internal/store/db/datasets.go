package db

import (
	"iter"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/logpos"
	"holdout/internal/store/dataset"
	"holdout/internal/store/ids"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/postings"
	"holdout/internal/store/statements"
	"holdout/internal/store/storeconf"
)

// datasets lists every kind of data that is kept outside Pebble, each with its share of the store's memory.
// A dataset's number is its place in this list. Transfers send that number and save it, so add new ones at the end.
var datasets = [...]struct {
	dataset.Kind
	memoryBytes func(storeconf.Budget) int64
	// sorted means that the archive numbers its blocks by what they hold, and not in the order of the appends.
	// Its MayFollow must go by the count of postings alone, and be exact.
	sorted bool
}{
	SettledIDs:     {ids.Settled, func(b storeconf.Budget) int64 { return b.IDs - b.IDs/filterShare }, false},
	PostingBlocks:  {postings.Blocks, noCache, true},
	StatementIndex: {statements.Index, unsealedStatements, true},
}

// noCache is the share of a dataset that leaves caching to the kernel.
func noCache(storeconf.Budget) int64 { return 0 }

// unsealedStatements is taken from the heap. Its limit is a minute of the peak, which keeps the writer busy for half a second.
func unsealedStatements(b storeconf.Budget) int64 { return min(b.Buffer/6, 64<<20) }

// IsSorted reports whether a record that is appended to a dataset may go into a block that a walk has passed already.
func IsSorted(number int) bool { return datasets[number].sorted }

const (
	SettledIDs = iota
	PostingBlocks
	StatementIndex
)

// DatasetCount is one more than the highest number of a dataset.
const DatasetCount = len(datasets)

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

// MayLapse reports whether a key may be that of a dataset's record. No other record lapses.
func MayLapse(key []byte) bool {
	_, ok := datasetOfKey(key)
	return ok
}

// IsSettled reports whether a record is that of an id whose outcome is final.
func IsSettled(key, value []byte) bool { return keyspace.IsID(key) && schema.ForgetAt(value) != 0 }

// datasetRecords has some records for each dataset.
type datasetRecords [DatasetCount][]dataset.Record

// take adds a record if it belongs to a dataset, and reports whether it does.
func (d *datasetRecords) take(key, value []byte) bool {
	number, ok := datasetOf(key, value)
	if ok {
		d[number] = append(d[number], dataset.Record{Key: key, Value: value})
	}
	return ok
}

func (d *datasetRecords) isEmpty() bool {
	return !slices.ContainsFunc(d[:], func(records []dataset.Record) bool { return len(records) > 0 })
}

// emptied returns no records, in the same memory.
func (d datasetRecords) emptied() datasetRecords {
	for i := range d {
		d[i] = d[i][:0]
	}
	return d
}

// manifests has what each archive returned from Seal.
type manifests [DatasetCount][]byte

func manifestKey(number int) []byte { return []byte("m" + datasets[number].Name()) }

// sealedSet says which manifests exist. It is saved in front of the partition state, because a search
// for a manifest that does not exist would need every table, and a corrupt database may lack some.
type sealedSet struct {
	// datasets leaves out the settled ids, which have one from the first seal on, so that release 1.1.0 can read the rest.
	datasets uint64
	// accounts is a field that release 1.3.0 does not know. So it refuses the database, in which it would not find the accounts.
	accounts bool
	// holdsIndexed is DB.holdsIndexed. It is another such field, so that release cannot open a hold and leave it out of the index.
	holdsIndexed bool
}

func (s *sealedSet) fields(f *codec.Fields) {
	codec.UintField(f, 1, &s.datasets)
	codec.BoolField(f, 2, &s.accounts)
	codec.BoolField(f, 3, &s.holdsIndexed)
}

func (s *sealedSet) add(number int) {
	if number != SettledIDs {
		s.datasets |= 1 << number
	}
}

func (s sealedSet) has(number int) bool { return s.datasets&(1<<number) != 0 }

// archives are the open datasets of a database.
//
// Each archive is synced before Pebble is given its manifest, and the manifests share a batch with the applied
// state. So whichever batch a crash leaves as Pebble's last, the archives can be opened as of exactly that position.
type archives struct {
	each    [DatasetCount]archive
	opening uint64 // names this opening of the archives, because a crash gives block numbers new contents
	// postings has, as the end of each milestone, how many postings the log had made by then.
	postings milestones
}

type archive struct {
	dataset.Archive
	milestones milestones

	// changing keeps apart the calls that must not overlap. A copy appends under this lock alone. All others take the committing lock first.
	changing sync.Mutex
	failure  error // of an append, after which nothing may be sealed
}

func (a *archive) change(do func()) {
	a.changing.Lock()
	defer a.changing.Unlock()
	do()
}

func (a *archive) seal() (manifest []byte, err error) {
	a.change(func() {
		if a.failure == nil {
			manifest, a.failure = a.Seal()
		}
		err = a.failure
	})
	return manifest, err
}

// addMilestone is for the index up to which the log's records have been appended.
func (a *archive) addMilestone(index logpos.Index) {
	a.change(func() { a.milestones.add(milestone{index, a.End()}) })
}

// openFiles opens the files of accounts and the archives.
func (d *DB) openFiles(state DurableState) (err error) {
	if err := d.openAccountFiles(state); err != nil {
		return err
	}
	d.keyFilters.Store(&keyFilters{})
	d.archives.opening = rand.Uint64() | 1
	for i, kind := range datasets {
		d.archives.each[i].Archive, err = kind.Open(dataset.Options{
			Files: d.files, Dir: d.Dir.Current(), Secret: d.Secret, MemoryBytes: kind.memoryBytes(d.Budget), Damaged: d.corrupt,
			Unwritten: &d.pendingBytes.Int64, Failed: func(err error) { _ = d.Check(err) },
		}, state.manifests[i])
		if err != nil {
			for opened := range i {
				d.archives.each[opened].Close()
			}
			d.accounts.close()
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

func (a *archives) diskBytes() (sum uint64) {
	for _, archive := range a.all {
		sum += uint64(archive.DiskBytes())
	}
	return sum
}

// IDStats describes the archive of settled ids.
func (d *DB) IDStats() ids.Stats {
	return d.archives.each[SettledIDs].Archive.(ids.SettledArchive).Stats()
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
func (v *View) findArchived(searches *[DatasetCount]archiveSearch, values [][]byte, onward func() error) error {
	for number, s := range searches {
		for some := range slices.Chunk(s.queries, ReadsPerStep) {
			if err := v.archived[number].Find(some, v.At.Times); err != nil {
				return v.DB.Check(err)
			}
			if len(some) == ReadsPerStep {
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

// Buffered lists a dataset's records of one partition that the view has in memory, in the order of their keys.
// The archive may have some of them too. They are valid until the view is narrowed or closed.
func (v *View) Buffered(number int, p cluster.Partition) (records []dataset.Record) {
	for _, c := range v.buffered.Changes(keyspace.NamespaceSpan(p, datasets[number].Namespace())) {
		if key := keyspace.KeyOfPath(c.Path); c.Value != nil && datasets[number].Claims(key, c.Value) {
			records = append(records, dataset.Record{Key: key, Value: c.Value})
		}
	}
	return records
}

// HasAnyOf reports whether a dataset may have records of a partition in the view.
func (v *View) HasAnyOf(number int, p cluster.Partition) bool {
	return v.archived[number].End() > 0 || len(v.Buffered(number, p)) > 0
}

// DatasetName is for messages.
func DatasetName(number int) string { return datasets[number].Name() }

// ArchiveOpening names this opening of the archives. The number of a block means nothing to any other.
func (d *DB) ArchiveOpening() uint64 { return d.archives.opening }

// Archive returns the snapshot of a dataset, which lasts as long as the view. It lacks the records that are still in memory.
func (v *View) Archive(number int) dataset.Snapshot { return v.archived[number] }

// ArchiveEndAt returns a block before which a dataset's archive has all the records that were written up to an index.
// If that is not known, it returns the end of the snapshot, and some of those records may be only in memory.
func (v *View) ArchiveEndAt(number int, index logpos.Index) (end uint64, known bool) {
	end = v.archived[number].End()
	if m, ok := v.DB.archives.each[number].milestones.after(index); ok && m.end <= end && !IsSorted(number) {
		return m.end, true
	}
	return end, false
}

// WrittenAfter returns a test that is true only of records of a dataset that the log wrote after an index.
// It is to a sorted dataset what ArchiveEndAt is to the others, and goes by the numbers of the postings.
func (v *View) WrittenAfter(number int, index logpos.Index) func(key, value []byte) bool {
	m, known := v.DB.archives.postings.after(index)
	then := engine.Times{Postings: m.end}
	return func(key, value []byte) bool {
		return known && IsSorted(number) && datasets[number].MayFollow(key, value, then)
	}
}

// bufferedRange yields the records of one partition that the view has in memory, and whose keys lie from low up to, but
// without, high. The newest comes first. It is for the keys of datasets, which are never deleted or changed.
//
// It passes over the segments that have only postings from the number end on. A busy account has tens of thousands of records in those.
func (v *View) bufferedRange(p cluster.Partition, low, high []byte, end uint64) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		s := span{Low: keyspace.AppendPath(nil, low, p.FirstHash()), High: keyspace.AppendPath(nil, high, p.FirstHash())}
		for c := range v.buffered.Within(s, func(before AppliedState) bool { return before.Postings+1 >= end }) {
			if !yield(keyspace.KeyOfPath(c.Path), c.Value) {
				return
			}
		}
	}
}

const maxMilestones = 4096

// milestones say how far the archive reached at some indexes of the log. A peer
// that has followed the log since an index has all later ids already, and in a
// long copy those are many. The list is only a saving, and is not kept on disk.
type milestones struct {
	mu   sync.Mutex
	list []milestone
}

// milestone says that every id that settled up to index is in a block before end.
type milestone struct {
	index logpos.Index
	end   uint64
}

func (m *milestones) add(next milestone) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if n := len(m.list); n == maxMilestones { // the older half loses every other one
		for i := range n / 4 {
			m.list[i] = m.list[2*i+1]
		}
		m.list = append(m.list[:n/4], m.list[n/2:]...)
	}
	m.list = append(m.list, next)
}

// forget must be called before old ids are appended to the archive.
func (m *milestones) forget() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.list = m.list[:0]
}

// after finds the first milestone at or after an index.
func (m *milestones) after(index logpos.Index) (milestone, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if i := sort.Search(len(m.list), func(i int) bool { return m.list[i].index >= index }); i < len(m.list) {
		return m.list[i], true
	}
	return milestone{}, false
}
