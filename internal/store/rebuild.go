package store

import (
	"context"
	"errors"
	"time"
)

// A rebuild starts a new database at a peer's mark, with all its partitions arriving.
// From then on the store follows the log like any other, and delivery.go does the rest.

// closePatience is how long a damaged Pebble may take to close. It never does
// if its writes are stalled behind a compaction that keeps meeting the damage.
const closePatience = 30 * time.Second

// maxUnsupplied is how many surveys in a row may fail before a store settles for
// sources that are behind it, as long as its log can carry on from them.
const maxUnsupplied = 10

var errDiverged = errors.New("the store's history is not its log's")

// repair keeps the database in step with the layout, or replaces one that is of no use. An error is fatal.
func (f *follower) repair(ctx context.Context) error {
	if r := f.replica.Load(); r != nil && r.condemned() == nil {
		f.obey(r)
		f.seekSuccessors(ctx, r)
	}
	r, problem := f.serving()
	if problem == nil {
		return f.settle(r)
	}
	f.settled = false
	outrun := f.progress.outrun.Load() >= maxUnsupplied // the only source may stand still, and we began past it
	if problem == errHalfMade && !outrun || f.clock.Monotonic() < f.nextCopy {
		return nil
	}
	f.progress.active.Store(true)
	defer f.progress.active.Store(false)
	return f.rebuild(ctx, r, outrun || f.unsupplied >= maxUnsupplied)
}

// settle clears away the previous database once the current one is in service.
// An empty one, as a crash at the start of a copy leaves it, does not count.
func (f *follower) settle(r *replica) error {
	if f.settled || r.applied().Index <= genesis || r.durable.Load().rebuilding {
		return nil
	}
	f.settled = true
	f.log.Info("in service", "position", r.applied().Position)
	if err := f.shelf.dropPrevious(); err != nil {
		return diskFailed(err)
	}
	return nil
}

// rebuild replaces the database, but only once peers have offered every partition from a
// position that the log can carry on from and that, unless it may go back, is no worse than ours.
func (f *follower) rebuild(ctx context.Context, old *replica, mayGoBack bool) error {
	atLeast := max(f.base, genesis+1)
	if old != nil && !errors.Is(old.condemned(), errDiverged) && !mayGoBack {
		atLeast = max(atLeast, old.applied().Index)
	}
	h := &holdings{rebuilding: true}
	h.layout, h.assigned = f.assignment(old)
	start, err := f.survey(ctx, f.suppliers(h.assigned, f.unsupplied > 0), h.assigned, atLeast)
	if err != nil {
		f.unsupplied++
		f.nextCopy = f.clock.Monotonic() + f.tuning.copyRetry
		if ctx.Err() == nil {
			f.holdUp(err)
		}
		return nil
	}

	if err := f.discard(old); err != nil {
		return err
	}
	h.beginArrival(h.assigned, start.Index)
	r, err := openReplica(f.environment, start, h)
	if err != nil {
		return err
	}
	f.unsupplied = 0
	f.progress.outrun.Store(0)
	f.progress.begun.Add(1)
	f.progress.trouble.Store(nil)
	f.replica.Store(r)
	f.obstacle.Store(nil)
	f.log.Info("copying from other sites", "partitions", h.assigned.Len(), "position", start.Position)
	return nil
}

// discard closes the database and moves it out of the way. One that may be
// worth something to an operator, should the copy never finish, is set aside.
func (f *follower) discard(old *replica) error {
	f.replica.Store(nil)
	remove := f.shelf.setAside
	if old != nil {
		if old.holdings().rebuilding || old.applied().Index <= genesis {
			remove = f.shelf.dropCurrent
		}
		old.fault.CompareAndSwap(nil, &errClosing) // for whoever still holds it
		stuck := time.AfterFunc(closePatience, func() {
			f.fail(errors.New("the old database will not close; empty the store's folder and start it again"))
		})
		defer stuck.Stop()
		if err := old.close(false); err != nil {
			return err
		}
	}
	if err := remove(); err != nil {
		return diskFailed(err)
	}
	return nil
}
