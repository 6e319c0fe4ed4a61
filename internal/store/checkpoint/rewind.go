package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"holdout/internal/api/storeapi"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/storedir"
	"holdout/internal/voting/recovery"
	"holdout/internal/wire"
)

// To go back further than its MVCC buffer reaches, or forward from its last flush, a store builds a staging database
// from a checkpoint and the redo log. That replaces the current database only when the new era begins, and the
// replaced one is kept.

// StagingDraft is the directory in which a staging database is built.
const StagingDraft = storedir.StagingPrefix + "draft"

// stagingMoment is when a staging database was last made, or the store started, and how far the store was then.
type stagingMoment struct {
	at      time.Duration
	applied logpos.Index
}

// Rewind builds the staging database for an alignment. A checkpoint or a part of the redo log that turns out to be
// damaged is not offered again, so the next plan for the recovery does without it.
func (k *Keeper) Rewind(ctx context.Context, d *db.DB, a storeapi.Alignment) error {
	s := Of(d)
	s.maintaining.Lock()
	defer s.maintaining.Unlock()
	k.staged.Store(&stagingMoment{k.Clock.Monotonic(), d.Applied().Index})
	return k.rewind(ctx, s, a)
}

func (k *Keeper) rewind(ctx context.Context, s *Set, a storeapi.Alignment) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.db.Lifetime(), cancel)()
	if a.Era <= k.layout.Current().Era.Number {
		return fmt.Errorf("era %d is no longer to come", a.Era)
	}
	if a.At != a.To.Index || len(a.Excesses) > 0 {
		return fmt.Errorf("the store has gone on from index %d", a.At)
	}
	c, ok := s.checkpointFor(a.Share)
	if !ok {
		return fmt.Errorf("the store cannot go back to index %d with those partitions", a.At)
	}
	draft := k.Dir.Subdirectory(StagingDraft)
	defer k.Dir.RemoveStaging(draft.Root) // or dropStagingDatabases does
	err := k.ReplayOn(ctx, draft, s, c, a)
	if errors.Is(err, db.ErrDamaged) {
		s.forget(c)
	}
	if err == nil {
		err = k.Dir.RemoveAlignment(a)
	}
	if err == nil {
		err = k.Dir.Rename(draft.Current(), k.Dir.StagingPath(a.Era, a.At))
	}
	if err != nil {
		return fmt.Errorf("going back to index %d from the checkpoint at %d: %w", a.At, c.At.Index, err)
	}
	return nil
}

// checkpointFor finds the newest that leads to a share.
func (s *Set) checkpointFor(share storeapi.Share) (Checkpoint, bool) {
	for _, c := range slices.Backward(s.List()) {
		if has := s.partitionsAt(c, share.At); has.Len() > 0 && share.Partitions.Without(has).Len() == 0 {
			return c, true
		}
	}
	return Checkpoint{}, false
}

// ReplayOn makes a database from a checkpoint and the redo log. It verifies the tables and ids that only the checkpoint
// has kept, which no checksum scan reads. Those that it shares with the database in use are no worse for the change, and may take hours.
func (k *Keeper) ReplayOn(ctx context.Context, draft storedir.Dir, s *Set, c Checkpoint, a storeapi.Alignment) error {
	return s.verifyAndReplay(ctx, k.Environment, draft, c, a, func(name string) bool {
		_, err := s.files.Stat(s.files.PathJoin(k.Dir.Current(), name))
		return err != nil && db.HoldsData(name)
	})
}

