package db

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/logpos"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/mvcc"
)

// A Chunk is some records that come from a peer or a backup. Their values point into the memory that they came in.
type Chunk struct {
	changes  []mvcc.Change
	paths    []byte // the memory of their paths
	archived datasetRecords
	replaced span         // see Replaces
	exactAt  logpos.Index // see ExactAt

	keepsClients bool // see KeepClientsRecords
}

// Add adds a record, whose key has the hash. Those for Pebble must come in path order.
func (c *Chunk) Add(key []byte, hash uint64, r Record) {
	if c.archived.take(key, r.Value) {
		return
	}
	start := len(c.paths)
	c.paths = keyspace.AppendPath(c.paths, key, hash)
	c.changes = append(c.changes, mvcc.Change{Path: c.paths[start:], Record: r})
}

// ErrDropped says that a partition was dropped while it was being copied.
var ErrDropped = errors.New("the partition is no longer wanted")

// Ingest writes a chunk of an arriving partition, together with the progress of its copy. Unless the batch is sealed,
// a crash may keep it and lose records of the datasets, so the progress must then be that of the last seal.
// Accounts are synced with the first progress that does not lag.
//
// It looks only at the disk to see what the log has overtaken. Whatever the log has left in memory is written later, and so wins too.
//
// Chunks of different partitions are ingested side by side. Only the first step and the last hold the committing lock.
func (d *DB) Ingest(p cluster.Partition, incarnation uint32, c Chunk, progress ArrivalProgress, seal bool) error {
	return d.ingestAround(arrivingChunk{c, p, incarnation}, progress, seal, func() {})
}

// ingestAround calls between just before its last step. A test has the log write then, as the background may.
func (d *DB) ingestAround(c arrivingChunk, progress ArrivalProgress, seal bool, between func()) error {
	if !d.users.TryRLock() {
		return ErrClosing
	}
	defer d.users.RUnlock()
	var selected selection
	writeBacks, err := d.admit(c)
	if err == nil {
		err = d.archiveChunk(c)
	}
	if err == nil {
		selected, err = d.selectRecords(c, writeBacks)
	}
	if between(); err == nil {
		err = d.commitChunk(c, selected, progress, seal)
	}
	if err == ErrDropped {
		return err
	}
	return d.Check(err)
}

type arrivingChunk struct {
	Chunk
	partition   cluster.Partition
	incarnation uint32
}

func (c *arrivingChunk) isWantedIn(parts *PartitionState) bool {
	return parts.Arriving.Has(c.partition) && parts.Incarnation[c.partition] == c.incarnation
}

// admit prepares the database for a chunk, and returns the count of write-backs. A seal that follows it
// has the position that the chunk has named, and the voiding of the sums that the chunk makes wrong.
func (d *DB) admit(c arrivingChunk) (writeBacks uint64, err error) {
	d.committing.Lock()
	defer d.committing.Unlock()
	if !c.isWantedIn(d.Partitions()) {
		return 0, ErrDropped
	}
	if err := d.admitNewPartitions(); err != nil {
		return 0, err
	}
	d.voidSumsBefore(c.partition, c.Chunk)
	return d.writeBacks, d.markWritesAfter(c)
}

