package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"holdout/internal/cluster"
)

// Only the applier changes which partitions are fed, and only between entries.
// So it knows the very index at which each begins or ends.

// obey takes up a new layout, and drops the arriving partitions that it has taken away.
// A held one leaves the reports at once, but stays as successor.go says.
func (a *applier) obey(d *DB) {
	now, applied := a.clock.Monotonic(), d.applied().Index
	if before := d.Partitions(); a.layout.Current().Version > before.layout {
		version, assigned := assignment(a.layout.Current(), a.self, d)
		d.amend(func(parts *PartitionState) { parts.layout, parts.assigned = version, assigned })
		for p := range before.assigned.Without(assigned).All() {
			a.dropAt[p] = now + a.tuning.linger
		}
	}
	parts := d.Partitions()
	a.drop(d, parts.arriving.Without(parts.assigned), "the layout has taken them away")
	if parts.rebuilding && parts.assigned.Without(parts.readable(applied)).Len() == 0 {
		d.amend(func(parts *PartitionState) { parts.rebuilding = false })
	}
}

func (a *applier) drop(d *DB, partitions cluster.PartitionSet, why any) {
	if applied := d.applied().Index; partitions.Len() > 0 {
		d.amend(func(parts *PartitionState) { parts.drop(partitions, applied) })
		a.log.Info("dropping partitions", "partitions", partitions, "why", why)
	}
}

// subscribe begins the arrival of the assigned partitions that the log has begun to feed.
func (a *applier) subscribe(d *DB, feed cluster.PartitionSet) {
	parts := d.Partitions()
	if wanted := parts.assigned.Intersect(feed).Without(parts.followed()).Without(parts.stale); wanted.Len() > 0 {
		applied := d.applied().Index
		d.amend(func(parts *PartitionState) { parts.beginArrival(wanted, applied) })
		a.log.Info("acquiring partitions", "partitions", wanted, "since", applied)
	}
}

// quarantine asks the applier to drop a partition that is wrong.
type quarantine struct {
	partition cluster.Partition
	why       error
	done      chan struct{}
}

// quarantinePartition stops serving a partition, forgets all of it, and has it fetched
// afresh while the others serve. It refuses unless a peer offers the partition.
// Sources, if there are any, are the only peers to use, until the store restarts.
func (s *Server) quarantinePartition(ctx context.Context, p cluster.Partition, why error, sources ...cluster.Process) error {
	d, err := s.databases.serving()
	if err != nil {
		return err
	}
	if !d.served().Has(p) {
		return NotOwnedError(p)
	}
	holders := s.peers.holders(Only(p))
	if len(sources) > 0 {
		holders = slices.DeleteFunc(holders, func(peer cluster.Process) bool { return !slices.Contains(sources, peer) })
	}
	if _, _, err := s.peers.survey(ctx, holders, Only(p), d.applied().Index); err != nil {
		return fmt.Errorf("partition %d is kept as it is: %w", p, err)
	}
	s.receiver.trustOnly(p, sources)
	c := quarantine{p, why, make(chan struct{})}
	select {
	case s.applier.quarantines <- c:
		<-c.done
		return nil
	case <-ctx.Done():
		return errors.Join(errClosing, ctx.Err())
	}
}
