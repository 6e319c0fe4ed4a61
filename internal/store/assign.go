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
func (a *applier) obey(r *replica) {
	now, applied := a.clock.Monotonic(), r.applied().Index
	if before := r.holdings(); a.layout.Current().Version > before.layout {
		version, assigned := assignment(a.layout.Current(), a.self, r)
		r.amend(func(h *holdings) { h.layout, h.assigned = version, assigned })
		for p := range before.assigned.Without(assigned).All() {
			a.dropAt[p] = now + a.tuning.linger
		}
	}
	h := r.holdings()
	a.drop(r, h.arriving.Without(h.assigned), "the layout has taken them away")
	if h.rebuilding && h.assigned.Without(h.readable(applied)).Len() == 0 {
		r.amend(func(h *holdings) { h.rebuilding = false })
	}
}

func (a *applier) drop(r *replica, partitions cluster.PartitionSet, why any) {
	if applied := r.applied().Index; partitions.Len() > 0 {
		r.amend(func(h *holdings) { h.drop(partitions, applied) })
		a.log.Info("dropping partitions", "partitions", partitions, "why", why)
	}
}

// subscribe begins the arrival of the assigned partitions that the log has begun to feed.
func (a *applier) subscribe(r *replica, feed cluster.PartitionSet) {
	h := r.holdings()
	if wanted := h.assigned.Intersect(feed).Without(h.fed()).Without(h.stale); wanted.Len() > 0 {
		applied := r.applied().Index
		r.amend(func(h *holdings) { h.beginArrival(wanted, applied) })
		a.log.Info("acquiring partitions", "partitions", wanted, "since", applied)
	}
}

// condemnation asks the applier to drop a partition that is wrong.
type condemnation struct {
	partition cluster.Partition
	why       error
	done      chan struct{}
}

// condemnPartition stops serving a partition, forgets all of it, and has it fetched
// afresh while the others serve. It refuses unless a peer offers the partition.
// Sources, if there are any, are the only peers to use, until the store restarts.
func (s *Server) condemnPartition(ctx context.Context, p cluster.Partition, why error, sources ...cluster.Process) error {
	r, err := s.databases.serving()
	if err != nil {
		return err
	}
	if !r.served().Has(p) {
		return errNotOwned(p)
	}
	holders := s.peers.holders(only(p))
	if len(sources) > 0 {
		holders = slices.DeleteFunc(holders, func(peer cluster.Process) bool { return !slices.Contains(sources, peer) })
	}
	if _, _, err := s.peers.survey(ctx, holders, only(p), r.applied().Index); err != nil {
		return fmt.Errorf("partition %d is kept as it is: %w", p, err)
	}
	s.receiver.trustOnly(p, sources)
	c := condemnation{p, why, make(chan struct{})}
	select {
	case s.applier.condemnations <- c:
		<-c.done
		return nil
	case <-ctx.Done():
		return errors.Join(errClosing, ctx.Err())
	}
}
