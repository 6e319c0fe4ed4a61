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

// A log feeds each of its stores at its own pace. If it dies with its disk, they stop a few
// entries apart, and a store that is ahead has only its own half of the last transfers. A
// store cannot go back behind its window. So while its log is away it keeps in the window, and
// off its disk, what follows the last position at which its site has every partition.

const (
	orphanEvery       = 100 * time.Millisecond
	neighbourPatience = 500 * time.Millisecond
)

// fedAt notes that the own log has shown that it holds all that the store has applied.
func (s *Server) fedAt(r *replica, held voting.Index) {
	if held >= r.applied().Index {
		s.lastFed.Store(int64(s.clock.Monotonic()))
		r.window.release()
	}
}

// unfed is for how long the own log has not shown that.
func (s *Server) unfed() time.Duration { return s.clock.Monotonic() - time.Duration(s.lastFed.Load()) }

// keepCommonPosition acts after five of the log's keep-alives, which is well within the time that the window
// covers. If a neighbour does not answer, the window stands still for it, but not for long: it is only memory.
func (s *Server) keepCommonPosition(ctx context.Context) {
	orphanedAfter, waitUntil := s.tuning.keepVersions/4, 5*s.tuning.keepVersions
	for clock.Sleep(ctx, orphanEvery) {
		r, err := s.serving()
		if err != nil {
			continue
		}
		floor, applied := r.window.reach()
		if s.unfed() < orphanedAfter || r.window.kept.Load() != 0 || floor.writes == applied.writes {
			r.window.still.Store(false)
			continue
		}
		common, known := s.commonMark(ctx, r)
		if known && common.writes < applied.writes && s.unfed() >= orphanedAfter && r.window.keepAtUnlessKept(common.Index) {
			s.log.Info("the log is away, and another store of this site is behind; keeping what follows in memory", "common", common.Position, "applied", applied.Position)
		}
		r.window.still.Store(!known && s.unfed() < waitUntil)
	}
}

// neighbours lists the other stores of the own site.
func (s *Server) neighbours() []cluster.Process {
	return slices.DeleteFunc(s.layout.Current().Stores(s.self.Place()), func(p cluster.Process) bool { return p == s.self })
}

// commonMark is the highest at which the stores of the own site have every partition.
func (s *Server) commonMark(ctx context.Context, r *replica) (mark, bool) {
	ctx, cancel := context.WithTimeout(ctx, neighbourPatience)
	defer cancel()
	offers := []offer{s.offerOf(r)}
	for a := range s.askAll(ctx, s.neighbours(), 0) {
		if a.refusal == nil {
			offers = append(offers, a.offer)
		}
	}
	slices.SortFunc(offers, func(a, b offer) int { return cmp.Compare(b.at.Index, a.at.Index) })
	lacking := cluster.AllPartitions()
	for _, o := range offers {
		if lacking = lacking.Without(o.partitions); lacking.Len() == 0 {
			return o.at, true
		}
	}
	return mark{}, false
}
