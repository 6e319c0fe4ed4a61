package store

import (
	"context"
	"time"

	"holdout/internal/cluster"
)

// A layout alone never deletes data. It may rest on a report from a disk that has
// died since, or stem from a cluster file that was written by hand. So a partition
// that it has taken away first lingers, for the reads that are on their way. Then it
// is followed and offered like any other, until some store that is to keep it says
// that it has it on its disk, and is as far in the log as this one.

// successorSearch is the follower's. One search runs at a time.
type successorSearch struct {
	running bool
	nextAt  time.Duration
	warned  bool            // of the partitions that are being kept now
	found   chan succession // has room for the one
}

// succession is what a search has found.
type succession struct {
	askedAt      time.Duration
	safe, unsafe cluster.PartitionSet
}

// lingered is the held partitions that the layout has taken away, and that had lingered by some time.
func (f *follower) lingered(r *replica, by time.Duration) cluster.PartitionSet {
	h := r.holdings()
	return where(h.held.Without(h.assigned), func(p cluster.Partition) bool { return by >= f.dropAt[p] })
}

func (f *follower) seekSuccessors(ctx context.Context, r *replica) {
	now := f.clock.Monotonic()
	leaving := f.lingered(r, now)
	if leaving.Len() == 0 || f.search.running || now < f.search.nextAt {
		return
	}
	f.search.running = true
	go func() {
		unsafe := leaving
		for a := range f.askAll(ctx, f.holders(leaving), r.applied().Index) {
			if a.refusal == nil {
				unsafe = unsafe.Without(a.durable)
			}
			if unsafe.Len() == 0 {
				break
			}
		}
		f.search.found <- succession{now, leaving.Without(unsafe), unsafe}
	}()
}

// handOn drops what a search has found a successor for, unless a layout has given it back meanwhile.
func (f *follower) handOn(found succession) {
	if r := f.replica.Load(); r != nil && r.condemned() == nil {
		f.obey(r)
		f.drop(r, found.safe.Intersect(f.lingered(r, found.askedAt)), "the layout has taken them away, and another store has them")
	}
	if found.unsafe.Len() > 0 && !f.search.warned {
		f.log.Warn("keeping partitions that the layout has taken away, until another store has them", "partitions", found.unsafe)
	}
	f.search.running, f.search.warned, f.search.nextAt = false, found.unsafe.Len() > 0, f.clock.Monotonic()+f.tuning.copyRetry
}
