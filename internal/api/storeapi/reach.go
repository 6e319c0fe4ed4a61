package storeapi

import (
	"cmp"
	"holdout/internal/logpos"
	"maps"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/storage/backupfile"
)

// A RecoverableRange is some partitions that a store can give, exactly, as of any index in a range.
type RecoverableRange struct {
	From       logpos.Index         `json:"From"`
	Through    backupfile.Moment    `json:"Through"`
	Partitions cluster.PartitionSet `json:"Partitions"`
}

// Has reports whether an index is within the range.
func (r RecoverableRange) Has(at logpos.Index) bool { return r.From <= at && at <= r.Through.Index }

// Common finds the latest moment at which some stores have every partition, each from one
// of its ranges, and says which partitions each has then. The shares are nil if there is none.
func Common(stores map[cluster.Process][]RecoverableRange) (at backupfile.Moment, shares map[cluster.Process]Share) {
	var ends []backupfile.Moment
	for _, p := range slices.Sorted(maps.Keys(stores)) {
		for _, reach := range stores[p] {
			ends = append(ends, reach.Through)
		}
	}
	slices.SortStableFunc(ends, func(a, b backupfile.Moment) int { return cmp.Compare(b.Index, a.Index) })
	for _, end := range slices.Compact(ends) {
		if shares := sharesAt(stores, end.Index); shares != nil {
			return end, shares
		}
	}
	return backupfile.Moment{}, nil
}

// sharesAt takes from each store the reach that has most of what no other store has.
func sharesAt(stores map[cluster.Process][]RecoverableRange, at logpos.Index) map[cluster.Process]Share {
	var once, twice, taken cluster.PartitionSet
	for _, reaches := range stores {
		var has cluster.PartitionSet
		for _, reach := range reaches {
			if reach.Has(at) {
				has = has.Union(reach.Partitions)
			}
		}
		once, twice = once.Union(has), twice.Union(once.Intersect(has))
	}
	worth := func(set cluster.PartitionSet) int { return set.Without(twice).Len()*cluster.Partitions + set.Len() }
	shares := map[cluster.Process]Share{}
	for p, reaches := range stores {
		for _, reach := range reaches {
			if reach.Has(at) && worth(reach.Partitions) > worth(shares[p].Partitions) {
				shares[p] = Share{at, reach.Partitions}
			}
		}
		taken = taken.Union(shares[p].Partitions)
	}
	if taken != cluster.AllPartitions() {
		return nil
	}
	return shares
}
