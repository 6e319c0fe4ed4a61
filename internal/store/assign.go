package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/store/db"
	"holdout/internal/store/storedir"
	"holdout/internal/store/transfer"
)

// Only the applier changes which partitions are followed, and only between entries.
// So it knows the very index at which each begins or ends.

// obey takes up a new layout, and drops the arriving partitions that it has taken away.
// A held one leaves the reports at once, but stays as successor.go says.
func (a *applier) obey(d *db.DB) {
	now, applied := a.Clock.Monotonic(), d.Applied().Index
	if before := d.Partitions(); a.layout.Current().Version > before.Layout {
		version, assigned := db.Assignment(a.layout.Current(), a.self, d)
		d.Amend(func(parts *db.PartitionState) { parts.Layout, parts.Assigned = version, assigned })
		for p := range before.Assigned.Without(assigned).All() {
			a.dropAt[p] = now + a.Tuning.Linger
		}
	}
	if layout := a.layout.Current(); layout.Version >= d.Partitions().Layout {
		d.TrackChanges(layout.Disputed, layout.Format)
	}
	if repaired := a.databases.LastRepair(); applied <= db.Genesis && d.Partitions().BegunAfter != repaired {
		d.Amend(func(parts *db.PartitionState) { parts.BegunAfter = repaired })
	}
	parts := d.Partitions()
	a.drop(d, parts.Arriving.Without(parts.Assigned), "the layout has taken them away")
	if parts.Rebuilding && !parts.Inherited.Unverified && a.awaitedByRebuild(parts).Without(parts.Readable(applied)).Len() == 0 {
		d.Amend(func(parts *db.PartitionState) { parts.EndRebuild(applied) })
	}
}

// awaitedByRebuild is the partitions without which a rebuild does not end. A catch-up goes on without the disputed
// ones in which the store is no party. Those arrive once the dispute is decided, as at a store that never left.
func (a *applier) awaitedByRebuild(parts *db.PartitionState) cluster.PartitionSet {
	if parts.Inherited.Partitions.Len() == 0 {
		return parts.Assigned
	}
	layout := a.layout.Current()
	return parts.Assigned.Without(layout.Disputed.Without(parts.Inherited.Partitions).Without(layout.Suspected(a.self)))
}

func (a *applier) drop(d *db.DB, partitions cluster.PartitionSet, why any) {
	if applied := d.Applied().Index; partitions.Len() > 0 {
		d.Amend(func(parts *db.PartitionState) { parts.Drop(partitions, applied) })
		a.Log.Info("dropping partitions", "partitions", partitions, "why", why)
	}
}

// subscribe begins the arrival of the assigned partitions that the log has begun to send.
func (a *applier) subscribe(d *db.DB, feed cluster.PartitionSet) {
	parts := d.Partitions()
	if wanted := parts.Assigned.Intersect(feed).Without(parts.Followed()).Without(parts.Stale); wanted.Len() > 0 {
		applied := d.Applied().Index
		d.Amend(func(parts *db.PartitionState) { parts.BeginArrival(wanted, applied) })
		a.Log.Info("acquiring partitions", "partitions", wanted, "since", applied)
	}
}

// quarantine asks the applier to drop a partition that is wrong.
type quarantine struct {
	partition cluster.Partition
	why       error
	done      chan struct{}
}

// quarantinePartition stops serving a partition, forgets all of it, and has it fetched
// afresh while the others serve. It refuses unless a peer has the partition on its disk, in the same history.
// Sources, if there are any, are the only peers to use, until the store restarts.
func (s *Server) quarantinePartition(ctx context.Context, p cluster.Partition, why error, sources ...cluster.Process) error {
	d, err := s.databases.Serving()
	if err != nil {
		return err
	}
	if !d.Served().Has(p) {
		return db.NotOwnedError(p)
	}
	holders := s.peers.Holders(db.Only(p))
	if len(sources) > 0 {
		holders = slices.DeleteFunc(holders, func(peer cluster.Process) bool { return !slices.Contains(sources, peer) })
	}
	suspect := storedir.Contents{At: d.Applied().Position, Partitions: db.Only(p)}
	if suspect.Unproved(s.peers.FindSuccessors(ctx, transfer.SuccessorSearch{Of: suspect, Among: holders})).Len() > 0 {
		return fmt.Errorf("partition %d is kept as it is: none of %v proves that it has it on its disk, with all up to %v", p, holders, suspect.At)
	}
	s.receiver.TrustOnly(p, sources)
	c := quarantine{p, why, make(chan struct{})}
	select {
	case s.applier.quarantines <- c:
		<-c.done
		return nil
	case <-ctx.Done():
		return errors.Join(db.ErrClosing, ctx.Err())
	}
}
