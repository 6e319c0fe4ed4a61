package store

import (
	"context"
	"sync/atomic"
	"time"

	"holdout/internal/api/storeapi"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// KeeperHost is what a keeper needs to know of its store.
type KeeperHost interface {
	// Current returns the database in use, or nil.
	Current() *DB
	// Report returns what the store tells the logs, which includes its free space.
	Report() *wire.Report
	// LogSilence is for how long the site's log has not shown that it has all that the store has applied.
	LogSilence() time.Duration
	// NeighbourRanges asks the other stores of the site where their disks can come to. It leaves out those that do not say.
	NeighbourRanges(ctx context.Context) map[cluster.Process][]Reach
}

// A keeper makes and drops the checkpoints of whichever database a store has in use, and builds staging databases from them.
type keeper struct {
	Environment
	layout *cluster.Live
	self   cluster.Process
	host   KeeperHost
	staged atomic.Pointer[stagingMoment]
}

// newKeeper returns a keeper that does nothing until it is run.
func newKeeper(env Environment, layout *cluster.Live, self cluster.Process, host KeeperHost) *keeper {
	return &keeper{Environment: env, layout: layout, self: self, host: host}
}

// Run makes checkpoints, and drops those that the site has no more use for.
func (k *keeper) Run(ctx context.Context) {
	every := k.tuning.flushEvery
	madeAt := k.clock.Monotonic()
	askedAt, reserve := madeAt, reserveWatch{ampleAt: madeAt, movingAt: madeAt}
	for clock.Sleep(ctx, every/10) {
		d, now := k.host.Current(), k.clock.Monotonic()
		if d == nil || d.quarantined() != nil {
			continue
		}
		s := Of(d)
		// A store whose log is away gives up nothing for room: this may be the very time.
		fed := k.host.LogSilence() < k.tuning.keepVersions || d.outOfSpace()
		cramped := d.isDiskFull() || k.host.Report().Cramped()
		mustGo := k.mustGiveUp(&reserve, d, cramped)
		if !cramped || !mustGo && !d.isLowOnSpace(d.freeSpace()) {
			s.outOfSpace.Store(false)
		} else if fed && mustGo && !s.outOfSpace.Swap(true) {
			k.log.Warn("giving up the checkpoints until the disk has room", "their_bytes", s.exclusiveBytes(), "free_bytes", d.freeSpace(), "data_bytes", d.diskBytes())
		}
		k.dropStagingDatabases(d)
		s.maintain(func() {
			had := s.count()
			if spoilt := s.distrusted.Swap(false); spoilt || fed && !s.isKept() {
				s.dropAll()
			}
			if s.isKept() && s.checkpointIsDue(now-madeAt, cramped) {
				madeAt = now
				s.makeCheckpoint()
			}
			if s.bound(d.flushedIndex()); s.outOfSpace.Load() && s.count() < had {
				d.noteFreedSpace() // reclaim may have given up for want of the room that is now free
			}
		})
		if len(s.list()) > 1 && now-askedAt >= every/2 {
			askedAt = now
			if common, slowest, ok := k.commonIndex(ctx, d); ok {
				s.maintain(func() { s.dropBefore(common, slowest) })
			}
		}
	}
}

// commonIndex asks the neighbours for the highest index at which the site's disks have every partition.
// It also gives how far the slowest of those that answer has come, which may be a second copy.
func (k *keeper) commonIndex(ctx context.Context, d *DB) (common, slowest voting.Index, ok bool) {
	all := map[cluster.Process][]Reach{k.self: Of(d).durableRanges()}
	slowest = latest
	for peer, reaches := range k.host.NeighbourRanges(ctx) {
		all[peer], slowest = reaches, min(slowest, reaches[len(reaches)-1].Through.Index)
	}
	at, shares := storeapi.Common(all)
	return at.Index, slowest, shares != nil
}
