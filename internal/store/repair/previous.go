package repair

import (
	"context"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/db"
	"holdout/internal/store/storedir"
	"holdout/internal/store/transfer"
)

// The previous database stays until the current one is in service or needs its room, and then until each of its
// partitions has a successor. Meanwhile the store offers those that have none. If it has writes that the cluster
// has given up, or nothing says how far it had come, there can be no successor, and it is left to an operator.

// retriesPerLook times Tuning.CopyRetry is the pause between two searches for successors, which ask every store.
const retriesPerLook = 4

// previousWatch is what the repairer knows of the previous database. It begins anew whenever a database is moved.
type previousWatch struct {
	looked   bool
	contents *storedir.Contents // nil if there is no such database
	nextLook time.Duration
	search   chan []storedir.Successor // nil unless one is under way
	warned   bool
	byLog    logpos.History // see HearPassed
}

// HearPassed notes that the log came to a position through that of the previous database. It may be the only one to remember that term.
func (a *Repairer) HearPassed(passed, at logpos.Position) {
	if passed.Index != 0 {
		a.previous.byLog = logpos.HistoryThrough(at, []logpos.Position{passed})
	}
}

// previousContents must first be called before the previous database is opened, since that locks it.
func (a *Repairer) previousContents() *storedir.Contents {
	if w := &a.previous; !w.looked {
		if w.looked = true; a.Dir.HasPrevious() {
			env := a.Environment
			env.Dir.UsePrevious = true
			w.contents = new(db.ReadContents(env))
		}
	}
	return a.previous.contents
}

// tendPrevious takes the next step with the previous database, if there is one. The current one may be nil.
func (a *Repairer) tendPrevious(ctx context.Context, d *db.DB) error {
	w, old := &a.previous, a.previousContents()
	if a.databases.lacksPrevious.Store(old == nil); old == nil {
		a.databases.previousAt.Store(nil)
		return nil
	}
	a.databases.previousAt.Store(&old.At)
	select {
	case found := <-w.search:
		w.search, w.nextLook = nil, a.Clock.Monotonic()+retriesPerLook*a.Tuning.CopyRetry
		return a.deletePrevious(d, found)
	default:
	}
	if w.search != nil || a.Clock.Monotonic() < w.nextLook {
		return nil
	}
	search := transfer.SuccessorSearch{Of: *old}
	if w.byLog.End.Index != 0 {
		search.Known = []storedir.Successor{{History: w.byLog}}
	}
	switch era := a.layout.Current().Era; {
	case old.At.Term.Era() < era.Number && !era.Had(old.At):
		return a.leavePreviousToOperator("a forced recovery has given up some of its writes")
	case a.inService && d.FlushedIndex() >= old.At.Index && a.couldLoseAFile(d):
		own := a.peers.OwnSuccessor(d)
		search.Known = append(search.Known, own)
		switch {
		case old.Unproved(search.Known).Len() == 0:
			return a.deletePrevious(d, search.Known)
		case old.At.Index == 0:
			return a.leavePreviousToOperator("it is too damaged to tell how far it had come")
		case own.History.Compare(old.At) == logpos.Diverged:
			return a.leavePreviousToOperator("it is of another history")
		}
	case d != nil && a.lacksRoom(d):
		if dropped, err := a.Dir.DropPreviousCheckpoints(); dropped || err != nil || !a.previousWouldMakeRoom(d) {
			return diskFailure(err)
		}
		search.ForRoom = true
	default:
		return nil
	}
	found := make(chan []storedir.Successor, 1)
	w.search, search.Among = found, a.everyPeer()
	go func() { found <- a.peers.FindSuccessors(ctx, search) }()
	return nil
}

// couldLoseAFile reports whether the current database could be reconstructed with all that it has flushed.
func (a *Repairer) couldLoseAFile(d *db.DB) bool {
	flushed := d.DurablePartitions().Readable(d.FlushedIndex()).Intersect(d.Served())
	return checkpoint.Of(d).Mendable(flushed) == flushed
}

// lacksRoom asks the disk only now and then, because the repairer runs after every message from the log.
func (a *Repairer) lacksRoom(d *db.DB) bool {
	a.previous.nextLook = a.Clock.Monotonic() + a.Tuning.CopyRetry
	return d.LacksRoom()
}

// previousWouldMakeRoom is false if the current database has inherited so many of the files that deleting the rest would not help.
func (a *Repairer) previousWouldMakeRoom(d *db.DB) bool {
	return d.Partitions().Inherited.Partitions.Len() == 0 || int64(a.Dir.SizeOnlyInPrevious()) >= storedir.LeastFree-min(0, d.Room())
}

func (a *Repairer) everyPeer() []cluster.Process { return a.peers.Holders(cluster.PartitionSet{}) }

