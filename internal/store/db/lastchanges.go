package db

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/logpos"
	"holdout/internal/store/keyspace"
)

// lastChanges has an index for every followed partition, after which no entry up to the database's position changed its
// clients' records. Unchanged starts from there when a dispute begins. An index that is too high is safe, and only proves less.
type lastChanges struct {
	indexes [cluster.Partitions]atomic.Uint64
	saved   atomic.Bool // they go to the disk with each write-back
	// listingsFlow is false until format.Sixth. An earlier binary may take these indexes over, and sends a party no listings.
	listingsFlow bool
}

func (c *lastChanges) of(p cluster.Partition) logpos.Index { return logpos.Index(c.indexes[p].Load()) }

func (c *lastChanges) note(p cluster.Partition, at logpos.Index) {
	if c.of(p) != at { // a load costs far less than a store
		c.indexes[p].Store(uint64(at))
	}
}

func (c *lastChanges) appendRecord(own []keyValue, through logpos.Position, followed cluster.PartitionSet) []keyValue {
	if !c.saved.Load() {
		return own
	}
	b := logpos.AppendPosition(nil, through)
	for p := range cluster.AllPartitions().All() {
		index := through.Index
		if followed.Has(p) {
			index = min(index, c.of(p))
		}
		b = codec.AppendUint(b, index)
	}
	return append(own, keyValue{keyspace.LastChangesKey, b})
}

// load believes only a record that was saved at the database's very position. A recovery or a catch-up moves on without it.
func (c *lastChanges) load(from *pebble.DB, applied logpos.Position) error {
	for p := range c.indexes {
		c.indexes[p].Store(uint64(applied.Index))
	}
	value, closer, err := from.Get(keyspace.LastChangesKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	in := codec.NewReader(value)
	if logpos.ReadPosition(in) != applied {
		return nil
	}
	for p := range c.indexes {
		c.indexes[p].Store(in.Uint())
	}
	return in.Finish()
}

// LastChanges returns the indexes of some held partitions, which are to travel with their copies. They hold up to any position that was applied before the call.
func (d *DB) LastChanges(partitions cluster.PartitionSet) (u Unchanged) {
	for p := range partitions.All() {
		u[p] = max(d.lastChanges.of(p), Genesis)
	}
	return u
}

// AdoptLastChange takes over the index of a partition's source, which has reached the one since which this database has followed it.
// It does nothing if the log has changed the partition since then.
func (d *DB) AdoptLastChange(p cluster.Partition, incarnation uint32, since, theirs logpos.Index) {
	if own := d.lastChanges.of(p); theirs != 0 && theirs < own && own <= since && d.Partitions().Incarnation[p] == incarnation {
		d.lastChanges.indexes[p].CompareAndSwap(uint64(own), uint64(theirs))
	}
}
