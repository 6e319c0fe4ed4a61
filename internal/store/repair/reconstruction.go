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
			a.reconstruction = a.beginReconstruction(old, receipt)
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

func (a *Repairer) beginReconstruction(old *db.DB, receipt logpos.Position) *reconstruction {
	ctx, cancel := context.WithCancel(context.Background())
	enough := func(has cluster.PartitionSet) error { return a.checkPeersHaveTheRest(ctx, old, has) }
	job := &reconstruction{cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(job.done)
		job.err = context.Canceled
		for pause := a.Tuning.ReconstructAfter; clock.Sleep(ctx, pause); pause = checkpoint.IdleFlushes * a.Tuning.FlushEvery {
			if job.from, job.err = checkpoint.DraftReconstruction(ctx, a.Environment, receipt, enough); job.err == nil || ctx.Err() != nil {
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
	if job := a.reconstruction; job != nil {
		a.reconstruction = nil
		job.cancel()
		<-job.done
		checkpoint.RemoveReconstructionDraft(a.Dir)
	}
}