// deletePrevious does so if the successors are proof enough. Otherwise a store in service offers what they lack.
func (a *Repairer) deletePrevious(d *db.DB, successors []storedir.Successor) error {
	w := &a.previous
	if !a.Dir.HasPrevious() { // an operator has removed it
		w.contents = nil
		return a.closeFallback()
	}
	orphans := w.contents.Unproved(successors)
	if orphans.Len() == 0 {
		if err := a.closeFallback(); err != nil {
			return err
		}
		_, err := a.Dir.DeleteIfSucceeded(a.Dir.Previous(), *w.contents, successors)
		w.contents = nil
		return diskFailure(err)
	}
	if w.warned && a.inService && a.holdsUpRepair(successors) { // not at the first look, when the log may not have answered yet
		return a.leavePreviousToOperator("nothing shows whether it is of this history, and it may have a copy that the scrub has found wrong")
	}
	if !w.warned {
		w.warned = true
		a.Log.Warn("keeping the previous database until other stores prove that they have its partitions", "partitions", orphans, "position", w.contents.At)
	}
	if !a.inService {
		return nil
	}
	for _, next := range successors {
		orphans = orphans.Without(next.Partitions)
	}
	orphans = orphans.Without(d.Partitions().Followed()).Without(a.layout.Current().Withheld(a.self))
	if a.databases.orphans.Store(&orphans); orphans.Len() == 0 {
		return a.closeFallback()
	}
	a.openFallback(d)
	return nil
}

// holdsUpRepair reports whether a ruling waits for the previous database to go, while all its partitions are in stores
// that have come as far. Only the proof of one history is missing then. That may never come, and either answer would end its use.
func (a *Repairer) holdsUpRepair(successors []storedir.Successor) bool {
	old := a.previous.contents
	needed := old.Partitions
	for _, next := range successors {
		if end := next.History.End; end.Index >= old.At.Index && end.Term >= old.At.Term {
			needed = needed.Without(next.Partitions)
		}
	}
	return needed.Len() == 0 && a.layout.Current().DecidedAgainst(a.self).Len() > 0
}

func (a *Repairer) leavePreviousToOperator(why string) error {
	at, aside := a.previous.contents.At, a.Dir.Lost(a.Clock.Wall())
	a.previous.contents = nil
	if err := a.closeFallback(); err != nil || !a.Dir.HasPrevious() {
		return err
	}
	a.Log.Warn("leaving the previous database to an operator", "why", why, "position", at, "moved_to", aside+storedir.LostPreviousSuffix)
	return diskFailure(a.Dir.Rename(a.Dir.Previous(), aside+storedir.LostPreviousSuffix))
}

// setAside gets the closed current database out of the way of a new one. Old is nil if it did not open.
// Of two databases the lesser is deleted if it has successors, and is otherwise left to an operator.
func (a *Repairer) setAside(ctx context.Context, old *db.DB) error {
	receipt, vouched := a.Dir.Receipt(a.Dir.Current())
	unfinished := vouched && receipt.Index <= db.Genesis
	if old != nil {
		unfinished = old.IsEmptyOrUnfinished()
	}
	lesser := a.Dir
	lesser.UsePrevious = !unfinished && !a.Dir.PreviousIsAhead()
	deleted, err := a.deleteClosed(ctx, lesser, unfinished) // the new copy takes the room of an unfinished one
	switch {
	case err != nil || deleted && !lesser.UsePrevious:
	case unfinished && a.Dir.HasPrevious():
		err = a.Dir.Rename(a.Dir.Current(), a.Dir.Lost(a.Clock.Wall()))
	default:
		err = a.Dir.SetAside(a.Clock.Wall())
	}
	return err
}

// makeRoomToBegin deletes the previous database if it has successors, and an empty one could not be made beside it.
func (a *Repairer) makeRoomToBegin(ctx context.Context) error {
	if a.Dir.Size(a.Dir.Current()) > 0 || a.Dir.Room() >= storedir.LeastFree {
		return nil
	}
	previous := a.Dir
	previous.UsePrevious = true
	_, err := a.deleteClosed(ctx, previous, true)
	return diskFailure(err)
}

// deleteClosed deletes the current or the previous database, if it exists and peers prove that they have all of it.
func (a *Repairer) deleteClosed(ctx context.Context, which storedir.Dir, forRoom bool) (deleted bool, err error) {
	if which.UsePrevious && !which.HasPrevious() {
		return false, nil
	}
	env := a.Environment
	env.Dir = which
	search := transfer.SuccessorSearch{Of: db.ReadContents(env), Among: a.everyPeer(), ForRoom: forRoom}
	return a.Dir.DeleteIfSucceeded(which.Current(), search.Of, a.peers.FindSuccessors(ctx, search))
}

func diskFailure(err error) error {
	if err != nil {
		return db.ExplainStop(err)
	}
	return nil
}
