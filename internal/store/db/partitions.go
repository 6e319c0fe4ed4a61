package db

import (
	"fmt"
	"holdout/internal/logpos"

	"holdout/internal/cluster"
	"holdout/internal/codec"
)

// PartitionState says what a database has of each partition. A partition goes through these states:
//
//	absent -> arriving -> held -> stale -> absent
//	              `----------------^
//
// A published value never changes. It reaches the disk with the next batch, so no batch is durable without the state
// under which it was made.
type PartitionState struct {
	Layout   uint64               // the newest version that the store has obeyed
	Assigned cluster.PartitionSet // by that layout
	// Rebuilding is set from the start of a copy of everything until all that is
	// assigned can be read. Meanwhile the store serves nothing.
	Rebuilding bool
	// rebuiltFrom is the first index at which the last rebuild's partitions are all exact. It is not saved: see asSavedAt.
	rebuiltFrom logpos.Index
	// Inherited is zero unless a rebuild is under way that began with the files of an outdated database.
	Inherited Inheritance

	Arriving cluster.PartitionSet // followed in the log, while what came before is fetched from peers
	Held     cluster.PartitionSet // followed in the log, and complete
	Stale    cluster.PartitionSet // no longer followed, and not yet cleared away

	// Since is an index for each partition. An arriving one has had every effect after
	// it; a held one is exact from it on; a stale one has had no effect after it.
	Since [cluster.Partitions]logpos.Index
	// Incarnation counts how often a partition has been dropped, so that a late chunk of an earlier copy is not taken for
	// the present one.
	Incarnation [cluster.Partitions]uint32
	// Unchanged is tracked for the held partitions that are disputed.
	Unchanged Unchanged
	// BegunAfter is the index of cluster.Store.Repaired at the time when the database was empty. It tells
	// a replay of the whole log from an image of the disk from before that repair. Since format.Fourth.
	BegunAfter logpos.Index

	positionChecks
}

// HoldingAll is the state of a database that has all that a layout gives it.
func HoldingAll(layout uint64, assigned cluster.PartitionSet) *PartitionState {
	return &PartitionState{Layout: layout, Assigned: assigned, Held: assigned}
}

// Followed is the partitions whose effects are applied.
func (parts *PartitionState) Followed() cluster.PartitionSet { return parts.Held.Union(parts.Arriving) }

// has reports whether a partition can be read at an index.
func (parts *PartitionState) has(p cluster.Partition, at logpos.Index) bool {
	return parts.Held.Has(p) && parts.Since[p] <= at
}

// EndRebuild is for when all that the rebuild awaited can be read at an index.
func (parts *PartitionState) EndRebuild(applied logpos.Index) {
	parts.Rebuilding, parts.Inherited, parts.rebuiltFrom = false, Inheritance{}, parts.HighestSince(parts.Readable(applied))
}

// asSavedAt is the state for a batch that leaves the disk at an index. The disk runs behind the buffer, so a rebuild ends later there.
// Otherwise a crash would leave a database that lacks partitions, and that a forced recovery prefers to the previous one.
func (parts PartitionState) asSavedAt(index logpos.Index) *PartitionState {
	parts.Rebuilding = parts.Rebuilding || index < parts.rebuiltFrom
	return &parts
}

// Readable returns the partitions that can be read at an index.
func (parts *PartitionState) Readable(at logpos.Index) cluster.PartitionSet {
	readable := parts.Held
	for p, since := range &parts.Since { // it runs several times for each report, so after each entry
		if since > at {
			readable.Remove(cluster.Partition(p))
		}
	}
	return readable
}

// HeldIn returns the held partitions that an earlier state also held, in the same incarnation.
func (parts *PartitionState) HeldIn(earlier *PartitionState) cluster.PartitionSet {
	held := parts.Held.Intersect(earlier.Held)
	if parts.Incarnation == earlier.Incarnation {
		return held
	}
	return Filter(held, func(p cluster.Partition) bool { return parts.Incarnation[p] == earlier.Incarnation[p] })
}

// HighestSince returns the highest Since of some partitions.
func (parts *PartitionState) HighestSince(partitions cluster.PartitionSet) (highest logpos.Index) {
	for p := range partitions.All() {
		highest = max(highest, parts.Since[p])
	}
	return highest
}

