package db

import (
	"errors"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/store/keyspace"
)

// A seal syncs the archives and empties the write-back lists, so one for each chunk or partition of a copy would make
// the log's writes cost several times as much. Nobody waits for a part of a rebuild, so its progress is saved by the next flush.
//
// Invariant: the batch that first calls a partition held also has the manifests of its datasets, and deletes its tombstones.
// A crash before that leaves it arriving, with all its tombstones and a progress that the manifests bear out.

// needsSealAfter reports whether the state differs from a saved one by more than the progress of a rebuild that goes on.
func (parts *PartitionState) needsSealAfter(saved *PartitionState) bool {
	if parts == saved {
		return false
	}
	goesOn := saved.Rebuilding && parts.Rebuilding && parts.Arriving.Len() > 0
	samePartitions := parts.Followed() == saved.Followed() && parts.Stale == saved.Stale && parts.Incarnation == saved.Incarnation
	return !goesOn || !samePartitions || parts.Layout != saved.Layout || parts.Inherited != saved.Inherited
}

// endCopies adds to a batch what must go with the first state in which some partitions are held.
func (d *DB) endCopies(b *batch, arrived cluster.PartitionSet) error {
	for p := range arrived.All() {
		if err := d.deleteSpan(b, keyspace.TombstoneSpan(p)); err != nil {
			return err
		}
		if d.finalProgress[p] != nil {
			b.set(keyspace.ProgressKey(p), d.finalProgress[p])
			d.finalProgress[p] = nil
		}
	}
	return nil
}

// copyKeys adds to a write-back the tombstones of the partitions that are arriving, and ends the copies of those that have arrived.
type copyKeys struct {
	db                             *DB
	batch                          *batch
	arriving, marksWrites, arrived cluster.PartitionSet
	listsWrites                    bool

	partition int      // all before it are done
	paths     [][]byte // of that partition, which need a tombstone
	err       error
}

func (d *DB) newCopyKeys(b *batch, arrived cluster.PartitionSet) *copyKeys {
	parts := d.saved.Load()
	return &copyKeys{db: d, batch: b, arriving: parts.Arriving, marksWrites: parts.MarksWrites(), arrived: arrived, listsWrites: parts.Inherited.ListsWrites}
}

// note is called for each record in path order, before that is added to the batch.
func (c *copyKeys) note(path []byte, deleted bool) {
	p := keyspace.PartitionOfPath(path)
	c.addUpTo(int(p))
	if deleted && c.arriving.Has(p) || c.marksWrites.Has(p) {
		c.paths = append(c.paths, path)
	}
}

func (c *copyKeys) addUpTo(partition int) {
	for b := c.batch; c.partition < partition; c.partition++ {
		p := cluster.Partition(c.partition)
		if c.listsWrites && c.marksWrites.Has(p) && len(c.paths) > 0 {
			b.addWrittenList(p, c.db.unwritten.through.Index, c.paths)
		} else {
			for _, path := range c.paths {
				b.addTombstone(path)
			}
		}
		if c.paths = c.paths[:0]; c.arrived.Has(p) {
			c.err = errors.Join(c.err, c.db.endCopies(b, Only(p)))
		}
	}
}

func (c *copyKeys) finish() error {
	c.addUpTo(cluster.Partitions)
	return c.err
}

// savePositionChecks changes nothing else of the saved state. No chunk may be durable without the position that it named.
func (d *DB) savePositionChecks(b *batch, checks positionChecks) error {
	value, closer, err := d.pebble.Get(keyspace.PartitionsKey)
	if err != nil {
		return err
	}
	defer closer.Close()
	var sealed sealedSet
	in := codec.NewReader(value)
	in.Fields(sealed.fields)
	saved := readPartitionState(in)
	saved.positionChecks = checks
	b.set(keyspace.PartitionsKey, saved.append(codec.AppendFields(nil, sealed.fields)))
	return in.Finish()
}
