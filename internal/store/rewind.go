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

const (
	stagePrefix = "stage-"
	stageDraft  = stagePrefix + "draft"
)

// stage is named for the era's end too. An attempt that was given up may have had the same number as one
// that ends elsewhere: both were made within a second, or by a clock that is behind the last era.
func (s shelf) stage(era uint64, end voting.Index) string {
	return s.files.PathJoin(s.root, fmt.Sprint(stagePrefix, era, "-", end))
}

// removeOrder takes back an earlier order for the same era and end, whose share may be another.
// Those for other eras stay, since a log may yet turn out to have taken one.
func (s shelf) removeOrder(a Alignment) error {
	if earlier, err := s.alignment(); err == nil && earlier.Era == a.Era {
		if err := s.files.Remove(s.files.PathJoin(s.root, alignmentFile)); err != nil {
			return err
		}
	}
	return s.removeStage(s.stage(a.Era, a.To.Index))
}

// staging is when a stage was last made, or the store started, and how far the store was then.
type staging struct {
	at      time.Duration
	applied voting.Index
}

// rewind makes the stage for an alignment. What it finds damaged it offers no more, so that the next plan does without.
func (s *Server) rewind(ctx context.Context, r *replica, a Alignment) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.closing, cancel)()
	p := &r.past
	p.tending.Lock()
	defer p.tending.Unlock()
	if a.Era <= s.layout.Current().Era.Number {
		return fmt.Errorf("era %d is no longer to come", a.Era)
	}
	if a.At != a.To.Index || len(a.Excesses) > 0 {
		return fmt.Errorf("the store has gone on from index %d", a.At)
	}
	c, ok := p.checkpointFor(a.Share)
	if !ok {
		return fmt.Errorf("the store cannot go back to index %d with those partitions", a.At)
	}
	s.staged.Store(&staging{s.clock.Monotonic(), r.applied().Index})
	draft := s.shelf.subfolder(stageDraft)
	defer s.shelf.removeStage(draft.root) // or dropStages does
	err := s.replayOn(ctx, draft, p, c, a)
	if errors.Is(err, errDamaged) {
		p.forget(c)
	}
	if err == nil {
		err = s.shelf.removeOrder(a)
	}
	if err == nil {
		err = s.shelf.rename(draft.current(), s.shelf.stage(a.Era, a.At))
	}
	if err != nil {
		return fmt.Errorf("going back to index %d from the checkpoint at %d: %w", a.At, c.at.Index, err)
	}
	return nil
}

// checkpointFor finds the newest that leads to a share.
func (p *past) checkpointFor(share Share) (checkpoint, bool) {
	for _, c := range slices.Backward(p.list()) {
		if has := p.partitionsAt(c, share.At); has.Len() > 0 && share.Partitions.Without(has).Len() == 0 {
			return c, true
		}
	}
	return checkpoint{}, false
}

// replayOn makes a database from a checkpoint and the redo log. It verifies the tables and ids that only the checkpoint
// has kept, which no patrol reads. Those that it shares with the database in use are no worse for the change, and may take hours.
func (s *Server) replayOn(ctx context.Context, draft shelf, p *past, c checkpoint, a Alignment) error {
	return s.verifyAndReplay(ctx, draft, p, c, a, func(name string) bool {
		_, err := p.files.Stat(p.files.PathJoin(s.shelf.current(), name))
		return err != nil && holdsData(name)
	})
}

