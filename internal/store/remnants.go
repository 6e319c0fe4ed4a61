package store

import (
	"holdout/internal/cluster"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/db"
)

// suspectRemnants returns the suspect partitions of which a crash, a rebuild or a recovery could bring back an earlier
// copy: from the last flush, from a checkpoint or from the previous database.
//
// Invariant: only its ruling keeps a losing copy out of service, so the ruling must outlast every remnant. The scrub
// ends it on the store's digest, or on its report that it has nothing of the partition. The store gives neither for these.
func (s *Server) suspectRemnants(d *db.DB, parts *db.PartitionState) cluster.PartitionSet {
	suspected := s.layout.Current().Suspected(s.self)
	if suspected.Len() == 0 || s.Dir.HasPrevious() {
		return suspected
	}
	durable := d.DurablePartitions()
	return durable.Held.Without(parts.HeldIn(durable)).Union(droppedSinceCheckpoints(d, parts)).Intersect(suspected)
}

func droppedSinceCheckpoints(d *db.DB, parts *db.PartitionState) (dropped cluster.PartitionSet) {
	for _, past := range checkpoint.Of(d).Ranges() {
		dropped = dropped.Union(past.Partitions.Without(parts.Readable(past.From)))
	}
	return dropped
}

// dropSuspectCheckpoints has the checkpoints deleted if they keep a suspect copy that the store has dropped.
func (a *applier) dropSuspectCheckpoints(d *db.DB) {
	suspected := a.layout.Current().Suspected(a.self)
	if suspected.Len() > 0 && droppedSinceCheckpoints(d, d.Partitions()).Intersect(suspected).Len() > 0 {
		checkpoint.Of(d).Distrust()
	}
}
