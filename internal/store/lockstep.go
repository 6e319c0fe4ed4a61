package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/voting"
)

// A store that has no room for checkpoints cannot go back, so it must not get ahead. It writes its redo
// log early, and gives Pebble only what the neighbours have in theirs.
//
// Invariant: its last flush is no later than the end of any needed neighbour's redo log. So after a crash
// they can all go forward to it, and it can go forward to them, from the checkpoint that it makes as it opens.
//
// The exception is a neighbour that has logged nothing for crampedFlushes while the log feeds this store. To wait
// on would keep deletions from ever reaching the disk, and so from making room.

// keepInStep sets the limit of the window while the store is without checkpoints for want of room.
func (s *Server) keepInStep(ctx context.Context) {
	var held *replica // the one that has a limit, or would but for the exception
	var heard voting.Index
	var movedAt time.Duration
	for clock.Sleep(ctx, min(s.tuning.keepVersions/layersPerWindow, s.tuning.flushEvery)) {
		r := s.replica.Load()
		if r == nil {
			continue
		}
		p, now := &r.past, s.clock.Monotonic()
		if !r.keepsRedo() || !p.starved.Load() && (held != r || len(p.list()) > 0) {
			held = nil
			p.needless.Store(false)
			r.window.limit.Store(nil)
			continue
		}
		if held != r {
			held, heard, movedAt = r, 0, now
			r.window.limit.Store(new(voting.Index))
		}
		logged := s.siteLogged(ctx, r)
		floor, applied := r.window.reach()
		switch level := logged >= floor.Index; {
		case level && (logged > heard || logged >= applied.Index):
			heard, movedAt = logged, now
			r.window.limit.Store(&logged)
			p.needless.Store(true)
		case !s.isFed(r):
			movedAt = now
		case now-movedAt > cmp.Or(s.tuning.waitInStep, crampedFlushes*s.tuning.flushEvery):
			if p.needless.Store(true); r.window.limit.Swap(nil) != nil {
				s.log.Warn("going on without a neighbour, and with no room for checkpoints; should the site crash and lose its log before that has caught up, its stores may be of no use")
			}
		}
	}
}

// isFed reports whether the own log is in touch, or would be heard if the window had room.
func (s *Server) isFed(r *replica) bool {
	return s.unfed() < s.tuning.keepVersions || r.window.bytes() >= r.window.maxBytes
}

// siteLogged is the highest index up to which the neighbours' disks have all the partitions that this store does not follow.
func (s *Server) siteLogged(ctx context.Context, r *replica) voting.Index {
	ctx, cancel := context.WithTimeout(ctx, neighbourPatience)
	defer cancel()
	offers := []offer{{logged: latest, partitions: r.holdings().fed()}}
	for a := range s.askAll(ctx, s.neighbours(), 0) {
		if a.refusal == nil {
			offers = append(offers, a.offer)
		}
	}
	slices.SortFunc(offers, func(a, b offer) int { return cmp.Compare(b.logged, a.logged) })
	lacking := cluster.AllPartitions()
	for _, o := range offers {
		if lacking = lacking.Without(o.partitions); lacking.Len() == 0 {
			return o.logged
		}
	}
	return 0
}

// loggedThrough is how far the redo log leads on from the last flush.
func (r *replica) loggedThrough() voting.Index {
	at, p := r.flushedIndex(), &r.past
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.segments {
		if s.after.Index <= at {
			at = max(at, s.last.Index)
		}
	}
	return at
}

// logAhead writes the redo log of the layers that wait, as far as there is room. Two stores would otherwise wait for each other.
func (r *replica) logAhead(now time.Duration, everything bool) error {
	for _, l := range r.window.closed(now, everything) {
		if l.last().Index <= r.past.writer.written.Index {
			continue
		}
		if !r.hasRoomToLog(l) {
			break
		}
		if err := r.logRedo(l); err != nil {
			return err
		}
	}
	return nil
}
