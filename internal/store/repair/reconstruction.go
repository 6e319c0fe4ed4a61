package repair

import (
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

// reconstruct begins a reconstruction unless one has begun. Once that has succeeded, it returns the remedy that installs it.
// The damaged database is nil if the database did not open.
func (a *Repairer) reconstruct(old *db.DB, receipt logpos.Position) (mend func() error) {
	if a.reconstruction == nil {
		_, wanted := db.Assignment(a.layout.Current(), a.self, old)
		if old != nil {
			wanted = wanted.Union(old.Partitions().Held)
		}
		if receipt.Index > db.Genesis && (old == nil || old.FlushedIndex() <= receipt.Index) {
			a.reconstruction = a.beginReconstruction(receipt, wanted)
		}
		return nil
	}
	job := a.reconstruction
	select {
	case <-job.done:
	default:
		return nil
	}
	if job.err != nil {
		return nil
	}
	a.reconstruction = nil
	return func() error { return checkpoint.StageReconstruction(a.Dir, job.from) }
}

func (a *Repairer) beginReconstruction(receipt logpos.Position, wanted cluster.PartitionSet) *reconstruction {
	ctx, cancel := context.WithCancel(context.Background())
	job := &reconstruction{cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(job.done)
		job.err = context.Canceled
		for pause := a.Tuning.ReconstructAfter; clock.Sleep(ctx, pause); pause = checkpoint.IdleFlushes * a.Tuning.FlushEvery {
			if job.from, job.err = checkpoint.DraftReconstruction(ctx, a.Environment, receipt, wanted); job.err == nil || ctx.Err() != nil {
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

// abandonReconstruction comes before the damaged database is moved.
func (a *Repairer) abandonReconstruction() {
	if job := a.reconstruction; job != nil {
		a.reconstruction = nil
		job.cancel()
		<-job.done
		checkpoint.RemoveReconstructionDraft(a.Dir)
	}
}
