package planner

import (
	"holdout/internal/cluster"
	"holdout/internal/wire"
)

// fits reports whether a store has room for more partitions, and for half as much again, to compact them in.
// It must keep its headroom too, and half as much again, or a move would stop the writes to those partitions.
func fits(reports map[cluster.Process]wire.Report, name cluster.Process, partitions int) bool {
	r, each := reports[name], partitionBytes(reports, name.Place())
	more := each * uint64(partitions)
	after := wire.Report{Bytes: max(r.Bytes, each*uint64(r.Serves.Len())) + more} // r.Bytes lacks what has come since the last flush
	return r.Room >= (more+after.Headroom())*3/2
}

// partitionBytes estimates the size of a partition. Keys are spread evenly, so it is the average at the site,
// or in the cluster if the site has none yet.
func partitionBytes(reports map[cluster.Process]wire.Report, site string) uint64 {
	for _, anywhere := range []bool{false, true} {
		var bytes, held uint64
		for name, r := range reports {
			if (anywhere || name.Place() == site) && r.Serves.Len() > 0 {
				bytes, held = bytes+r.Bytes, held+uint64(r.Serves.Len())
			}
		}
		if held > 0 {
			return bytes / held
		}
	}
	return 0
}

// arriving counts the partitions that a store has been given, and does not serve yet.
func arriving(store cluster.Store, r wire.Report) int {
	return store.Partitions.Without(store.Going).Without(r.Serves).Len()
}
