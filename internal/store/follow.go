package store

import (
	"context"
	"fmt"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/net/transport"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

const (
	maxQueuedApplies = 32
	// genesis is the first entry of every log. The state after it is empty.
	genesis voting.Index = 1
)

// applier is the one goroutine that applies what the log sends, and decides for which
// partitions. When the log cannot feed the database any more, it begins another.
type applier struct {
	*Server
	base       voting.Index                      // as the log last told
	shown      voting.Position                   // by the log, in answer to the last report
	nextCopy   time.Duration                     // no attempt at a rebuild before this time
	unsupplied int                               // attempts in a row that found no source for some partition
	inService  bool                              // and so the previous database has been cleared away
	dropAt     [cluster.Partitions]time.Duration // at the earliest, of those that the layout has taken away
	search     successorSearch

	triedFallback  bool
	reconstruction *reconstruction // nil unless one has begun for the present database
}

func newApplier(s *Server) *applier {
	return &applier{Server: s, search: successorSearch{found: make(chan succession, 1)}}
}

// queueApply makes the log wait for a store that is merely busy. One that is
// looking for sources may not look at its queue for long, and the log sends again.
func (s *Server) queueApply(ctx context.Context, m *wire.Apply) {
	ticker := time.NewTicker(pollEvery)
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

func (a *applier) run(ctx context.Context) {
	defer func() { _ = a.closeFallback() }() // nothing in it has changed
	defer a.abandonReconstruction()
	ticker := time.NewTicker(pollEvery)
	defer ticker.Stop()
	for {
		select {
		case m := <-a.applies:
			if a.follow(ctx, m) {
				a.wakeFetches()
				a.network.Send(a.ownLog(), transport.Control, wire.Encode(a.report()))
			}
		case c := <-a.condemnations:
			if r := a.replica.Load(); r != nil {
				a.drop(r, only(c.partition), c.why)
				r.past.spoilt.Store(true)
			}
			close(c.done)
		case found := <-a.search.found:
			a.handOn(found)
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if err := a.repair(ctx); err != nil {
			a.fail(err)
			return
		}
	}
}

// follow applies those of the entries that come next, and reports whether there
// were any. Earlier ones are repeats, or come from a log that was rolled back
// and is behind us. After a gap the log starts again from our next report.
func (a *applier) follow(ctx context.Context, m *wire.Apply) (advanced bool) {
	a.base, a.shown = m.Base, m.Prev
	r := a.replica.Load()
	if r == nil || r.condemned() != nil {
		return false
	}
	r.hurry.Store(max(m.Base, m.Unwanted) > max(genesis, r.flushedIndex()))
	before := r.applied().Index
	if m.Base > max(before, genesis) {
		a.strand(stranded{before, m.Base})
		return false
	}
	a.obstacle.Store(nil)

	a.subscribe(r, m.Partitions)
	a.fedAt(r, m.Prev.Index+voting.Index(len(m.Entries)))
	goOn := a.agrees(r, m.Prev) && r.holdings().fed().Without(m.Partitions).Len() == 0
	if goOn && m.Prev.Index == genesis {
		goOn = a.take(ctx, r, &wire.Applied{Position: m.Prev})
	}
	for i := 0; goOn && i < len(m.Entries); i++ {
		goOn = a.agrees(r, m.Entries[i].Position) && a.take(ctx, r, &m.Entries[i])
	}
	return r.applied().Index > before
}

// stranded is the obstacle of a database that is sound, but that its own log cannot carry on from.
type stranded struct{ at, base voting.Index }

func (s stranded) Error() string {
	return fmt.Sprintf("the store is at index %d, and its log holds only what follows %d", s.at, s.base)
}

func (a *applier) strand(why error) {
	if a.obstacle.Swap(&why) == nil {
		a.log.Warn("out of service until a peer supplies a copy", "why", why)
	}
}

// agrees checks that a released position can be of the same history as ours.
// It cannot if an operator has forced a recovery, and the log is the truth then.
// Within one era a log shows no store such a position.
func (a *applier) agrees(r *replica, theirs voting.Position) bool {
	ours := r.applied().Position
	if theirs.Index <= ours.Index && theirs.Term > ours.Term || theirs.Index >= ours.Index && theirs.Term < ours.Term ||
		theirs.Term == ours.Term && theirs.Mark != ours.Mark {
		r.condemn(fmt.Errorf("%w: the store is at %v, and the log has %v", errDiverged, ours, theirs))
		return false
	}
	return true
}

// take applies an entry unless it is a repeat, and reports whether to go on.
func (a *applier) take(ctx context.Context, r *replica, e *wire.Applied) bool {
	next := r.applied().Index + 1
	if e.Position.Index != next {
		return e.Position.Index < next
	}
	if r.apply(ctx, e) != nil {
		return false
	}
	a.counts.effects.Add(uint64(len(e.Effects)))
	return true
}
