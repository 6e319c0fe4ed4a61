package store

import (
	"context"
	"fmt"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/voting"
)

// Backups and scrubs read several stores at one position, without stopping any.
// Whoever asks names a position that is at most a moment old. A store that is
// behind waits for it, and one that is ahead finds it in its window.

const (
	// pinPatience is the default lag bound: a store further behind is no current copy.
	pinPatience = 5 * time.Second
	pinPoll     = 5 * time.Millisecond
)

// viewWhenReached opens a view of exactly one index, which has all the partitions.
func (s *Server) viewWhenReached(ctx context.Context, at voting.Index, partitions cluster.PartitionSet) (*view, error) {
	for deadline := s.clock.Monotonic() + pinPatience; ; {
		r, err := s.serving()
		if err != nil {
			return nil, err
		}
		if r.applied().Index >= at || s.clock.Monotonic() >= deadline {
			return r.viewOf(at, partitions)
		}
		if !clock.Sleep(ctx, pinPoll) {
			return nil, context.Cause(ctx)
		}
	}
}

func (r *replica) viewOf(at voting.Index, partitions cluster.PartitionSet) (*view, error) {
	v, err := r.view(at)
	if err != nil {
		return nil, err
	}
	for p := range partitions.All() {
		if !v.has(p) {
			v.close()
			return nil, fmt.Errorf("the store does not hold partition %d at index %d", p, at)
		}
	}
	return v, nil
}

// stroll is a long read of a view.
type stroll struct {
	ctx    context.Context
	view   *view
	stride *stride
}

func (v *view) stroll(ctx context.Context, restPerWork int) *stroll {
	return &stroll{ctx: ctx, view: v, stride: v.replica.stride(restPerWork)}
}

// step may rest. It fails once the reader has gone, or the replica wants to close.
func (s *stroll) step() error {
	if !s.stride.step() {
		return nil
	}
	if s.view.replica.closing.Err() != nil {
		return errClosing
	}
	return s.ctx.Err()
}

// through visits every record of a partition, as walkPartition does.
func (s *stroll) through(p cluster.Partition, visit func(key []byte, r record) error) error {
	var failure error
	err := s.view.walkPartition(p, func(key []byte, r record) bool {
		if failure = s.step(); failure == nil {
			failure = visit(key, r)
		}
		return failure == nil
	})
	if err != nil {
		return err
	}
	return failure
}
