package repair

import (
	"cmp"
	"context"
	"errors"
	"holdout/internal/logpos"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
	"holdout/internal/wire"
)

// A reconstruction runs in the background, because it reads the whole database, and a peer may come back meanwhile.
type reconstruction struct {
	cancel context.CancelFunc
	done   chan struct{}

	// These may be read once done is closed.
	from checkpoint.Checkpoint
	err  error
}

func (job *reconstruction) hasEnded() bool {
	select {
	case <-job.done:
		return true
	default:
		return false
	}
}

// reconstructionIsHopeless reports whether the checkpoints have been tried in vain, or cannot be tried.
func (a *Repairer) reconstructionIsHopeless() bool {
	job := a.reconstruction
	return a.failedSurveys > 0 && (job == nil || job.hasEnded() && job.err != nil)
}

// reconstruct begins a reconstruction unless one has begun. Once that has succeeded, it returns the remedy that installs it.
// The damaged database is nil if the database did not open.
func (a *Repairer) reconstruct(old *db.DB, receipt logpos.Position) (mend func() error) {
	if a.reconstruction == nil {
		if receipt.Index > db.Genesis && (old == nil || old.FlushedIndex() <= receipt.Index) {
			a.reconstruction = a.beginReconstruction(a.Environment, old, receipt)
		}
		return nil
	}
	job := a.reconstruction
	if !job.hasEnded() || job.err != nil {
		return nil
	}
	a.reconstruction = nil
	return func() error { return checkpoint.StageReconstruction(a.Dir, job.from) }
}

// reconstructPrevious is reconstruct for a database that was set aside for a copy which cannot finish, as when its source has met a bad block.
// The copy goes on meanwhile, so a source that was only restarting costs nothing. A process returns only once, lest it go round in circles.
func (a *Repairer) reconstructPrevious(ctx context.Context, copying *db.DB, problem error) (mend func() error) {
	job := a.ofPrevious
	if problem != ErrRebuilding || copying == nil || copying.Quarantined() != nil {
		a.abandon(&a.ofPrevious)
		return nil
	}
	if a.hasReturned || !a.progress.LacksSource() || job != nil && (!job.hasEnded() || job.err != nil) {
		return nil
	}
	receipt, _ := a.Dir.Receipt(a.Dir.Previous())
	if !a.couldGoOnFrom(receipt) {
		return nil
	}
	if job == nil {
		previous := a.Environment
		previous.Dir.UsePrevious = true
		a.ofPrevious = a.beginReconstruction(previous, nil, receipt)
		return nil
	}
	a.ofPrevious, a.hasReturned = nil, true
	return func() error {
		if err := a.makePreviousCurrent(ctx, copying); err != nil {
			return err
		}
		return checkpoint.StageReconstruction(a.Dir, job.from)
	}
}

// couldGoOnFrom reports whether a sound database at a position would catch up from the log, and need no copy.
func (a *Repairer) couldGoOnFrom(at logpos.Position) bool {
	era := a.layout.Current().Era
	givenUp := at.Term.Era() < era.Number && !era.Had(at) || at.Index < a.databases.LastRepair()
	return at.Index > db.Genesis && a.base >= db.Genesis && wire.Reaches(at.Index, a.base) && !givenUp
}

func (a *Repairer) beginReconstruction(env storeconf.Environment, old *db.DB, receipt logpos.Position) *reconstruction {
	ctx, cancel := context.WithCancel(context.Background())
	enough := func(has cluster.PartitionSet) error { return a.checkPeersHaveTheRest(ctx, old, has) }
	job := &reconstruction{cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(job.done)
		job.err = context.Canceled
		for pause := a.Tuning.ReconstructAfter; clock.Sleep(ctx, pause); pause = checkpoint.IdleFlushes * a.Tuning.FlushEvery {
			if job.from, job.err = checkpoint.DraftReconstruction(ctx, env, receipt, enough); job.err == nil || ctx.Err() != nil {
				return
			}
			checkpoint.RemoveReconstructionDraft(a.Dir)
			if a.Log.Warn("the damaged database cannot be reconstructed from a checkpoint", "why", job.err); errors.Is(job.err, checkpoint.ErrNoCheckpointLeft) {
				return // any other cause, such as a full disk, may pass
			}
		}
	}()
	return job
}

// checkPeersHaveTheRest reports why a checkpoint with some partitions must not replace the damaged database. That database
// may have the last copy of others, which a rebuild could still salvage. Those that were only on their way to it do not count,
// and nor does anything in a database that cannot be read at all.
func (a *Repairer) checkPeersHaveTheRest(ctx context.Context, old *db.DB, has cluster.PartitionSet) error {
	if old = cmp.Or(old, a.databases.OpenPrevious()); old == nil {
		return nil
	}
	rest := old.Partitions().Held.Without(has)
	if rest.Len() == 0 {
		return nil
	}
	_, err := a.peers.Survey(ctx, a.everyPeer(), rest, db.Genesis)
	return err
}

// abandonReconstruction comes before the damaged database is moved.
func (a *Repairer) abandonReconstruction() {
	a.abandon(&a.reconstruction)
	a.abandon(&a.ofPrevious)
}

func (a *Repairer) abandon(begun **reconstruction) {
	if job := *begun; job != nil {
		*begun = nil
		job.cancel()
		<-job.done
		checkpoint.RemoveReconstructionDraft(a.Dir)
	}
}