// verifyAndReplay first reads through those of the checkpoint's files that are suspect.
func (s *Set) verifyAndReplay(ctx context.Context, env storeconf.Environment, draft storedir.Dir, c Checkpoint, a storeapi.Alignment, suspect func(name string) bool) error {
	if err := s.linkTo(c, draft); err != nil {
		return db.Classify(err)
	}
	env.Dir, env.Budget = draft, storeconf.DivideMemory(max(storeconf.MinMemoryBytes, 2*env.Budget.Buffer))
	d, err := db.Open(env, db.AppliedState{}, db.HoldingAll(0, cluster.PartitionSet{}))
	if err != nil {
		return err
	}
	if exact := s.partitionsAt(c, a.At); d.Applied() != c.At || exact.Without(d.Served()).Len() > 0 {
		err = db.Damaged("the checkpoint is not what its label says")
	} else if err = d.VerifyFiles(ctx, suspect); err == nil {
		d.Amend(func(parts *db.PartitionState) { parts.Drop(parts.Followed().Without(exact), c.At.Index) })
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { // or apply would wait for room
		for clock.Sleep(ctx, storeconf.PollEvery) && !d.IsDiskFull() {
		}
		cancel()
	}()
	take := func(e *wire.Applied) error { return cmp.Or(ctx.Err(), d.Apply(ctx, e)) }
	for _, next := range s.chain(c) {
		if err != nil || d.Applied().Index == a.At {
			break
		}
		if err = s.replay(next, d.Applied().Index, a.At, take); errors.Is(err, errRedoDamaged) {
			s.endRedoFileAt(next, d.Applied())
		}
	}
	if at := d.Applied(); err == nil && at.Moment(a.To.Format) != a.To {
		err = fmt.Errorf("it comes to %v after %d writes, and not to term %d after %d", at.Position, at.Writes, a.To.Term, a.To.Writes)
	}
	if err = errors.Join(err, d.Close(err == nil), d.Quarantined()); d.IsDiskFull() {
		return errors.Join(errors.New("the disk is full"), err)
	}
	return err
}

// linkTo makes a checkpoint the database of an empty directory. No file that they share is ever written again.
func (s *Set) linkTo(c Checkpoint, to storedir.Dir) error {
	if err := errors.Join(s.files.RemoveAll(to.Root), s.files.MkdirAll(to.Current(), 0o755)); err != nil {
		return err
	}
	names, err := s.files.List(s.Path(c.Name()))
	for _, name := range names {
		if err == nil && name != LabelFile {
			err = s.files.Link(s.Path(c.Name(), name), s.files.PathJoin(to.Current(), name))
		}
	}
	return errors.Join(err, datadir.SyncDirOn(s.files, to.Current()))
}

// InstallStaging comes before the database is opened. After a crash it goes on where it stopped.
func InstallStaging(env storeconf.Environment, era recovery.Era) error {
	if _, err := env.Dir.Files.Stat(env.Dir.StagingPath(era.Number, era.End.Index)); err != nil {
		if db.IsSystemError(err) {
			return db.ExplainStop(err)
		}
		return nil
	}
	if _, err := env.Dir.Files.Stat(env.Dir.Current()); err == nil {
		aside, err := env.Dir.KeepForOperator(env.Clock.Wall())
		if err != nil {
			return db.ExplainStop(err)
		}
		env.Log.Warn("a forced recovery goes on from this store's data, as of another position", "era", era.Number, "position", era.End, "moved_to", aside)
	}
	if err := env.Dir.Rename(env.Dir.StagingPath(era.Number, era.End.Index), env.Dir.Current()); err != nil {
		return db.ExplainStop(err)
	}
	return nil
}

// dropStagingDatabases removes those of eras that never began, once the store has followed its log again for a while.
func (k *Keeper) dropStagingDatabases(d *db.DB) {
	last, now := k.staged.Load(), stagingMoment{k.Clock.Monotonic(), d.Applied().Index}
	if last == nil {
		k.staged.CompareAndSwap(nil, &now)
		return
	}
	if now.applied <= last.applied || now.at-last.at < IdleFlushes*k.Tuning.FlushEvery {
		return
	}
	Of(d).maintain(func() {
		if !k.staged.CompareAndSwap(last, &stagingMoment{applied: db.Latest}) {
			return
		}
		names, _ := k.Dir.Files.List(k.Dir.Root)
		for _, name := range storedir.WithPrefix(names, storedir.StagingPrefix) {
			if name == ReconstructionDraft && d.Partitions().Rebuilding { // it may be of the previous database, and in use
				continue
			}
			_ = k.Dir.RemoveStaging(k.Dir.Files.PathJoin(k.Dir.Root, name)) // or at the next start
		}
	})
}

// LeadsTo reports whether some checkpoint leads to a share.
func (s *Set) LeadsTo(share storeapi.Share) bool {
	_, ok := s.checkpointFor(share)
	return ok
}

// SaveAlignment stores an alignment that needs no staging database. It waits while one is being built or removed.
func (s *Set) SaveAlignment(a storeapi.Alignment) error {
	s.maintaining.Lock()
	defer s.maintaining.Unlock()
	return s.db.Dir.SaveAlignment(a)
}
