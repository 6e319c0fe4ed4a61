package store

import (
	"context"
	"fmt"
	"time"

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
	// strideLength is how long a long read works before it rests.
	strideLength = time.Millisecond
	// stepsPerLook spares most steps a look at the clock.
	stepsPerLook = 32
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
		if !rest(ctx, pinPoll) {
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

// stroll paces a long read by the time that it takes, which covers the disk as well as the processor.
type stroll struct {
	ctx         context.Context
	view        *view
	restPerWork int
	steps       int
	rested      time.Duration
}

func (v *view) stroll(ctx context.Context, restPerWork int) *stroll {
	return &stroll{ctx: ctx, view: v, restPerWork: restPerWork, rested: v.replica.clock.Monotonic()}
}

// step may rest. It fails once the reader has gone, or the replica wants to close.
func (s *stroll) step() error {
	if s.steps++; s.steps%stepsPerLook != 0 {
		return nil
	}
	r := s.view.replica
	if worked := r.clock.Monotonic() - s.rested; worked >= strideLength {
		time.Sleep(min(time.Duration(s.restPerWork)*worked, 2*maxRest))
		s.rested = r.clock.Monotonic()
	}
	if r.closing.Err() != nil {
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
