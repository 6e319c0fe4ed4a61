package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
)

// A log feeds each of its stores at its own pace. If it dies with its disk, they stop a few
// entries apart, and a store that is ahead has only its own half of the last transfers. A
// store cannot go back behind its window. So while its log is away it keeps in the window, and
// off its disk, what follows the last position at which its site has every partition.

const (
	orphanEvery       = 100 * time.Millisecond
	neighbourPatience = 500 * time.Millisecond
)

// keepCommonPosition acts after five of the log's keep-alives, which is well within the time that the window
// covers. If a neighbour does not answer, the window stands still for it, but not for long: it is only memory.
func (s *Server) keepCommonPosition(ctx context.Context) {
	orphanedAfter, waitUntil := s.tuning.keepVersions/4, 5*s.tuning.keepVersions
	for clock.Sleep(ctx, orphanEvery) {
		r, err := s.databases.serving()
		if err != nil {
			continue
		}
		floor, applied := r.reach()
		if s.applier.unfed() < orphanedAfter || r.keepsInMemory() || floor.writes == applied.writes {
			r.pauseAging(false)
			continue
		}
		common, known := s.commonMark(ctx, r)
		if known && common.writes < applied.writes && s.applier.unfed() >= orphanedAfter && r.keepInMemoryAfter(common.Index) {
			s.log.Info("the log is away, and another store of this site is behind; keeping what follows in memory", "common", common.Position, "applied", applied.Position)
		}
		r.pauseAging(!known && s.applier.unfed() < waitUntil)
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
	offers := []offer{s.sender.offerOf(r)}
	for a := range s.peers.askAll(ctx, s.neighbours(), 0) {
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

// neighbourReaches asks the other stores of the site where their checkpoints lead.
func (s *Server) neighbourReaches(ctx context.Context) map[cluster.Process][]Reach {
	ctx, cancel := context.WithTimeout(ctx, 4*neighbourPatience)
	defer cancel()
	all := map[cluster.Process][]Reach{}
	for a := range s.peers.askAll(ctx, s.neighbours(), 0) {
		if a.refusal == nil && len(a.reaches) > 0 {
			all[a.peer] = a.reaches
		}
	}
	return all
}
