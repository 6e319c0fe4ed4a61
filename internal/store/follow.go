package store

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

const (
	maxQueuedApplies = 32
)

// applier is the one goroutine that applies what the log sends, and decides for which
// partitions. Between entries it lets the repairer replace a database that the log cannot carry on from.
type applier struct {
	environment
	layout    *cluster.Live
	self      cluster.Process
	databases *databases
	peers     *peers
	repairer  *repairer
	advanced  func() // is called after entries have been applied

	applies       chan *wire.Apply
	condemnations chan condemnation
	lastFed       atomic.Int64  // see fedAt
	effects       atomic.Uint64 // applied since the process started

	dropAt [cluster.Partitions]time.Duration // at the earliest, of those that the layout has taken away
	search successorSearch
}

func newApplier(env environment, layout *cluster.Live, self cluster.Process, d *databases, from *peers, mender *repairer, advanced func()) *applier {
	return &applier{
		environment: env, layout: layout, self: self, databases: d, peers: from, repairer: mender, advanced: advanced,
		applies: make(chan *wire.Apply, maxQueuedApplies), condemnations: make(chan condemnation),
		search: successorSearch{found: make(chan succession, 1)},
	}
}

// queueApply makes the log wait for a store that is merely busy. One that is
// looking for sources may not look at its queue for long, and the log sends again.
func (a *applier) queueApply(ctx context.Context, m *wire.Apply) {
	ticker := time.NewTicker(pollEvery)
	defer ticker.Stop()
	for {
		select {
		case a.applies <- m:
			return
		case <-ticker.C:
			if a.repairer.isSurveying() {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

func (a *applier) run(ctx context.Context) {
	defer a.repairer.shutDown()
	ticker := time.NewTicker(pollEvery)
	defer ticker.Stop()
	for {
		select {
		case m := <-a.applies:
			if a.follow(ctx, m) {
				a.advanced()
			}
		case c := <-a.condemnations:
			if r := a.databases.current(); r != nil {
				a.drop(r, only(c.partition), c.why)
				pastOf(r).distrust()
			}
			close(c.done)
		case found := <-a.search.found:
			a.handOn(found)
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if err := a.maintain(ctx); err != nil {
			a.stop(err)
			return
		}
	}
}

// maintain keeps the database in step with the layout, and has it repaired if need be. An error is fatal.
func (a *applier) maintain(ctx context.Context) error {
	if r := a.databases.current(); r != nil && r.condemned() == nil {
		a.obey(r)
		a.seekSuccessors(ctx, r)
	}
	return a.repairer.repair(ctx)
}

// follow applies those of the entries that come next, and reports whether there
// were any. Earlier ones are repeats, or come from a log that was rolled back
// and is behind us. After a gap the log starts again from our next report.
func (a *applier) follow(ctx context.Context, m *wire.Apply) (advanced bool) {
	a.repairer.hearLog(m.Base, m.Prev)
	r := a.databases.current()
	if r == nil || r.condemned() != nil {
		return false
	}
	r.setHurry(max(m.Base, m.Unwanted) > max(genesis, r.flushedIndex()))
	before := r.applied().Index
	if m.Base > max(before, genesis) {
		a.strand(stranded{at: before, base: m.Base})
		return false
	}
	a.databases.unobstruct()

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

func (a *applier) strand(why error) {
	if a.databases.obstruct(why) {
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
	a.effects.Add(uint64(len(e.Effects)))
	return true
}

// fedAt notes that the own log has shown that it holds all that the store has applied.
func (a *applier) fedAt(r *replica, held voting.Index) {
	if held >= r.applied().Index {
		a.lastFed.Store(int64(a.clock.Monotonic()))
		r.resumeWriting()
	}
}

// unfed is for how long the own log has not shown that.
func (a *applier) unfed() time.Duration { return a.clock.Monotonic() - time.Duration(a.lastFed.Load()) }
