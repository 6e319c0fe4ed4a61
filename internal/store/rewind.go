package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/storage/datadir"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// A store goes back behind its window, or forward from its last flush, by making a second database, the stage, from a checkpoint and
// the redo log. That takes the place of the first only when the era begins, and the first is kept.

const stagingDraft = stagingPrefix + "draft"

// stagingMoment is when a stage was last made, or the store started, and how far the store was then.
type stagingMoment struct {
	at      time.Duration
	applied voting.Index
}

// rewind makes the stage for an alignment. What it finds damaged it offers no more, so that the next plan does without.
func (k *keeper) rewind(ctx context.Context, d *DB, a Alignment) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(d.lifetime(), cancel)()
	s := Of(d)
	s.maintaining.Lock()
	defer s.maintaining.Unlock()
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
	k.staged.Store(&stagingMoment{k.clock.Monotonic(), d.applied().Index})
	draft := k.Dir.subdirectory(stagingDraft)
	defer k.Dir.removeStaging(draft.root) // or dropStagingDatabases does
	err := k.replayOn(ctx, draft, s, c, a)
	if errors.Is(err, errDamaged) {
		s.forget(c)
	}
	if err == nil {
		err = k.Dir.removeAlignment(a)
	}
	if err == nil {
		err = k.Dir.rename(draft.current(), k.Dir.stagingPath(a.Era, a.At))
	}
	if err != nil {
		return fmt.Errorf("going back to index %d from the checkpoint at %d: %w", a.At, c.at.Index, err)
	}
	return nil
}

// checkpointFor finds the newest that leads to a share.
func (s *Set) checkpointFor(share Share) (checkpoint, bool) {
	for _, c := range slices.Backward(s.list()) {
		if has := s.partitionsAt(c, share.At); has.Len() > 0 && share.Partitions.Without(has).Len() == 0 {
			return c, true
		}
	}
	return checkpoint{}, false
}

// replayOn makes a database from a checkpoint and the redo log. It verifies the tables and ids that only the checkpoint
// has kept, which no patrol reads. Those that it shares with the database in use are no worse for the change, and may take hours.
func (k *keeper) replayOn(ctx context.Context, draft Dir, s *Set, c checkpoint, a Alignment) error {
	return s.verifyAndReplay(ctx, k.Environment, draft, c, a, func(name string) bool {
		_, err := s.files.Stat(s.files.PathJoin(k.Dir.current(), name))
		return err != nil && holdsData(name)
	})
}

// verifyAndReplay first reads through those of the checkpoint's files that are suspect.
func (s *Set) verifyAndReplay(ctx context.Context, env Environment, draft Dir, c checkpoint, a Alignment, suspect func(name string) bool) error {
	if err := s.linkTo(c, draft); err != nil {
		return classify(err)
	}
	env.Dir, env.budget = draft, DivideMemory(max(minMemoryBytes, 2*env.budget.buffer))
	d, err := OpenPlainDB(env, AppliedState{}, HoldingAll(0, cluster.PartitionSet{}))
	if err != nil {
		return err
	}
	if exact := s.partitionsAt(c, a.At); d.applied() != c.at || exact.Without(d.served()).Len() > 0 {
		err = damaged("the checkpoint is not what its label says")
	} else if err = d.verifyFiles(ctx, suspect); err == nil {
		d.amend(func(parts *PartitionState) { parts.drop(parts.followed().Without(exact), c.at.Index) })
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { // or apply would wait for room
		for clock.Sleep(ctx, pollEvery) && !d.isDiskFull() {
		}
		cancel()
	}()
	take := func(e *wire.Applied) error { return cmp.Or(ctx.Err(), d.apply(ctx, e)) }
	for _, next := range s.chain(c) {
		if err != nil || d.applied().Index == a.At {
			break
		}
		if err = s.replay(next, d.applied().Index, a.At, take); errors.Is(err, errRedoDamaged) {
			s.endRedoFileAt(next, d.applied())
		}
	}
	if at := d.applied(); err == nil && at.moment(a.To.Format) != a.To {
		err = fmt.Errorf("it comes to %v after %d writes, and not to term %d after %d", at.Position, at.Writes, a.To.Term, a.To.Writes)
	}
	if err = errors.Join(err, d.close(err == nil), d.quarantined()); d.isDiskFull() {
		return errors.Join(errors.New("the disk is full"), err)
	}
	return err
}

// linkTo makes a checkpoint the database of an empty shelf. No file that they share is ever written again.
func (s *Set) linkTo(c checkpoint, to Dir) error {
	if err := errors.Join(s.files.RemoveAll(to.root), s.files.MkdirAll(to.current(), 0o755)); err != nil {
		return err
	}
	names, err := s.files.List(s.path(c.name()))
	for _, name := range names {
		if err == nil && name != labelFile {
			err = s.files.Link(s.path(c.name(), name), s.files.PathJoin(to.current(), name))
		}
	}
	return errors.Join(err, datadir.SyncDirOn(s.files, to.current()))
}

// InstallStaging comes before the database is opened. After a crash it goes on where it stopped.
func InstallStaging(env Environment, era voting.Era) error {
	if _, err := env.Dir.files.Stat(env.Dir.stagingPath(era.Number, era.End.Index)); err != nil {
		if isDiskFailure(err) {
			return diskFailed(err)
		}
		return nil
	}
	if _, err := env.Dir.files.Stat(env.Dir.current()); err == nil {
		aside, err := env.Dir.keepForOperator(env.clock.Wall())
		if err != nil {
			return diskFailed(err)
		}
		env.log.Warn("a forced recovery goes on from this store's data, as of another position", "era", era.Number, "position", era.End, "moved_to", aside)
	}
	if err := env.Dir.rename(env.Dir.stagingPath(era.Number, era.End.Index), env.Dir.current()); err != nil {
		return diskFailed(err)
	}
	return nil
}

// dropStagingDatabases removes those of eras that never began, once the store has followed its log again for a while.
func (k *keeper) dropStagingDatabases(d *DB) {
	last, now := k.staged.Load(), stagingMoment{k.clock.Monotonic(), d.applied().Index}
	if last == nil {
		k.staged.CompareAndSwap(nil, &now)
		return
	}
	if now.applied <= last.applied || now.at-last.at < idleFlushes*k.tuning.flushEvery {
		return
	}
	Of(d).maintain(func() {
		if !k.staged.CompareAndSwap(last, &stagingMoment{applied: latest}) {
			return
		}
		names, _ := k.Dir.files.List(k.Dir.root)
		for _, name := range withPrefix(names, stagingPrefix) {
			_ = k.Dir.removeStaging(k.Dir.files.PathJoin(k.Dir.root, name)) // or at the next start
		}
	})
}

// leadsTo reports whether some checkpoint leads to a share.
func (s *Set) leadsTo(share Share) bool {
	_, ok := s.checkpointFor(share)
	return ok
}

// saveAlignment stores an alignment that needs no staging database. It waits while one is being built or removed.
func (s *Set) saveAlignment(a Alignment) error {
	s.maintaining.Lock()
	defer s.maintaining.Unlock()
	return s.db.Dir.saveAlignment(a)
}
