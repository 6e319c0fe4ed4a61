package store

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/storage/datadir"
	"holdout/internal/voting"
)

// A checkpoint has a MANIFEST of its own and its own names for the other files, and the redo log has all that
// followed. So a damaged database that no peer can replace is reconstructed from those. That mends a missing or
// misplaced file, a damaged MANIFEST, and any damage to what was written since the checkpoint. It cannot mend a
// bad block in a file that the checkpoint shares.
//
// Invariant: the result takes the place of the damaged database only if every file that it took over has been
// verified, and it has all the partitions as of exactly the receipt. The store is then where a crash would have left it.

const (
	reconstructionDraft = stagePrefix + "reconstruction-draft"
	reconstructionStage = stagePrefix + "reconstruction" // complete, and about to become the database
)

var errNoCheckpointLeft = errors.New("no intact checkpoint leads up to the last flush")

// A reconstruction runs in the background, because it reads the whole database, and a peer may come back meanwhile.
type reconstruction struct {
	cancel context.CancelFunc
	done   chan struct{}

	// These may be read once done is closed.
	from checkpoint
	err  error
}

func (s shelf) subfolder(name string) shelf {
	return shelf{files: s.files, root: s.files.PathJoin(s.root, name)}
}

// reconstruct begins a reconstruction unless one has begun. Once that has succeeded, it returns the remedy that stages it.
// The damaged replica is nil if the database did not open.
func (a *applier) reconstruct(old *replica, receipt voting.Position) (mend func() error) {
	if a.reconstruction == nil {
		_, wanted := a.assignment(old)
		if old != nil {
			wanted = wanted.Union(old.holdings().held)
		}
		if receipt.Index > genesis && (old == nil || old.flushedIndex() <= receipt.Index) {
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
	return func() error { return a.stageReconstruction(job.from) }
}

func (s *Server) beginReconstruction(receipt voting.Position, wanted cluster.PartitionSet) *reconstruction {
	ctx, cancel := context.WithCancel(context.Background())
	job := &reconstruction{cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(job.done)
		job.err = context.Canceled
		for pause := s.tuning.reconstructAfter; clock.Sleep(ctx, pause); pause = idleFlushes * s.tuning.flushEvery {
			if job.from, job.err = s.draftReconstruction(ctx, receipt, wanted); job.err == nil || ctx.Err() != nil {
				return
			}
			_ = s.shelf.files.RemoveAll(s.shelf.subfolder(reconstructionDraft).root) // or dropStages does
			if s.log.Warn("the damaged database cannot be reconstructed from a checkpoint", "why", job.err); errors.Is(job.err, errNoCheckpointLeft) {
				return // any other cause, such as a full disk, may pass
			}
		}
	}()
	return job
}

// abandonReconstruction comes before the damaged database is moved.
func (a *applier) abandonReconstruction() {
	if job := a.reconstruction; job != nil {
		a.reconstruction = nil
		job.cancel()
		<-job.done
		_ = a.shelf.files.RemoveAll(a.shelf.subfolder(reconstructionDraft).root) // or dropStages does
	}
}

func (s shelf) past() *past {
	return &past{files: s.files, dir: s.files.PathJoin(s.current(), pastDir)}
}

// draftReconstruction tries the checkpoints, newest first, and returns the one that served.
func (s *Server) draftReconstruction(ctx context.Context, receipt voting.Position, wanted cluster.PartitionSet) (checkpoint, error) {
	p, failures := s.shelf.past(), errNoCheckpointLeft
	p.scan(mark{Position: receipt})
	flushed, leadsUp := p.markOfFlush(receipt)
	if !leadsUp {
		return checkpoint{}, failures
	}
	draft := s.shelf.subfolder(reconstructionDraft)
	order := Alignment{Share: Share{At: receipt.Index, Partitions: wanted}, To: flushed.moment(0)}
	for _, c := range slices.Backward(p.list()) {
		if has := p.partitionsAt(c, receipt.Index); has.Len() == 0 || wanted.Without(has).Len() > 0 {
			continue
		}
		err := s.verifyAndReplay(ctx, draft, p, c, order, func(string) bool { return true })
		if err == nil {
			return c, draft.writeReceipt(receipt)
		}
		if !errors.Is(err, errDamaged) && !errors.Is(err, errRedoDamaged) {
			return c, err
		}
		failures = errors.Join(failures, err)
	}
	return checkpoint{}, failures
}

// stageReconstruction is for when the damaged database is closed. The checkpoints that were passed
// over go first, because the new database gives the names of their files to other contents.
func (s *Server) stageReconstruction(from checkpoint) error {
	p, draft := s.shelf.past(), s.shelf.subfolder(reconstructionDraft)
	names, err := p.files.List(p.dir)
	if err != nil {
		return err
	}
	for _, name := range withPrefix(names, checkpointPrefix) {
		if name > from.name() {
			p.remove(name)
		}
	}
	if err := s.shelf.rename(draft.current(), s.shelf.subfolder(reconstructionStage).root); err != nil {
		return err
	}
	return p.files.RemoveAll(draft.root)
}

// takeUpReconstruction comes before the database is opened. After a crash it goes on where it stopped.
func (s *Server) takeUpReconstruction() error {
	stage := s.shelf.subfolder(reconstructionStage).root
	at, staged := s.shelf.receipt(stage)
	if !staged {
		return nil
	}
	_, err := s.shelf.files.Stat(s.shelf.current())
	switch had, _ := s.shelf.receipt(s.shelf.current()); {
	case errors.Is(err, fs.ErrNotExist):
		err = nil
	case err == nil && had != at: // the database has changed since, as under an earlier release
		return s.shelf.removeStage(stage)
	case err == nil:
		if err = s.shelf.movePastTo(stage); err == nil {
			err = s.shelf.setAsideWhateverTheRoom(s.clock.Wall())
		}
	}
	if err == nil {
		err = s.shelf.rename(stage, s.shelf.current())
	}
	if err != nil {
		return diskFailed(err)
	}
	s.log.Warn("the damaged database has been reconstructed from a checkpoint and the redo log", "position", at)
	return nil
}

// movePastTo hands the past on to a database at the same position, since a forced recovery may be about to need it.
func (s shelf) movePastTo(dir string) error {
	to := s.files.PathJoin(dir, pastDir)
	if _, err := s.files.Stat(to); err == nil { // it was moved before a crash
		return nil
	}
	if err := s.files.Rename(s.past().dir, to); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(datadir.SyncDirOn(s.files, dir), datadir.SyncDirOn(s.files, s.current()))
}
