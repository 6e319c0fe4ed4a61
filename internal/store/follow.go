package store

import (
	"context"
	"fmt"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/transport"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

const (
	maxQueuedApplies = 32
	followerTick     = 50 * time.Millisecond
	// genesis is the first entry of every log. The state after it is empty.
	genesis voting.Index = 1
)

// follower is the one goroutine that applies what the log sends, and decides for which
// partitions. When the log cannot feed the database any more, it begins another.
type follower struct {
	*Server
	base       voting.Index                      // as the log last told
	nextCopy   time.Duration                     // no attempt at a rebuild before this time
	unsupplied int                               // attempts in a row that found no source for some partition
	settled    bool                              // what a finished rebuild leaves behind has been cleared away
	dropAt     [cluster.Partitions]time.Duration // at the earliest, of those that the layout has taken away
	search     successorSearch
}

func newFollower(s *Server) *follower {
	return &follower{Server: s, search: successorSearch{found: make(chan succession, 1)}}
}

// queueApply makes the log wait for a store that is merely busy. One that is
// looking for sources may not look at its queue for long, and the log sends again.
func (s *Server) queueApply(ctx context.Context, m *wire.Apply) {
	ticker := time.NewTicker(followerTick)
	defer ticker.Stop()
	for {
		select {
		case s.applies <- m:
			return
		case <-ticker.C:
			if s.progress.active.Load() {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

func (f *follower) run(ctx context.Context) {
	ticker := time.NewTicker(followerTick)
	defer ticker.Stop()
	for {
		select {
		case m := <-f.applies:
			if f.follow(ctx, m) {
				f.wake()
				f.network.Send(f.ownLog(), transport.Control, wire.Encode(f.report()))
			}
		case c := <-f.condemnations:
			if r := f.replica.Load(); r != nil {
				f.drop(r, only(c.partition), c.why)
			}
			close(c.done)
		case found := <-f.search.found:
			f.handOn(found)
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if err := f.repair(ctx); err != nil {
			f.fail(err)
			return
		}
	}
}

// follow applies those of the entries that come next, and reports whether there
// were any. Earlier ones are repeats, or come from a log that was rolled back
// and is behind us. After a gap the log starts again from our next report.
func (f *follower) follow(ctx context.Context, m *wire.Apply) (advanced bool) {
	f.base = m.Base
	r := f.replica.Load()
	if r == nil || r.condemned() != nil {
		return false
	}
	r.hurry.Store(max(m.Base, m.Unwanted) > max(genesis, r.flushedIndex()))
	before := r.applied().Index
	if m.Base > max(before, genesis) {
		f.strand(fmt.Errorf("the store is at index %d, and its log holds only what follows %d", before, m.Base))
		return false
	}
	f.obstacle.Store(nil)

	f.subscribe(r, m.Partitions)
	goOn := f.agrees(r, m.Prev) && r.holdings().fed().Without(m.Partitions).Len() == 0
	if goOn && m.Prev.Index == genesis {
		goOn = f.take(ctx, r, &wire.Applied{Position: m.Prev})
	}
	for i := 0; goOn && i < len(m.Entries); i++ {
		goOn = f.agrees(r, m.Entries[i].Position) && f.take(ctx, r, &m.Entries[i])
	}
	return r.applied().Index > before
}

func (f *follower) strand(why error) {
	if f.obstacle.Swap(&why) == nil {
		f.log.Warn("out of service until a peer supplies a copy", "why", why)
	}
}

// agrees checks that a released position can be of the same history as ours.
// It cannot if everyone who saw some write was rolled back, or an operator
// forced a recovery. The log is the truth then.
func (f *follower) agrees(r *replica, theirs voting.Position) bool {
	ours := r.applied().Position
	if theirs.Index <= ours.Index && theirs.Term > ours.Term || theirs.Index >= ours.Index && theirs.Term < ours.Term {
		r.condemn(fmt.Errorf("%w: the store is at %v, and the log has %v", errDiverged, ours, theirs))
		return false
	}
	return true
}

// take applies an entry unless it is a repeat, and reports whether to go on.
func (f *follower) take(ctx context.Context, r *replica, e *wire.Applied) bool {
	next := r.applied().Index + 1
	if e.Position.Index != next {
		return e.Position.Index < next
	}
	if r.apply(ctx, e) != nil {
		return false
	}
	f.counts.effects.Add(uint64(len(e.Effects)))
	return true
}
