package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/sched"
	"holdout/internal/store/db"
	"holdout/internal/store/transfer"
)

// A log sends entries to each of its stores at that store's pace. If it dies with its disk, they stop a few entries
// apart, and a store that is ahead has only its own half of the last transfers. Going back is cheap only within the
// MVCC buffer. So while its log is away, a store keeps in that buffer, and off its disk, all that follows the last
// position at which its site has every partition.

const (
	commonPositionEvery = 100 * time.Millisecond
	neighbourTimeout    = 500 * time.Millisecond
)

// keepCommonPosition acts once five of the log's keep-alives are missing, which is well within the time that the
// buffer covers. If a neighbour does not answer, the buffer stops aging for a few seconds to wait for it.
func (s *Server) keepCommonPosition(ctx context.Context) {
	orphanedAfter, waitUntil := s.Tuning.KeepVersions/4, 5*s.Tuning.KeepVersions
	for range sched.Ticks(ctx, commonPositionEvery) {
		d, err := s.databases.Serving()
		if err != nil {
			continue
		}
		floor, applied := d.KeepableFrom(), d.Applied()
		if s.applier.logSilence() < orphanedAfter || d.KeepsInMemory() || floor.Writes == applied.Writes {
			d.PauseAging(false)
			continue
		}
		common, known := s.commonState(ctx, d)
		if known && common.Writes < applied.Writes && s.applier.logSilence() >= orphanedAfter && d.KeepInMemoryAfter(common.Index) {
			s.Log.Info("the log is away, and another store of this site is behind; keeping what follows in memory", "common", common.Position, "applied", applied.Position)
		}
		d.PauseAging(!known && s.applier.logSilence() < waitUntil)
	}
}

// neighbours lists the other stores of the own site.
func (s *Server) neighbours() []cluster.Process {
	return slices.DeleteFunc(s.layout.Current().Stores(s.self.Place()), func(p cluster.Process) bool { return p == s.self })
}

// commonState is the highest at which the stores of the own site have every partition.
func (s *Server) commonState(ctx context.Context, d *db.DB) (db.AppliedState, bool) {
	ctx, cancel := context.WithTimeout(ctx, neighbourTimeout)
	defer cancel()
	offers := []transfer.Offer{s.sender.OfferOf(d)}
	for a := range s.peers.AskAll(ctx, s.neighbours(), 0) {
		if a.Refusal == nil {
			offers = append(offers, a.Offer)
		}
	}
	slices.SortFunc(offers, func(a, b transfer.Offer) int { return cmp.Compare(b.At.Index, a.At.Index) })
	lacking := cluster.AllPartitions()
	for _, o := range offers {
		if lacking = lacking.Without(o.Partitions); lacking.Len() == 0 {
			return o.At, true
		}
	}
	return db.AppliedState{}, false
}

// neighbourRanges asks the other stores of the site where their checkpoints lead.
func (s *Server) neighbourRanges(ctx context.Context) map[cluster.Process][]storeapi.RecoverableRange {
	ctx, cancel := context.WithTimeout(ctx, 4*neighbourTimeout)
	defer cancel()
	all := map[cluster.Process][]storeapi.RecoverableRange{}
	for a := range s.peers.AskAll(ctx, s.neighbours(), 0) {
		if a.Refusal == nil && len(a.Ranges) > 0 {
			all[a.Peer] = a.Ranges
		}
	}
	return all
}