// verifyAndReplay first reads through those of the checkpoint's files that are suspect.
func (s *Server) verifyAndReplay(ctx context.Context, draft shelf, p *past, c checkpoint, a Alignment, suspect func(name string) bool) error {
	if err := p.linkTo(c, draft); err != nil {
		return classify(err)
	}
	env := s.environment
	env.shelf, env.followsLog, env.budget = draft, false, divide(max(minMemoryBytes, 2*s.budget.window))
	r, err := openReplica(env, mark{}, holdingAll(0, cluster.PartitionSet{}))
	if err != nil {
		return err
	}
	if exact := p.partitionsAt(c, a.At); r.applied() != c.at || exact.Without(r.served()).Len() > 0 {
		err = damaged("the checkpoint is not what its label says")
	} else if err = r.verifyFiles(ctx, suspect); err == nil {
		r.amend(func(h *holdings) { h.drop(h.fed().Without(exact), c.at.Index) })
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { // or apply would wait for room
		for clock.Sleep(ctx, pollEvery) && !r.diskFull.Load() {
		}
		cancel()
	}()
	take := func(e *wire.Applied) error { return cmp.Or(ctx.Err(), r.apply(ctx, e)) }
	for _, next := range p.chain(c) {
		if err != nil || r.applied().Index == a.At {
			break
		}
		if err = p.replay(next, r.applied().Index, a.At, take); errors.Is(err, errRedoDamaged) {
			p.endSegmentAt(next, r.applied())
		}
	}
	if at := r.applied(); err == nil && at.moment(a.To.Format) != a.To {
		err = fmt.Errorf("it comes to %v after %d writes, and not to term %d after %d", at.Position, at.writes, a.To.Term, a.To.Writes)
	}
	if err = errors.Join(err, r.close(err == nil), r.condemned()); r.diskFull.Load() {
		return errors.Join(errors.New("the disk is full"), err)
	}
	return err
}

// verifyFiles reads some of the tables and files of ids to their ends.
func (r *replica) verifyFiles(ctx context.Context, suspect func(name string) bool) error {
	for _, t := range r.tables() {
		if ctx.Err() == nil && suspect(t.name) {
			if err := r.verify(t.name); err != nil {
				return classify(err)
			}
		}
	}
	if err := r.archives.verify(suspect, func(int) bool { return ctx.Err() == nil }); err != nil {
		return classify(err)
	}
	return ctx.Err()
}

// linkTo makes a checkpoint the database of an empty shelf. No file that they share is ever written again.
func (p *past) linkTo(c checkpoint, to shelf) error {
	if err := errors.Join(p.files.RemoveAll(to.root), p.files.MkdirAll(to.current(), 0o755)); err != nil {
		return err
	}
	names, err := p.files.List(p.path(c.name()))
	for _, name := range names {
		if err == nil && name != labelFile {
			err = p.files.Link(p.path(c.name(), name), p.files.PathJoin(to.current(), name))
		}
	}
	return errors.Join(err, datadir.SyncDirOn(p.files, to.current()))
}

// takeUpStage comes before the database is opened. After a crash it goes on where it stopped.
func (s *Server) takeUpStage() error {
	era := s.layout.Current().Era
	if _, err := s.shelf.files.Stat(s.shelf.stage(era.Number, era.End.Index)); err != nil {
		if isDiskFailure(err) {
			return diskFailed(err)
		}
		return nil
	}
	if _, err := s.shelf.files.Stat(s.shelf.current()); err == nil {
		aside, err := s.shelf.keepForGood(s.clock.Wall())
		if err != nil {
			return diskFailed(err)
		}
		s.log.Warn("a forced recovery goes on from this store's data, as of another position", "era", era.Number, "position", era.End, "moved_to", aside)
	}
	if err := s.shelf.rename(s.shelf.stage(era.Number, era.End.Index), s.shelf.current()); err != nil {
		return diskFailed(err)
	}
	return nil
}

// dropStages removes those of eras that never began, once the store has followed its log again for a while.
func (s *Server) dropStages(r *replica) {
	last, now := s.staged.Load(), staging{s.clock.Monotonic(), r.applied().Index}
	if last == nil {
		s.staged.CompareAndSwap(nil, &now)
		return
	}
	if now.applied <= last.applied || now.at-last.at < idleFlushes*s.tuning.flushEvery {
		return
	}
	r.tend(func() {
		if !s.staged.CompareAndSwap(last, &staging{applied: latest}) {
			return
		}
		names, _ := s.shelf.files.List(s.shelf.root)
		for _, name := range withPrefix(names, stagePrefix) {
			_ = s.shelf.removeStage(s.shelf.files.PathJoin(s.shelf.root, name)) // or at the next start
		}
	})
}

// removeStage renames first, so that a crash cannot leave part of one under the name of an era.
func (s shelf) removeStage(dir string) error {
	trash := s.files.PathJoin(s.root, stagePrefix+"trash")
	if _, err := s.files.Stat(dir); err == nil && dir != trash {
		if err := errors.Join(s.files.RemoveAll(trash), s.rename(dir, trash)); err != nil {
			return err
		}
	}
	return errors.Join(s.files.RemoveAll(trash), datadir.SyncDirOn(s.files, s.root))
}
