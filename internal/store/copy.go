package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/store/ids"
	"holdout/internal/voting"
)

// A copy starts a new database at a peer's mark, with no partitions. It then
// goes in rounds: copy partitions for a while, each from an index at or above
// the mark; follow the log until the mark has caught up with them; repeat. So
// the log need hold only one round's entries, however long the whole copy takes,
// and after a crash the copy goes on from the partitions that it had flushed.

// closePatience is how long a damaged Pebble may take to close. It never does
// if its writes are stalled behind a compaction that keeps meeting the damage.
const closePatience = 30 * time.Second

// maxUnsupplied is how many surveys in a row may fail before a store settles for
// sources that are behind it, as long as its log can carry on from them.
const maxUnsupplied = 10

var errDiverged = errors.New("the store's history is not its log's")

// repair does the next step of a copy, if one is needed. An error is fatal.
func (f *follower) repair(ctx context.Context) error {
	r, problem := f.serving()
	if problem == nil {
		return f.settle(r)
	}
	f.settled = false
	if f.clock.Monotonic() < f.nextCopy {
		return nil
	}
	f.progress.active.Store(true)
	defer f.progress.active.Store(false)
	if problem != errHalfMade {
		return f.beginCopy(ctx, r)
	}
	if r.holdings().complete() || !f.caughtUp(r) {
		return nil
	}
	if f.copyRound(ctx, r); f.unsupplied >= maxUnsupplied {
		return f.beginCopy(ctx, r) // the only source may stand still, and we have passed it
	}
	return nil
}

// settle clears away the previous database once the current one is in service.
// An empty one, as a crash at the start of a copy leaves it, does not count.
func (f *follower) settle(r *replica) error {
	if f.settled || r.applied().Index <= genesis {
		return nil
	}
	f.settled = true
	f.progress.trouble.Store(nil)
	clear(f.failures)
	f.log.Info("in service", "position", r.applied().Position)
	if err := f.shelf.dropPrevious(); err != nil {
		return diskFailed(err)
	}
	return nil
}

// caughtUp reports whether the log has fed what the last round got ahead by, or
// seems to have no more to give.
func (f *follower) caughtUp(r *replica) bool {
	return r.applied().Index >= r.holdings().consistentAt || f.clock.Monotonic()-f.fedAt >= 2*f.tuning.copyRetry
}

// setBack notes why an attempt failed, and puts off the next.
func (f *follower) setBack(ctx context.Context, why error) {
	f.nextCopy = f.clock.Monotonic() + f.tuning.copyRetry
	if f.progress.trouble.Swap(&why) == nil && ctx.Err() == nil {
		f.log.Warn("the copy is held up, and will be tried again", "why", why)
	}
}

// beginCopy replaces the database, but only once peers have offered every
// partition from a position that is no worse than ours and that the log can
// carry on from.
func (f *follower) beginCopy(ctx context.Context, old *replica) error {
	atLeast := max(f.base, genesis+1)
	if old != nil && !errors.Is(old.condemned(), errDiverged) && f.unsupplied < maxUnsupplied {
		atLeast = max(atLeast, old.applied().Index)
	}
	offers, err := f.survey(ctx, f.owned, atLeast)
	if err != nil {
		f.setBack(ctx, err)
		return nil
	}
	start := offers[0].at
	for _, o := range offers {
		if o.at.Index < start.Index {
			start = o.at
		}
	}

	if err := f.discard(old); err != nil {
		return err
	}
	r, err := openReplica(f.environment, start, cluster.PartitionSet{})
	if err != nil {
		return err
	}
	f.replica.Store(r)
	f.obstacle.Store(nil)
	f.progress.begun.Add(1)
	f.progress.trouble.Store(nil)
	f.log.Info("copying from other sites", "partitions", f.owned.Len(), "position", start.Position)
	return nil
}

// discard closes the database and moves it out of the way. One that may be
// worth something to an operator, should the copy never finish, is set aside.
func (f *follower) discard(old *replica) error {
	f.replica.Store(nil)
	remove := f.shelf.setAside
	if old != nil {
		if !old.holdings().complete() || old.applied().Index <= genesis {
			remove = f.shelf.dropCurrent
		}
		old.fault.CompareAndSwap(nil, &errClosing) // for whoever still holds it
		stuck := time.AfterFunc(closePatience, func() {
			f.fail(errors.New("the old database will not close; empty the store's folder and start it again"))
		})
		defer stuck.Stop()
		if err := old.close(false); err != nil {
			return err
		}
	}
	if err := remove(); err != nil {
		return diskFailed(err)
	}
	return nil
}