// archiveChunk looks at the partition again under each archive's lock, so that no record follows that partition's Drop.
func (d *DB) archiveChunk(c arrivingChunk) error {
	for i, archive := range d.archives.all {
		if len(c.archived[i]) == 0 {
			continue
		}
		err := d.appendTo(archive, func(now engine.Times) error {
			if !c.isWantedIn(d.Partitions()) { // which commitChunk will report
				return nil
			}
			archive.milestones.forget()
			return archive.Append(c.archived[i], now)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// A selection is those of a chunk's changes that the log had not overtaken on the disk. It is valid until the next write-back.
type selection struct {
	writeBacks uint64
	forPebble  []mvcc.Change
	accounts   accountDrafts
}

func (d *DB) selectRecords(c arrivingChunk, writeBacks uint64) (s selection, err error) {
	s.writeBacks, s.accounts = writeBacks, d.accounts.newDrafts()
	if d.Partitions().Inherited.Partitions.Has(c.partition) {
		err = d.selectUnmarked(c.Chunk, s.add)
	} else {
		err = d.selectUntouched(c.changes, s.add)
	}
	return s, cmp.Or(err, s.accounts.finish())
}

func (s *selection) add(c mvcc.Change) {
	_, filed := filedKindOf(c.Path)
	if filed {
		s.accounts.put(c)
	}
	if !filed || c.Due != 0 {
		s.forPebble = append(s.forPebble, c)
	}
}

// commitChunk selects again if the log has written to the disk meanwhile, since nothing may come between the looking and the writing.
func (d *DB) commitChunk(c arrivingChunk, selected selection, progress ArrivalProgress, seal bool) error {
	d.committing.Lock()
	defer d.committing.Unlock()
	p := c.partition
	if !c.isWantedIn(d.Partitions()) {
		return ErrDropped
	}
	b := d.newBatch(0)
	b.savesAccounts = !progress.Lags && (c.HasAccounts() || c.replaced.Low != nil || d.accounts.unsaved.Has(p))
	err := d.fillAndCommitLocked(b, seal, func() (err error) {
		if selected.writeBacks != d.writeBacks {
			if err = d.markWritesAfter(c); err == nil {
				selected, err = d.selectRecords(c, d.writeBacks)
			}
		}
		if err != nil {
			return err
		}
		b.set(keyspace.ProgressKey(p), progress.Encoded)
		for _, change := range selected.forPebble {
			b.put(change.Path, change.Record)
		}
		b.accounts = nil // the drafts have them all
		return d.addAccounts(selected.accounts)
	})
	if err == nil && progress.Final != nil {
		d.finalProgress[p] = progress.Final
		d.Amend(func(parts *PartitionState) {
			if c.isWantedIn(parts) {
				parts.Arriving, parts.Held, parts.Since[p] = parts.Arriving.Without(Only(p)), parts.Held.Union(Only(p)), max(parts.Since[p], progress.ExactFrom)
			}
		})
	}
	return err
}

// selectUntouched selects those of some records, in path order, that the log has not overtaken.
func (d *DB) selectUntouched(changes []mvcc.Change, selected func(mvcc.Change)) error {
	if len(changes) == 0 {
		return nil
	}
	first, beyond := changes[0].Path, append(bytes.Clone(changes[len(changes)-1].Path), 0)
	tombstones, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: keyspace.AppendTombstone(nil, first), UpperBound: keyspace.AppendTombstone(nil, beyond)})
	if err != nil {
		return err
	}
	tombstones.First()
	selectBefore := func(path []byte) {
		n := 0
		for n < len(changes) && bytes.Compare(changes[n].Path, path) < 0 {
			n++
		}
		selectWithout(tombstones, changes[:n], selected)
		changes = changes[n:]
	}
	err = d.walkDisk(span{Low: first, High: beyond}, func(path []byte, _ Record) bool {
		for selectBefore(path); len(changes) > 0 && bytes.Equal(changes[0].Path, path); {
			changes = changes[1:]
		}
		return true
	})
	selectBefore(beyond)
	return errors.Join(err, tombstones.Close())
}

// selectWithout selects those of some changes, in path order, that have no tombstone.
func selectWithout(tombstones *pebble.Iterator, changes []mvcc.Change, selected func(mvcc.Change)) {
	var tombstone []byte
	for _, c := range changes {
		if tombstones.Valid() {
			if tombstone = keyspace.AppendTombstone(tombstone[:0], c.Path); reaches(tombstones, tombstone) {
				continue
			}
		}
		selected(c)
	}
}

// reaches moves an iterator on to a key, and reports whether that is there. An
// iterator that fails stays invalid, and tells when it is closed.
func reaches(it *pebble.Iterator, key []byte) bool {
	// The iterator seldom has many more keys than the chunk, so a few steps are nearly
	// always enough. A seek would cost a search in each of Pebble's runs.
	const stepsBeforeSeek = 16
	for steps := 0; it.Valid() && bytes.Compare(it.Key(), key) < 0; steps++ {
		if steps < stepsBeforeSeek {
			it.Next()
		} else {
			it.SeekGE(key)
		}
	}
	return it.Valid() && bytes.Equal(it.Key(), key)
}

// Reset empties the chunk, and keeps its memory.
func (c *Chunk) Reset() {
	*c = Chunk{changes: c.changes[:0], paths: c.paths[:0], archived: c.archived.emptied()}
}

// IsSorted reports whether the records for Pebble were added in path order.
func (c *Chunk) IsSorted() bool {
	return slices.IsSortedFunc(c.changes, func(a, b mvcc.Change) int { return bytes.Compare(a.Path, b.Path) })
}

// TouchesPebble reports whether any of the records belongs to no dataset.
func (c *Chunk) TouchesPebble() bool { return len(c.changes) > 0 || c.replaced.Low != nil }

// HasAccounts reports whether any of the records is an account or an opening balance. A progress that passes those costs a sync.
func (c *Chunk) HasAccounts() bool {
	return slices.ContainsFunc(c.changes, func(c mvcc.Change) bool { _, filed := filedKindOf(c.Path); return filed })
}

// ArrivalProgress says how far the copy of a partition has come with a chunk.
type ArrivalProgress struct {
	Encoded   []byte       // saved with the chunk, for ReadProgress
	Final     []byte       // if the chunk is the last. It replaces Encoded at the next seal
	Lags      bool         // Encoded has the cursor of an earlier chunk, so this one need not be durable
	ExactFrom logpos.Index // the highest index at which any of the partition was read
}

// Seals counts the commits that have had the manifests of all files. Once it has risen after a chunk
// was ingested, no crash can keep a later batch and lose that chunk.
func (d *DB) Seals() uint64 { return d.seals.Load() }

// ReadProgress calls decode with the progress that merge last saved for a partition, if it has saved any.
func (d *DB) ReadProgress(p cluster.Partition, decode func(*codec.Reader)) error {
	if !d.users.TryRLock() {
		return ErrClosing
	}
	defer d.users.RUnlock()
	value, closer, err := d.pebble.Get(keyspace.ProgressKey(p))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return d.Check(err)
	}
	defer closer.Close()
	in := codec.NewReader(value)
	decode(in)
	return d.Check(in.Finish())
}
