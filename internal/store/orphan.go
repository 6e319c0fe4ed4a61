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
	commonPositionEvery = 100 * time.Millisecond
	neighbourPatience   = 500 * time.Millisecond
)

// keepCommonPosition acts after five of the log's keep-alives, which is well within the time that the window
// covers. If a neighbour does not answer, the window stands still for it, but not for long: it is only memory.
func (s *Server) keepCommonPosition(ctx context.Context) {
	orphanedAfter, waitUntil := s.tuning.keepVersions/4, 5*s.tuning.keepVersions
	for clock.Sleep(ctx, commonPositionEvery) {
		d, err := s.databases.serving()
		if err != nil {
			continue
		}
		floor, applied := d.readableRange()
		if s.applier.logSilence() < orphanedAfter || d.keepsInMemory() || floor.Writes == applied.Writes {
			d.pauseAging(false)
			continue
		}
		common, known := s.commonState(ctx, d)
		if known && common.Writes < applied.Writes && s.applier.logSilence() >= orphanedAfter && d.keepInMemoryAfter(common.Index) {
			s.log.Info("the log is away, and another store of this site is behind; keeping what follows in memory", "common", common.Position, "applied", applied.Position)
		}
		d.pauseAging(!known && s.applier.logSilence() < waitUntil)
	}
}

// neighbours lists the other stores of the own site.
func (s *Server) neighbours() []cluster.Process {
	return slices.DeleteFunc(s.layout.Current().Stores(s.self.Place()), func(p cluster.Process) bool { return p == s.self })
}

// commonState is the highest at which the stores of the own site have every partition.
func (s *Server) commonState(ctx context.Context, d *DB) (AppliedState, bool) {
	ctx, cancel := context.WithTimeout(ctx, neighbourPatience)
	defer cancel()
	offers := []offer{s.sender.offerOf(d)}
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
	return AppliedState{}, false
}

// neighbourRanges asks the other stores of the site where their checkpoints lead.
func (s *Server) neighbourRanges(ctx context.Context) map[cluster.Process][]Reach {
	ctx, cancel := context.WithTimeout(ctx, 4*neighbourPatience)
	defer cancel()
	all := map[cluster.Process][]Reach{}
	for a := range s.peers.askAll(ctx, s.neighbours(), 0) {
		if a.refusal == nil && len(a.ranges) > 0 {
			all[a.peer] = a.ranges
		}
	}
	return all
}