// BeginArrival makes absent partitions arrive. Their effects after an index are applied.
func (parts *PartitionState) BeginArrival(partitions cluster.PartitionSet, applied logpos.Index) {
	if parts.Arriving.Len() == 0 {
		parts.ends = nil
	}
	parts.Arriving = parts.Arriving.Union(partitions)
	for p := range partitions.All() {
		parts.Since[p] = applied
	}
}

// Drop makes those of the partitions stale that are followed. They get no effect after an index.
func (parts *PartitionState) Drop(partitions cluster.PartitionSet, applied logpos.Index) {
	partitions = partitions.Intersect(parts.Followed())
	parts.Held, parts.Arriving, parts.Stale = parts.Held.Without(partitions), parts.Arriving.Without(partitions), parts.Stale.Union(partitions)
	parts.Inherited.Partitions = parts.Inherited.Partitions.Without(partitions)
	for p := range partitions.All() {
		parts.Since[p], parts.Unchanged[p] = applied, 0
		parts.Incarnation[p]++
	}
}

func (parts *PartitionState) fields(f *codec.Fields) {
	parts.Inherited.fields(f)
	parts.Unchanged.Field(f, 2)
	codec.UintField(f, 3, &parts.BegunAfter)
	codec.BoolField(f, 4, &parts.Inherited.ListsWrites)
}

func (parts *PartitionState) append(b []byte) []byte {
	b = codec.AppendBool(parts.Assigned.Append(codec.AppendUint(b, parts.Layout)), parts.Rebuilding)
	b = parts.Stale.Append(parts.Held.Append(parts.Arriving.Append(b)))
	b = codec.AppendFields(b, parts.fields)
	for p := range cluster.Partitions {
		b = codec.AppendUint(codec.AppendUint(b, parts.Since[p]), parts.Incarnation[p])
	}
	return parts.positionChecks.append(b)
}

func readPartitionState(r *codec.Reader) *PartitionState {
	parts := &PartitionState{Layout: r.Uint(), Assigned: cluster.ReadPartitionSet(r), Rebuilding: r.Bool()}
	parts.Arriving, parts.Held, parts.Stale = cluster.ReadPartitionSet(r), cluster.ReadPartitionSet(r), cluster.ReadPartitionSet(r)
	r.Fields(parts.fields)
	for p := range cluster.Partitions {
		parts.Since[p], parts.Incarnation[p] = logpos.Index(r.Uint()), uint32(r.Uint())
	}
	parts.positionChecks = readPositionChecks(r)
	return parts
}

// Partitions returns the present state of the partitions, which the caller must not change. See Amend.
func (d *DB) Partitions() *PartitionState { return d.amended.Load() }

// Amend publishes an edited copy of the partition state. It takes the buffer's lock. So a view either has the old
// state and a disk from which the edit has removed nothing, or the new state and a disk with all that was written
// before it.
func (d *DB) Amend(edit func(*PartitionState)) {
	d.buffer.BetweenSnapshots(func() {
		next := *d.Partitions()
		edit(&next)
		if next.Held.Intersect(next.Arriving).Union(next.Followed().Intersect(next.Stale)).Len() > 0 {
			panic(fmt.Sprintf("store: some partition is in two states: arriving %v, held %v, stale %v", next.Arriving, next.Held, next.Stale))
		}
		for p := range next.Followed().Without(d.Partitions().Followed()).All() {
			d.lastChanges.note(p, next.Since[p]) // any earlier entry may have changed it
		}
		d.amended.Store(&next)
	})
}

// Served is the partitions that can be read now.
func (d *DB) Served() cluster.PartitionSet { return d.Partitions().Readable(d.Applied().Index) }

// Only returns the set of one partition.
func Only(p cluster.Partition) (set cluster.PartitionSet) {
	set.Add(p)
	return set
}

// Filter returns those of some partitions for which a condition holds.
func Filter(among cluster.PartitionSet, holds func(cluster.Partition) bool) (set cluster.PartitionSet) {
	for p := range among.All() {
		if holds(p) {
			set.Add(p)
		}
	}
	return set
}

// Assignment is what the newest layout gives the store. One older than the database
// has obeyed, as after the loss of its file, must not take anything away.
func Assignment(c *cluster.Cluster, self cluster.Process, d *DB) (version uint64, assigned cluster.PartitionSet) {
	if d != nil {
		if parts := d.Partitions(); parts.Layout >= c.Version {
			return parts.Layout, parts.Assigned
		}
	}
	return c.Version, c.PartitionsOf(self)
}
