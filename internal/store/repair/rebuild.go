package repair

import (
	"context"
	"errors"
	"fmt"
	"holdout/internal/logpos"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/damage"
	"holdout/internal/store/dataset"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/transfer"
)

// A rebuild starts a new database at a peer's position, with all its partitions arriving. From then on the store
// follows the log like any other, and package transfer fetches the rest.

// closeTimeout is how long a damaged Pebble may take to close. It never does
// if its writes are stalled behind a compaction that keeps meeting the damage.
const closeTimeout = 30 * time.Second

// MaxFailedSurveys is how many surveys in a row may fail before a store settles for
// sources that are behind it, as long as its log can carry on from them.
const MaxFailedSurveys = 10

var (
	ErrDiverged  = errors.New("the store's history is not its log's")
	errReopening = errors.New("the store is opening its database again")
)

// A Repairer mends or replaces a database that is of no use. It runs on the goroutine that applies the log,
// between two entries, so that nothing is applied to a database while it is being exchanged.
type Repairer struct {
	storeconf.Environment
	layout    *cluster.Live
	self      cluster.Process
	databases *Databases
	peers     *transfer.Peers
	progress  *transfer.Progress
	openAgain func() error // opens the current database as a start does

	base           logpos.Index    // as the log last told
	trueBase       logpos.Index    // see HearTrueBase
	shown          logpos.Position // by the log, in answer to the last report
	nextCopy       time.Duration   // no attempt at a rebuild before this time
	failedSurveys  int             // attempts in a row that found no source for some partition
	inService      bool            // the current database is whole, and on the disk
	previous       previousWatch
	triedFallback  bool
	reconstruction *reconstruction // nil unless one has begun for the present database
	ofPrevious     *reconstruction // likewise for the previous one
	hasReturned    bool            // to a previous one that it had reconstructed
	verifying      *db.DB          // the last database whose inherited files it has begun to check

	running    context.Context // ends with ShutDown
	stop       context.CancelFunc
	background sync.WaitGroup

	surveying    atomic.Bool // it is talking to peers, and not to the log
	rebuilds     atomic.Uint64
	verification atomic.Pointer[verification] // nil unless inherited files are being checked
}

// NewRepairer returns the repairer of a store. It calls openAgain to open the current database after it has mended the files.
func NewRepairer(env storeconf.Environment, layout *cluster.Live, self cluster.Process, d *Databases, from *transfer.Peers, openAgain func() error) *Repairer {
	running, stop := context.WithCancel(context.Background())
	return &Repairer{running: running, stop: stop, Environment: env, layout: layout, self: self, databases: d, peers: from, progress: d.progress, openAgain: openAgain}
}

// HearLog notes the index after which the log has every entry, and the position that it has last shown the store.
func (a *Repairer) HearLog(base logpos.Index, shown logpos.Position) { a.base, a.shown = base, shown }

// IsSurveying reports whether the repairer is waiting for peers, which may take seconds. Any goroutine may ask.
func (a *Repairer) IsSurveying() bool { return a.surveying.Load() }

// RebuildsBegun counts the rebuilds since the process started. Any goroutine may ask.
func (a *Repairer) RebuildsBegun() uint64 { return a.rebuilds.Load() }

// ShutDown ends the work in the background, and closes the previous database.
func (a *Repairer) ShutDown() {
	a.stop()
	a.background.Wait()
	a.abandonReconstruction()
	_ = a.closeFallback() // nothing in it has changed
}

// Step takes the next step, if the database needs one. An error is fatal.
func (a *Repairer) Step(ctx context.Context) error {
	d, problem := a.databases.Serving()
	if a.databases.failed.Load() {
		return nil
	}
	if problem != nil {
		a.inService = false
	} else if err := a.enterService(d); err != nil {
		return err
	}
	if mend := a.reconstructPrevious(ctx, d, problem); mend != nil {
		a.Log.Warn("giving up the copy, since it lacks a source and the previous database has an intact checkpoint")
		return a.reopen(d, mend)
	}
	if err := a.tendPrevious(ctx, d); err != nil || problem == nil {
		return err
	}
	a.verifyInheritance(d)
	if mend := a.remedy(ctx, d, problem); mend != nil {
		a.Log.Warn("making again what is damaged; suspect the disk", "damage", problem)
		return a.reopen(d, mend)
	}
	if a.mustReplayOverImage(d) {
		a.Log.Warn("beginning again from the log's first entry, since no peer can replace the disk image", "why", problem)
		return a.reopen(d, func() error { return a.setAside(ctx, d) })
	}
	switch {
	case !a.progress.LacksSource():
	case d == nil || d.IsEmptyOrUnfinished():
		a.openFallback(d)
	case d.IsDamaged():
		d.StartSalvage()
	}
	outrun := a.progress.SurveysWithSourcesBehind() >= MaxFailedSurveys // the only source may stand still, and we began past it
	if problem == ErrRebuilding && !outrun || a.Clock.Monotonic() < a.nextCopy {
		return nil
	}
	a.surveying.Store(true)
	defer a.surveying.Store(false)
	return a.rebuild(ctx, d, outrun || a.failedSurveys >= MaxFailedSurveys)
}

