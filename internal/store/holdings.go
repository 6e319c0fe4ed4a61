package store

import (
	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/voting"
)

// holdings says what a database has of each partition. A partition goes round:
//
//	absent -> arriving -> held -> stale -> absent
//	              `----------------^
//
// A published value never changes. It reaches the disk with the next batch, so no
// batch is durable without the holdings under which it was made.
type holdings struct {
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
	// tenure counts a partition's drops, to tell one stay from the next.
	tenure [cluster.Partitions]uint32

	crossings
}

// holdingAll is the holdings of a database that has all that a layout gives it.
func holdingAll(layout uint64, assigned cluster.PartitionSet) *holdings {
	return &holdings{layout: layout, assigned: assigned, held: assigned}
}

// fed is the partitions whose effects are applied.
func (h *holdings) fed() cluster.PartitionSet { return h.held.Union(h.arriving) }

// has reports whether a partition can be read at an index.
func (h *holdings) has(p cluster.Partition, at voting.Index) bool {
	return h.held.Has(p) && h.since[p] <= at
}

func (h *holdings) readable(at voting.Index) cluster.PartitionSet {
	return where(h.held, func(p cluster.Partition) bool { return h.has(p, at) })
}

// heldIn is the held partitions that some earlier holdings had too, in the same stay.
func (h *holdings) heldIn(earlier *holdings) cluster.PartitionSet {
	return where(h.held.Intersect(earlier.held), func(p cluster.Partition) bool { return h.tenure[p] == earlier.tenure[p] })
}

func (h *holdings) highestSince(partitions cluster.PartitionSet) (highest voting.Index) {
	for p := range partitions.All() {
		highest = max(highest, h.since[p])
	}
	return highest
}

func (h *holdings) beginArrival(partitions cluster.PartitionSet, applied voting.Index) {
	if h.arriving.Len() == 0 {
		h.ends = nil
	}
	h.arriving = h.arriving.Union(partitions)
	for p := range partitions.All() {
		h.since[p] = applied
	}
}

func (h *holdings) drop(partitions cluster.PartitionSet, applied voting.Index) {
	partitions = partitions.Intersect(h.fed())
	h.held, h.arriving, h.stale = h.held.Without(partitions), h.arriving.Without(partitions), h.stale.Union(partitions)
	for p := range partitions.All() {
		h.since[p] = applied
		h.tenure[p]++
	}
}

func (h *holdings) append(b []byte) []byte {
	b = codec.AppendBool(h.assigned.Append(codec.AppendUint(b, h.layout)), h.rebuilding)
	b = h.stale.Append(h.held.Append(h.arriving.Append(b)))
	for p := range cluster.Partitions {
		b = codec.AppendUint(codec.AppendUint(b, h.since[p]), h.tenure[p])
	}
	return h.crossings.append(b)
}

func readHoldings(r *codec.Reader) *holdings {
	h := &holdings{layout: r.Uint(), assigned: cluster.ReadPartitionSet(r), rebuilding: r.Bool()}
	h.arriving, h.held, h.stale = cluster.ReadPartitionSet(r), cluster.ReadPartitionSet(r), cluster.ReadPartitionSet(r)
	for p := range cluster.Partitions {
		h.since[p], h.tenure[p] = voting.Index(r.Uint()), uint32(r.Uint())
	}
	h.crossings = readCrossings(r)
	return h
}

func (r *replica) holdings() *holdings { return r.amended.Load() }

// amend publishes edited holdings. It takes the window's lock, so a view sees them
// either before the edit, with a disk that has lost nothing to it, or after, with
// a disk that has all that was written before it.
func (r *replica) amend(edit func(*holdings)) {
	r.window.mu.Lock()
	defer r.window.mu.Unlock()
	next := *r.holdings()
	edit(&next)
	r.amended.Store(&next)
}

// served is the partitions that can be read now.
func (r *replica) served() cluster.PartitionSet { return r.holdings().readable(r.applied().Index) }

func only(p cluster.Partition) (set cluster.PartitionSet) {
	set.Add(p)
	return set
}

func where(among cluster.PartitionSet, holds func(cluster.Partition) bool) (set cluster.PartitionSet) {
	for p := range among.All() {
		if holds(p) {
			set.Add(p)
		}
	}
	return set
}

// assignment is what the newest layout gives the store. One older than the database
// has obeyed, as after the loss of its file, must not take anything away.
func assignment(c *cluster.Cluster, self cluster.Process, r *replica) (version uint64, assigned cluster.PartitionSet) {
	if r != nil {
		if h := r.holdings(); h.layout >= c.Version {
			return h.layout, h.assigned
		}
	}
	return c.Version, c.PartitionsOf(self)
}
