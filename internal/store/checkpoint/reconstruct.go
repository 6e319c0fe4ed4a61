package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"holdout/internal/logpos"
	"io/fs"
	"slices"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/storedir"
)

// A checkpoint has a MANIFEST of its own and its own names for the other files, and the redo log has all that
// followed. So a damaged database that no peer can replace is reconstructed from those. That mends a missing or
// misplaced file, a damaged MANIFEST, and any damage to what was written since the checkpoint. It cannot mend a
// bad block in a file that the checkpoint shares.
//
// Invariant: the result takes the place of the damaged database only if every file that it took over has been
// verified, and it has its partitions as of exactly the receipt. The store is then where a crash would have left it,
// except that it must fetch again the partitions that arrived after the checkpoint.

const (
	ReconstructionDraft   = storedir.StagingPrefix + "reconstruction-draft"
	reconstructionStaging = storedir.StagingPrefix + "reconstruction" // complete, and about to become the database
)

// ErrNoCheckpointLeft says that trying the reconstruction again would not help.
var ErrNoCheckpointLeft = errors.New("no intact checkpoint leads up to the last flush")

// DraftReconstruction tries the checkpoints, newest first, and returns the one that served.
// It passes over one whose partitions are not enough, and enough's error then takes the place of ErrNoCheckpointLeft.
func DraftReconstruction(ctx context.Context, env storeconf.Environment, receipt logpos.Position, enough func(cluster.PartitionSet) error) (Checkpoint, error) {
	s, failures := setIn(env.Dir), ErrNoCheckpointLeft
	s.scan(db.AppliedState{Position: receipt})
	flushed, leadsUp := s.stateOfFlush(receipt)
	if !leadsUp {
		return Checkpoint{}, failures
	}
	draft := env.Dir.Subdirectory(ReconstructionDraft)
	order := storeapi.Alignment{Share: storeapi.Share{At: receipt.Index}, To: flushed.Moment(0)}
	var lacking error
	for _, c := range slices.Backward(s.List()) {
		if has := s.partitionsAt(c, receipt.Index); has.Len() == 0 {
			continue
		} else if err := enough(has); err != nil {
			lacking = err
			continue
		}
		err := s.verifyAndReplay(ctx, env, draft, c, order, func(string) bool { return true })
		if err == nil {
			return c, draft.WriteReceipt(receipt)
		}
		if !errors.Is(err, db.ErrDamaged) && !errors.Is(err, errRedoDamaged) {
			return c, err
		}
		failures = errors.Join(failures, err)
	}
	return Checkpoint{}, cmp.Or(lacking, failures)
}

// StageReconstruction is for when the damaged database is closed. The checkpoints that were passed
// over go first, because the new database gives the names of their files to other contents.
func StageReconstruction(home storedir.Dir, from Checkpoint) error {
	s, draft := setIn(home), home.Subdirectory(ReconstructionDraft)
	names, err := s.files.List(s.dir)
	if err != nil {
		return err
	}
	for _, name := range storedir.WithPrefix(names, CheckpointPrefix) {
		if name > from.Name() {
			s.remove(name)
		}
	}
	if err := home.Rename(draft.Current(), home.Subdirectory(reconstructionStaging).Root); err != nil {
		return err
	}
	return s.files.RemoveAll(draft.Root)
}

// InstallReconstruction comes before the database is opened. After a crash it goes on where it stopped.
func InstallReconstruction(env storeconf.Environment) error {
	stage := env.Dir.Subdirectory(reconstructionStaging).Root
	at, staged := env.Dir.Receipt(stage)
	if !staged {
		return nil
	}
	_, err := env.Dir.Files.Stat(env.Dir.Current())
	switch had, _ := env.Dir.Receipt(env.Dir.Current()); {
	case errors.Is(err, fs.ErrNotExist):
		err = nil
	case err == nil && had != at: // the database has changed since, as under an earlier release
		return env.Dir.RemoveStaging(stage)
	case err == nil:
		if err = env.Dir.MoveCheckpointsTo(stage); err == nil {
			err = env.Dir.SetAside(env.Clock.Wall())
		}
	}
	if err == nil {
		err = env.Dir.Rename(stage, env.Dir.Current())
	}
	if err != nil {
		return db.ExplainStop(err)
	}
	env.Log.Warn("the damaged database has been reconstructed from a checkpoint and the redo log", "position", at)
	return nil
}

// RemoveReconstructionDraft leaves to the keeper what it cannot remove.
func RemoveReconstructionDraft(home storedir.Dir) {
	_ = home.Files.RemoveAll(home.Subdirectory(ReconstructionDraft).Root)
}