// round is one stretch of copying, during which nothing is applied.
type round struct {
	*follower
	into     *replica
	atLeast  voting.Index
	began    time.Duration
	deadline time.Duration // zero until a source has begun to send
	holdings holdings
}

func (f *follower) copyRound(ctx context.Context, r *replica) {
	this := &round{follower: f, into: r, atLeast: r.applied().Index, began: f.clock.Monotonic(), holdings: r.holdings()}
	offers, trouble := f.survey(ctx, this.holdings.missing(), this.atLeast)
	for _, o := range offers {
		if this.over() {
			break
		}
		err := f.request(ctx, o.peer, copyRequest{o.partitions, this.atLeast, false}, func(in *stream, _ mark) error {
			return this.receive(in, o.partitions)
		})
		if err != nil {
			f.failures[o.peer]++
			trouble = fmt.Errorf("copying from %s: %w", o.peer, err)
		}
	}

	if this.holdings != r.holdings() && r.condemned() == nil && r.check(r.db.Flush()) == nil {
		r.held.Store(&this.holdings)
	}
	f.fedAt = f.clock.Monotonic()
	if trouble != nil {
		f.setBack(ctx, trouble)
	} else {
		f.progress.trouble.Store(nil)
	}
}

func (r *round) over() bool { return r.deadline != 0 && r.clock.Monotonic() >= r.deadline }

func (r *round) receive(in *stream, partitions cluster.PartitionSet) error {
	if now := r.clock.Monotonic(); r.deadline == 0 {
		// Where peers are slow to reach, a round must still be worth its setting up.
		r.deadline = now + max(r.tuning.copyRound, 3*(now-r.began))
	}
	for p := range partitions.All() {
		if err := r.receivePartition(in, p); err != nil || r.over() {
			return err
		}
	}
	return nil
}

// receivePartition writes the pieces as they come. The partition counts as held
// only with the last, and Pebble keeps no batch without those before it.
func (r *round) receivePartition(in *stream, p cluster.Partition) error {
	if err := r.into.check(r.into.clear(p)); err != nil { // of what an attempt that broke off has left
		return err
	}
	for {
		piece, err := in.receive()
		if err != nil {
			return err
		}
		r.progress.bytes.Add(uint64(piece.Len()))
		head := readPieceHead(piece)
		if piece.Err() != nil || head.partition != p || head.at < r.atLeast {
			return fmt.Errorf("asked for partition %d from index %d on, and got %d at %d", p, r.atLeast, head.partition, head.at)
		}

		b := r.into.newBatch(2 * piece.Len())
		after, last := r.holdings, piece.Len() == 0
		if last {
			after.held.Add(p)
		} else if err := putRecords(b, piece, p); err != nil {
			return err
		}
		// Settled ids cannot be cleared if the transfer breaks off. They are true
		// from the source's position on, so nothing may be read before it.
		if last || len(b.settled) > 0 {
			after.consistentAt = max(after.consistentAt, head.at)
			b.set(holdingsKey, after.append(nil))
		}
		if err := r.into.check(r.into.commitWithIDs(b, last)); err != nil {
			return err
		}
		if r.holdings = after; last {
			return nil
		}
	}
}

func putRecords(b *batch, piece *codec.Reader, p cluster.Partition) error {
	paths := make([]byte, 0, piece.Len())
	for piece.Len() > 0 {
		key := piece.Bytes()
		r := record{due: engine.Time(piece.Int()), value: piece.Bytes()}
		hash := cluster.KeyHash(key)
		if piece.Err() != nil || cluster.PartitionOfHash(hash) != p {
			return fmt.Errorf("a piece of partition %d is malformed", p)
		}
		if isSettled(key, r.value) {
			b.settled = append(b.settled, ids.Record{Key: key, Value: r.value})
			continue
		}
		start := len(paths)
		paths = appendPath(paths, key, hash)
		b.put(paths[start:], r)
	}
	return nil
}
