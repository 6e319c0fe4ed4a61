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

const stageDraft = stagePrefix + "draft"

// staging is when a stage was last made, or the store started, and how far the store was then.
type staging struct {
	at      time.Duration
	applied voting.Index
}

// rewind makes the stage for an alignment. What it finds damaged it offers no more, so that the next plan does without.
func (k *keeper) rewind(ctx context.Context, r *replica, a Alignment) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.lifetime(), cancel)()
	p := pastOf(r)
	p.tending.Lock()
	defer p.tending.Unlock()
	if a.Era <= k.layout.Current().Era.Number {
		return fmt.Errorf("era %d is no longer to come", a.Era)
	}
	if a.At != a.To.Index || len(a.Excesses) > 0 {
		return fmt.Errorf("the store has gone on from index %d", a.At)
	}
	c, ok := p.checkpointFor(a.Share)
	if !ok {
		return fmt.Errorf("the store cannot go back to index %d with those partitions", a.At)
	}
	k.staged.Store(&staging{k.clock.Monotonic(), r.applied().Index})
	draft := k.shelf.subfolder(stageDraft)
	defer k.shelf.removeStage(draft.root) // or dropStages does
	err := k.replayOn(ctx, draft, p, c, a)
	if errors.Is(err, errDamaged) {
		p.forget(c)
	}
	if err == nil {
		err = k.shelf.removeOrder(a)
	}
	if err == nil {
		err = k.shelf.rename(draft.current(), k.shelf.stage(a.Era, a.At))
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
func (k *keeper) replayOn(ctx context.Context, draft shelf, p *past, c checkpoint, a Alignment) error {
	return p.verifyAndReplay(ctx, k.environment, draft, c, a, func(name string) bool {
		_, err := p.files.Stat(p.files.PathJoin(k.shelf.current(), name))
		return err != nil && holdsData(name)
	})
}

// verifyAndReplay first reads through those of the checkpoint's files that are suspect.
func (p *past) verifyAndReplay(ctx context.Context, env environment, draft shelf, c checkpoint, a Alignment, suspect func(name string) bool) error {
	if err := p.linkTo(c, draft); err != nil {
		return classify(err)
	}
	env.shelf, env.budget = draft, divide(max(minMemoryBytes, 2*env.budget.window))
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
		for clock.Sleep(ctx, pollEvery) && !r.isDiskFull() {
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
	if err = errors.Join(err, r.close(err == nil), r.condemned()); r.isDiskFull() {
		return errors.Join(errors.New("the disk is full"), err)
	}
	return err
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
func takeUpStage(env environment, era voting.Era) error {
	if _, err := env.shelf.files.Stat(env.shelf.stage(era.Number, era.End.Index)); err != nil {
		if isDiskFailure(err) {
			return diskFailed(err)
		}
		return nil
	}
	if _, err := env.shelf.files.Stat(env.shelf.current()); err == nil {
		aside, err := env.shelf.keepForGood(env.clock.Wall())
		if err != nil {
			return diskFailed(err)
		}
		env.log.Warn("a forced recovery goes on from this store's data, as of another position", "era", era.Number, "position", era.End, "moved_to", aside)
	}
	if err := env.shelf.rename(env.shelf.stage(era.Number, era.End.Index), env.shelf.current()); err != nil {
		return diskFailed(err)
	}
	return nil
}

// dropStages removes those of eras that never began, once the store has followed its log again for a while.
func (k *keeper) dropStages(r *replica) {
	last, now := k.staged.Load(), staging{k.clock.Monotonic(), r.applied().Index}
	if last == nil {
		k.staged.CompareAndSwap(nil, &now)
		return
	}
	if now.applied <= last.applied || now.at-last.at < idleFlushes*k.tuning.flushEvery {
		return
	}
	pastOf(r).tend(func() {
		if !k.staged.CompareAndSwap(last, &staging{applied: latest}) {
			return
		}
		names, _ := k.shelf.files.List(k.shelf.root)
		for _, name := range withPrefix(names, stagePrefix) {
			_ = k.shelf.removeStage(k.shelf.files.PathJoin(k.shelf.root, name)) // or at the next start
		}
	})
}

// leadsTo reports whether some checkpoint leads to a share.
func (p *past) leadsTo(share Share) bool {
	_, ok := p.checkpointFor(share)
	return ok
}

// saveOrder stores an alignment that needs no staging database. It waits while one is being built or removed.
func (p *past) saveOrder(a Alignment) error {
	p.tending.Lock()
	defer p.tending.Unlock()
	return p.of.shelf.saveOrder(a)
}
