package store

import (
	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/voting"
)

// PartitionState says what a database has of each partition. A partition goes round:
//
//	absent -> arriving -> held -> stale -> absent
//	              `----------------^
//
// A published value never changes. It reaches the disk with the next batch, so no
// batch is durable without the holdings under which it was made.
type PartitionState struct {
	layout   uint64               // the newest version that the store has obeyed
	assigned cluster.PartitionSet // by that layout
	// rebuilding is set from the start of a copy of everything until all that is
	// assigned can be read. Meanwhile the store serves nothing.
	rebuilding bool

	arriving cluster.PartitionSet // followed in the log, while what came before is fetched from peers
	held     cluster.PartitionSet // followed in the log, and complete
	stale    cluster.PartitionSet // no longer followed, and not yet cleared away

	// since is an index for each partition. An arriving one has had every effect after
	// it; a held one is exact from it on; a stale one has had no effect after it.
	since [cluster.Partitions]voting.Index
	// incarnation counts a partition's drops, to tell one stay from the next.
	incarnation [cluster.Partitions]uint32

	positionChecks
}

// HoldingAll is the holdings of a database that has all that a layout gives it.
func HoldingAll(layout uint64, assigned cluster.PartitionSet) *PartitionState {
	return &PartitionState{layout: layout, assigned: assigned, held: assigned}
}

// followed is the partitions whose effects are applied.
func (parts *PartitionState) followed() cluster.PartitionSet { return parts.held.Union(parts.arriving) }

// has reports whether a partition can be read at an index.
func (parts *PartitionState) has(p cluster.Partition, at voting.Index) bool {
	return parts.held.Has(p) && parts.since[p] <= at
}

func (parts *PartitionState) readable(at voting.Index) cluster.PartitionSet {
	return Filter(parts.held, func(p cluster.Partition) bool { return parts.has(p, at) })
}

// heldIn is the held partitions that some earlier holdings had too, in the same stay.
func (parts *PartitionState) heldIn(earlier *PartitionState) cluster.PartitionSet {
	return Filter(parts.held.Intersect(earlier.held), func(p cluster.Partition) bool { return parts.incarnation[p] == earlier.incarnation[p] })
}

func (parts *PartitionState) highestSince(partitions cluster.PartitionSet) (highest voting.Index) {
	for p := range partitions.All() {
		highest = max(highest, parts.since[p])
	}
	return highest
}

func (parts *PartitionState) beginArrival(partitions cluster.PartitionSet, applied voting.Index) {
	if parts.arriving.Len() == 0 {
		parts.ends = nil
	}
	parts.arriving = parts.arriving.Union(partitions)
	for p := range partitions.All() {
		parts.since[p] = applied
	}
}

func (parts *PartitionState) drop(partitions cluster.PartitionSet, applied voting.Index) {
	partitions = partitions.Intersect(parts.followed())
	parts.held, parts.arriving, parts.stale = parts.held.Without(partitions), parts.arriving.Without(partitions), parts.stale.Union(partitions)
	for p := range partitions.All() {
		parts.since[p] = applied
		parts.incarnation[p]++
	}
}

func (parts *PartitionState) append(b []byte) []byte {
	b = codec.AppendBool(parts.assigned.Append(codec.AppendUint(b, parts.layout)), parts.rebuilding)
	b = parts.stale.Append(parts.held.Append(parts.arriving.Append(b)))
	for p := range cluster.Partitions {
		b = codec.AppendUint(codec.AppendUint(b, parts.since[p]), parts.incarnation[p])
	}
	return parts.positionChecks.append(b)
}

func readPartitionState(r *codec.Reader) *PartitionState {
	parts := &PartitionState{layout: r.Uint(), assigned: cluster.ReadPartitionSet(r), rebuilding: r.Bool()}
	parts.arriving, parts.held, parts.stale = cluster.ReadPartitionSet(r), cluster.ReadPartitionSet(r), cluster.ReadPartitionSet(r)
	for p := range cluster.Partitions {
		parts.since[p], parts.incarnation[p] = voting.Index(r.Uint()), uint32(r.Uint())
	}
	parts.positionChecks = readPositionChecks(r)
	return parts
}

func (d *DB) Partitions() *PartitionState { return d.amended.Load() }

// amend publishes edited holdings. It takes the window's lock, so a view sees them
// either before the edit, with a disk that has lost nothing to it, or after, with
// a disk that has all that was written before it.
func (d *DB) amend(edit func(*PartitionState)) {
	d.buffer.mu.Lock()
	defer d.buffer.mu.Unlock()
	next := *d.Partitions()
	edit(&next)
	d.amended.Store(&next)
}

// served is the partitions that can be read now.
func (d *DB) served() cluster.PartitionSet { return d.Partitions().readable(d.applied().Index) }

func Only(p cluster.Partition) (set cluster.PartitionSet) {
	set.Add(p)
	return set
}

func Filter(among cluster.PartitionSet, holds func(cluster.Partition) bool) (set cluster.PartitionSet) {
	for p := range among.All() {
		if holds(p) {
			set.Add(p)
		}
	}
	return set
}

// assignment is what the newest layout gives the store. One older than the database
// has obeyed, as after the loss of its file, must not take anything away.
func assignment(c *cluster.Cluster, self cluster.Process, d *DB) (version uint64, assigned cluster.PartitionSet) {
	if d != nil {
		if parts := d.Partitions(); parts.layout >= c.Version {
			return parts.layout, parts.assigned
		}
	}
	return c.Version, c.PartitionsOf(self)
}
