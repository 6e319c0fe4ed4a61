package store

import (
	"context"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/voting"
)

// Stores that stand in different terms may have as many writes, and yet other ones, if old disks have elected
// a leader. So each keeps the mark of the last entry that had a write. Two that share it have the same writes.
//
// It has a key of its own, in the batch of the store's mark. Release 1.0.0 leaves that key as it is,
// so it counts only while it has the mark's number of writes.

// lastWrite has no position if that is unknown, but always has the number of writes.
type lastWrite mark

func (w lastWrite) known() bool { return w.Index != 0 }

// after is the last write once the next entry has been applied.
func (w lastWrite) after(next mark) lastWrite {
	if next.writes > w.writes {
		return lastWrite(next)
	}
	return w
}

// asOf is the last write at some mark of the same history.
func (w lastWrite) asOf(at mark) lastWrite {
	switch {
	case at.Position == voting.Restored:
		return lastWrite(at)
	case w.writes != at.writes || w.Index > at.Index:
		return lastWrite{writes: at.writes}
	}
	return w
}

func (b *batch) setLastWrite(w lastWrite) {
	if w.known() {
		b.set(lastWriteKey, mark(w).append(nil))
	}
}

func readLastWrite(r *codec.Reader) lastWrite { return lastWrite(readMark(r)) }

func (r *replica) lastWriteAt(at mark) lastWrite {
	r.window.mu.RLock()
	defer r.window.mu.RUnlock()
	return r.window.lastWrite.asOf(at)
}

// askForLastWrite finds that of the mark at which a rebuild begins. Any store that is in its term can tell.
func (s *Server) askForLastWrite(ctx context.Context, start mark) lastWrite {
	ctx, cancel := context.WithTimeout(ctx, 2*neighbourPatience)
	defer cancel()
	if start.writes > 0 {
		for a := range s.askAll(ctx, s.holders(cluster.PartitionSet{}), 0) {
			if a.refusal == nil && a.at.Term == start.Term && a.at.Mark == start.Mark && a.at.Index >= start.Index {
				return a.lastWrite.asOf(start)
			}
		}
	}
	return lastWrite{writes: start.writes}
}

// inherit comes before a new database is given its first entry.
func (r *replica) inherit(w lastWrite) error {
	r.window.mu.Lock()
	r.window.lastWrite, r.lastCommitted = w, w
	r.window.mu.Unlock()
	b := r.newBatch(0)
	b.setLastWrite(w)
	return r.commit(b, true)
}
