package store

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"holdout/internal/cluster"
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
	reconstructionDraft   = stagingPrefix + "reconstruction-draft"
	reconstructionStaging = stagingPrefix + "reconstruction" // complete, and about to become the database
)

var errNoCheckpointLeft = errors.New("no intact checkpoint leads up to the last flush")

// draftReconstruction tries the checkpoints, newest first, and returns the one that served.
func draftReconstruction(ctx context.Context, env Environment, receipt voting.Position, wanted cluster.PartitionSet) (checkpoint, error) {
	s, failures := setIn(env.Dir), errNoCheckpointLeft
	s.scan(AppliedState{Position: receipt})
	flushed, leadsUp := s.stateOfFlush(receipt)
	if !leadsUp {
		return checkpoint{}, failures
	}
	draft := env.Dir.subdirectory(reconstructionDraft)
	order := Alignment{Share: Share{At: receipt.Index, Partitions: wanted}, To: flushed.moment(0)}
	for _, c := range slices.Backward(s.list()) {
		if has := s.partitionsAt(c, receipt.Index); has.Len() == 0 || wanted.Without(has).Len() > 0 {
			continue
		}
		err := s.verifyAndReplay(ctx, env, draft, c, order, func(string) bool { return true })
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
func stageReconstruction(home Dir, from checkpoint) error {
	s, draft := setIn(home), home.subdirectory(reconstructionDraft)
	names, err := s.files.List(s.dir)
	if err != nil {
		return err
	}
	for _, name := range withPrefix(names, checkpointPrefix) {
		if name > from.name() {
			s.remove(name)
		}
	}
	if err := home.rename(draft.current(), home.subdirectory(reconstructionStaging).root); err != nil {
		return err
	}
	return s.files.RemoveAll(draft.root)
}

// InstallReconstruction comes before the database is opened. After a crash it goes on where it stopped.
func InstallReconstruction(env Environment) error {
	stage := env.Dir.subdirectory(reconstructionStaging).root
	at, staged := env.Dir.receipt(stage)
	if !staged {
		return nil
	}
	_, err := env.Dir.files.Stat(env.Dir.current())
	switch had, _ := env.Dir.receipt(env.Dir.current()); {
	case errors.Is(err, fs.ErrNotExist):
		err = nil
	case err == nil && had != at: // the database has changed since, as under an earlier release
		return env.Dir.removeStaging(stage)
	case err == nil:
		if err = env.Dir.moveCheckpointsTo(stage); err == nil {
			err = env.Dir.setAsideWithoutDeleting(env.clock.Wall())
		}
	}
	if err == nil {
		err = env.Dir.rename(stage, env.Dir.current())
	}
	if err != nil {
		return diskFailed(err)
	}
	env.log.Warn("the damaged database has been reconstructed from a checkpoint and the redo log", "position", at)
	return nil
}

// removeReconstructionDraft leaves to the keeper what it cannot remove.
func removeReconstructionDraft(home Dir) {
	_ = home.files.RemoveAll(home.subdirectory(reconstructionDraft).root)
}
