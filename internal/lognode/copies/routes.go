package copies

import (
	"math"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/voting"
)

// switchMargin is how far a copy must be ahead, in log time, to take a
// partition from one that is nearer or has it already. It is well above the
// interval of reports, whose timing would otherwise decide.
const switchMargin = engine.Time(250 * time.Millisecond)

// Routes says which store answers for each partition. It never changes, so it
// can be shared.
type Routes struct {
	// Stores lists the stores that answer for some partition.
	Stores []cluster.Process
	// Applied is the position that all of them have reached.
	Applied voting.Index
	// Uncovered holds the partitions with no serving copy in touch. They are
	// routed to the own site, in hope.
	Uncovered cluster.PartitionSet

	number [cluster.Partitions]uint8 // into Stores
}

// Routes picks for each partition the own site's store, unless it is dead or
// well behind another copy. previous may be nil.
func (t *Table) Routes(now voting.Time, previous *Routes) *Routes {
	r := &Routes{Applied: math.MaxUint64}
	for p := range cluster.AllPartitions().All() {
		var incumbent cluster.Process
		if previous != nil {
			incumbent = previous.StoreOf(p)
		}
		chosen := t.choose(now, p, incumbent)
		if chosen == nil {
			r.Uncovered.Add(p)
			chosen = owner(t.sites[0], p)
		}
		number := slices.Index(r.Stores, chosen.name)
		if number < 0 {
			number = len(r.Stores)
			r.Stores = append(r.Stores, chosen.name)
		}
		r.number[p] = uint8(number)
		r.Applied = min(r.Applied, chosen.report.Applied.Index)
	}
	return r
}

// choose compares copies by the log time that they have reached. That finds the
// slow as well as the dead, and favours near sites, whose reports are fresher.
func (t *Table) choose(now voting.Time, p cluster.Partition, incumbent cluster.Process) *store {
	var best *store
	for _, site := range t.sites {
		if s := owner(site, p); s.serving(now) && (best == nil || s.report.Time > best.report.Time) {
			best = s
		}
	}
	for _, s := range []*store{owner(t.sites[0], p), t.byName[incumbent]} {
		if s != nil && s.serving(now) && s.report.Time+switchMargin >= best.report.Time {
			return s
		}
	}
	return best
}

// StoreOf is the store that answers for p.
func (r *Routes) StoreOf(p cluster.Partition) cluster.Process { return r.Stores[r.number[p]] }

// PartitionsOf is the set that one of Stores answers for.
func (r *Routes) PartitionsOf(name cluster.Process) cluster.PartitionSet {
	var set cluster.PartitionSet
	for p := range cluster.AllPartitions().All() {
		if r.StoreOf(p) == name {
			set.Add(p)
		}
	}
	return set
}

// Share is the part of a list of keys that one store answers for.
type Share struct {
	Store cluster.Process
	Keys  [][]byte
	Slots []uint32 // each key's place in the list
}

// Split divides keys among their stores.
func (r *Routes) Split(keys [][]byte) []Share {
	shares := make([]Share, len(r.Stores))
	for slot, key := range keys {
		number := r.number[cluster.PartitionOf(key)]
		share := &shares[number]
		if share.Keys == nil {
			likely := len(keys)/len(shares) + 8
			*share = Share{r.Stores[number], make([][]byte, 0, likely), make([]uint32, 0, likely)}
		}
		share.Keys = append(share.Keys, key)
		share.Slots = append(share.Slots, uint32(slot))
	}
	return slices.DeleteFunc(shares, func(s Share) bool { return s.Keys == nil })
}
