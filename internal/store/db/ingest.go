package db

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/codec"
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
func (d *DB) Ingest(p cluster.Partition, incarnation uint32, c Chunk, progress ArrivalProgress, seal bool) error {
	if !d.users.TryRLock() {
		return ErrClosing
	}
	defer d.users.RUnlock()
	d.committing.Lock() // no segment may come between the looking and the writing
	defer d.committing.Unlock()
	current := func(parts *PartitionState) bool { return parts.Arriving.Has(p) && parts.Incarnation[p] == incarnation }
	if !current(d.Partitions()) {
		return ErrDropped
	}

	b := d.newBatch(2 * len(c.paths))
	b.archived, b.accounts = c.archived, d.ingestedAccounts[:0]
	defer func() {
		clear(b.accounts) // or they would keep the chunk in memory
		d.ingestedAccounts = b.accounts
	}()
	d.voidSumsBefore(p, c)
	b.savesAccounts = !progress.Lags && (c.HasAccounts() || c.replaced.Low != nil || d.accounts.unsaved.Has(p))
	for i, archive := range d.archives.all {
		if len(c.archived[i]) > 0 {
			archive.milestones.forget()
		}
	}
	err := d.fillAndCommitLocked(b, seal, func() error {
		if b.set(keyspace.ProgressKey(p), progress.Encoded); d.Partitions().Inherited.Partitions.Has(p) {
			return d.replaceUnmarked(b, c)
		}
		return d.putUntouched(b, c.changes)
	})
	if err == nil && progress.Final != nil {
		d.finalProgress[p] = progress.Final
		d.Amend(func(parts *PartitionState) {
			if current(parts) {
				parts.Arriving, parts.Held, parts.Since[p] = parts.Arriving.Without(Only(p)), parts.Held.Union(Only(p)), max(parts.Since[p], progress.ExactFrom)
			}
		})
	}
	return d.Check(err)
}

// putUntouched adds to a batch those of some records, in path order, that the log has not overtaken.
func (d *DB) putUntouched(b *batch, changes []mvcc.Change) error {
	if len(changes) == 0 {
		return nil
	}
	first, beyond := changes[0].Path, append(bytes.Clone(changes[len(changes)-1].Path), 0)
	tombstones, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: keyspace.AppendTombstone(nil, first), UpperBound: keyspace.AppendTombstone(nil, beyond)})
	if err != nil {
		return err
	}
	tombstones.First()
	var tombstone []byte
	putBefore := func(path []byte) {
		for ; len(changes) > 0 && bytes.Compare(changes[0].Path, path) < 0; changes = changes[1:] {
			if tombstone = keyspace.AppendTombstone(tombstone[:0], changes[0].Path); !reaches(tombstones, tombstone) {
				b.put(changes[0].Path, changes[0].Record)
			}
		}
	}
	err = d.walkDisk(span{Low: first, High: beyond}, func(path []byte, _ Record) bool {
		for putBefore(path); len(changes) > 0 && bytes.Equal(changes[0].Path, path); {
			changes = changes[1:]
		}
		return true
	})
	putBefore(beyond)
	return errors.Join(err, tombstones.Close())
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