// remedy says how to mend damage without a peer, if that can be done. It is for when the database is closed.
func (a *Repairer) remedy(ctx context.Context, d *db.DB, problem error) (mend func() error) {
	if d != nil && d.Quarantined() != nil {
		problem = d.Quarantined()
	}
	var index dataset.IndexDamage
	var back db.RolledBackError
	if !errors.Is(problem, db.ErrDamaged) {
		return nil
	}
	had, _ := a.Dir.Receipt(a.Dir.Current())
	switch era := a.layout.Current().Era; {
	case had.Term.Era() < era.Number && !era.Had(had): // as EnterEra does with one that opens
		return a.keepForOperator(had)
	case errors.As(problem, &index):
		return func() error { return index.Remove(a.Dir.Files, a.Dir.Current()) }
	case a.failedSurveys > 0 && a.Clock.Monotonic() >= a.nextCopy && a.readErrorHasPassed():
		return func() error { return nil } // no peer has a copy to offer, and the disk gives the file again
	case errors.As(problem, &back) && db.Genesis <= a.base && a.base <= max(back.To.Index, db.Genesis) && a.logHas(had):
		return func() error { return a.Dir.WriteReceipt(back.To) }
	case a.base == db.Genesis && a.failedSurveys >= MaxFailedSurveys && a.logHas(had):
		return func() error { return a.setAside(ctx, d) } // the log has all that was ever written
	case a.failedSurveys > 0:
		return a.reconstruct(d, had)
	}
	return nil
}

// readErrorHasPassed reports whether the database is out of service for a read that now succeeds.
func (a *Repairer) readErrorHasPassed() bool {
	d, problem := a.databases.Serving()
	if d != nil && d.Quarantined() != nil {
		problem = d.Quarantined()
	}
	var unread *damage.ReadError
	return errors.As(problem, &unread) && unread.HasPassed()
}

// logHas reports whether the log has shown a position that the damaged database had reached. A log that has gone
// back must not make the data again without its end. Until then the reports name the position, as those of a
// sound store would: a log that has it answers with it, and one that lacks it does not lead.
func (a *Repairer) logHas(had logpos.Position) bool {
	a.databases.reached.Store(&had)
	return had.Index <= db.Genesis || a.shown == had
}

// reopen leaves the store where a crash would, but for the mending.
func (a *Repairer) reopen(old *db.DB, mend func() error) error {
	a.databases.obstacle.Store(&errReopening)
	if err := a.discard(old, mend); err != nil {
		return err
	}
	err := a.openAgain()
	a.failedSurveys = 0
	a.progress.Resume()
	a.databases.obstacle.CompareAndSwap(&errReopening, nil)
	return err
}

// enterService notes that the database is whole and on the disk. An empty one, as a crash at the start of a copy leaves it, does not count.
func (a *Repairer) enterService(d *db.DB) error {
	if a.inService || d.Applied().Index <= db.Genesis || d.DurablePartitions().Rebuilding {
		return nil
	}
	a.inService, a.previous.nextLook = true, 0
	a.Log.Info("in service", "position", d.Applied().Position)
	return diskFailure(errors.Join(a.Dir.EmptyTrash(), a.removeHeirDraft()))
}

