package store

import (
	"holdout/internal/cluster"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/db"
)

// remnants returns the partitions of which a crash, a rebuild or a recovery could bring back an earlier copy: from the
// last flush, from a checkpoint or from the previous database. It does no I/O, since every report has them.
//
// Invariant: only its ruling keeps a losing copy out of service, so the ruling must name every store with a remnant, and
// outlast that. The scrub passes over or clears a store on its digest, or on its report that it has nothing of the partition.
func (s *Server) remnants(d *db.DB, parts *db.PartitionState) cluster.PartitionSet {
	if s.databases.MayHavePrevious() {
		return cluster.AllPartitions()
	}
	durable := d.DurablePartitions()
	return durable.Held.Without(parts.HeldIn(durable)).Union(droppedSinceCheckpoints(d, parts))
}

// suspectRemnants returns those remnants of which the store gives no digest, and which it reports as still to be dropped.
func (s *Server) suspectRemnants(d *db.DB, parts *db.PartitionState) cluster.PartitionSet {
	suspected := s.layout.Current().Suspected(s.self)
	if suspected.Len() == 0 {
		return suspected
	}
	return s.remnants(d, parts).Intersect(suspected)
}

func droppedSinceCheckpoints(d *db.DB, parts *db.PartitionState) (dropped cluster.PartitionSet) {
	for _, c := range checkpoint.Of(d).List() {
		dropped = dropped.Union(c.Partitions.Without(parts.Readable(c.At.Index)))
	}
	return dropped
}

// dropSuspectCheckpoints has the checkpoints deleted if they keep a copy that the store has dropped, and that may be
// wrong. A ruling that trusts the store's present copy says nothing for an earlier one.
func (a *applier) dropSuspectCheckpoints(d *db.DB) {
	own, placed := a.layout.Current().Store(a.self)
	if !placed {
		return
	}
	if ruled := own.Suspect.Union(own.Trusted); ruled.Len() > 0 && droppedSinceCheckpoints(d, d.Partitions()).Intersect(ruled).Len() > 0 {
		checkpoint.Of(d).Distrust()
	}
}