// rebuild replaces the database, but only once peers have offered every partition from a
// position that the log can carry on from and that, unless it may go back, is no worse than ours.
func (a *Repairer) rebuild(ctx context.Context, old *db.DB, mayGoBack bool) error {
	atLeast := max(a.base, db.Genesis+1)
	if old != nil && !errors.Is(old.Quarantined(), ErrDiverged) && !mayGoBack {
		atLeast = max(atLeast, old.Applied().Index)
	}
	parts := &db.PartitionState{Rebuilding: true, BegunAfter: a.databases.LastRepair()}
	parts.Layout, parts.Assigned = db.Assignment(a.layout.Current(), a.self, old)
	wanted := parts.Assigned
	if old != nil {
		wanted = wanted.Union(old.Partitions().Held) // also those that were rebuilt elsewhere while the store was down
	}
	asked := a.peers.PossibleSources(wanted, a.failedSurveys > 0)
	kept := a.keptInDispute(ctx, old, atLeast)
	wanted = wanted.Without(kept).Without(a.neverHadInDispute(old))
	start, err := a.peers.Survey(ctx, asked, wanted, atLeast)
	own := a.ownSalvage(old, atLeast)
	if err != nil && own != nil {
		if a.failedSurveys > 0 && a.readErrorHasPassed() {
			return nil // which is why its own files can be read. The next step opens them, and copies nothing
		}
		start, err = own.At, nil
		if rest := wanted.Without(own.Sound); rest.Len() > 0 {
			start, err = a.peers.Survey(ctx, a.peers.PossibleSources(rest, true), rest, atLeast)
		}
		if own.At.Index < start.Index {
			start = own.At
		}
	}
	var reading time.Duration     // of the damaged copies, which get as long a rest
	mustInherit := kept.Len() > 0 // a whole copy would give up its side of the dispute
	if began := a.Clock.Monotonic(); err != nil && a.failedSurveys > 0 {
		lowest, why := a.peers.SurveyForPatches(ctx, wanted, own, atLeast)
		if outdated, in := a.bequestToPatchWith(old); why != nil && in.Partitions.Len() > 0 {
			if at, failure := a.peers.SurveyForHeir(ctx, wanted, outdated, in, atLeast); failure == nil && outdated != old {
				return a.returnToPrevious(ctx, old)
			} else if failure != transfer.ErrNothingToPatch {
				lowest, why, mustInherit = at, failure, true
			}
		}
		if why == nil {
			start, err = lowest, nil
		} else if why != transfer.ErrNothingToPatch {
			err, reading = fmt.Errorf("%w; %w", err, why), a.Clock.Monotonic()-began
		}
	}
	if had, _ := a.Dir.Receipt(a.Dir.Current()); err == nil && (old == nil || old.IsDamaged()) && start.Index < had.Index && !a.logHas(had) {
		err = fmt.Errorf("its sources are at index %d, and its log has not shown that it has what follows, up to %v", start.Index, had)
	}
	if err != nil {
		a.failedSurveys++
		a.nextCopy = a.Clock.Monotonic() + a.Tuning.CopyRetry + reading
		if ctx.Err() == nil {
			a.progress.HoldUp(a.Log, err)
		}
		return nil
	}

	// Beginning anew helps only by going back. Otherwise it would end the reading of the previous database, which may be the missing source.
	if !mustInherit && a.isCopyingSince(start.Index) {
		a.nextCopy = a.Clock.Monotonic() + a.Tuning.CopyRetry
		return nil
	}
	if !a.Dir.CanBeginDatabase() {
		a.progress.SetLacksRoom(true)
		a.nextCopy = a.Clock.Monotonic() + a.Tuning.CopyRetry
		return nil
	}
	dispose := a.disposal(ctx, old)
	if heir := a.planInheritance(ctx, old, start, parts, asked, kept); heir != nil {
		dispose = a.inheriting(*heir, dispose)
	} else if mustInherit {
		a.nextCopy = a.Clock.Monotonic() + a.Tuning.CopyRetry
		return nil
	}
	lineage := a.lineageUpTo(ctx, asked, start.Position)
	if a.databases.failed.Load() || ctx.Err() != nil {
		return nil
	}
	if err := a.discard(old, dispose); err != nil {
		return err
	}
	if err := a.makeRoomToBegin(ctx); err != nil {
		return err
	}
	parts.BeginArrival(parts.Assigned, start.Index)
	d, err := checkpoint.OpenDB(a.Environment, start, parts)
	if errors.Is(err, db.ErrDamaged) { // in what it has inherited; the next rebuild copies everything
		a.Log.Error("out of service until a peer supplies a copy", "why", err)
		a.databases.Obstruct(err)
		return nil
	} else if err != nil {
		return err
	}
	_ = d.Check(d.AdoptLineage(lineage)) // which acts on any error
	a.failedSurveys = 0
	a.rebuilds.Add(1)
	a.progress.Restart()
	a.databases.inUse.Store(d)
	a.databases.obstacle.Store(nil)
	a.Log.Info("copying from other sites", "partitions", parts.Assigned.Len(), "position", start.Position)
	return nil
}

// isCopyingSince reports whether a rebuild is under way that a source at an index could supply.
func (a *Repairer) isCopyingSince(index logpos.Index) bool {
	d, problem := a.databases.Serving()
	return d != nil && problem == ErrRebuilding && d.Partitions().HighestSince(d.Partitions().Arriving) <= index
}

// disposal says how to get a database out of the way. One that may be needed if the copy never finishes is set aside.
// One of another history is kept for the operator, since it has writes that no copy will bring back.
func (a *Repairer) disposal(ctx context.Context, old *db.DB) func() error {
	if old != nil && !old.IsEmptyOrUnfinished() && errors.Is(old.Quarantined(), ErrDiverged) {
		return a.keepForOperator(old.Applied().Position)
	}
	return func() error { return a.setAside(ctx, old) }
}

func (a *Repairer) keepForOperator(at logpos.Position) func() error {
	return func() error {
		aside, err := a.Dir.KeepForOperator(a.Clock.Wall())
		a.Log.Warn("keeping data that is not of the log's history", "position", at, "moved_to", aside)
		return err
	}
}

// discard closes the database, and then has its files dealt with.
func (a *Repairer) discard(old *db.DB, remove func() error) error {
	a.databases.inUse.Store(nil)
	a.databases.reached.Store(nil)
	a.abandonReconstruction()
	if err := a.closeFallback(); err != nil {
		return err
	}
	if old != nil {
		old.Abandon(db.ErrClosing) // for whoever still holds it
		stuck := time.AfterFunc(closeTimeout, func() {
			a.Stop(errors.New("the old database will not close; start the store again"))
		})
		defer stuck.Stop()
		if err := old.Close(false); err != nil {
			return err
		}
		a.background.Wait()
		a.verifying = nil
	}
	a.previous = previousWatch{}
	a.databases.lacksPrevious.Store(false)
	return diskFailure(remove())
}
