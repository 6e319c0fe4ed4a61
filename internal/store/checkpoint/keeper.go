package checkpoint

import (
	"context"
	"holdout/internal/logpos"
	"sync/atomic"
	"time"

	"holdout/internal/api/storeapi"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
	"holdout/internal/wire"
)

// KeeperHost is what a keeper needs to know of its store.
type KeeperHost interface {
	// Current returns the database in use, or nil.
	Current() *db.DB
	// Report returns what the store tells the logs, which includes its free space.
	Report() *wire.Report
	// LogSilence is for how long the site's log has not shown that it has all that the store has applied.
	LogSilence() time.Duration
	// NeighbourRanges asks the other stores of the site where their disks can come to. It leaves out those that do not say.
	NeighbourRanges(ctx context.Context) map[cluster.Process][]storeapi.RecoverableRange
}

// A Keeper makes and drops the checkpoints of whichever database a store has in use, and builds staging databases from them.
type Keeper struct {
	storeconf.Environment
	layout *cluster.Live
	self   cluster.Process
	host   KeeperHost
	staged atomic.Pointer[stagingMoment]
}

// NewKeeper returns a keeper that does nothing until it is run.
func NewKeeper(env storeconf.Environment, layout *cluster.Live, self cluster.Process, host KeeperHost) *Keeper {
	return &Keeper{Environment: env, layout: layout, self: self, host: host}
}

// Run makes checkpoints, and drops those that the site has no more use for.
func (k *Keeper) Run(ctx context.Context) {
	every := k.Tuning.FlushEvery
	madeAt := k.Clock.Monotonic()
	askedAt, reserve := madeAt, reserveWatch{ampleAt: madeAt, movingAt: madeAt}
	for clock.Sleep(ctx, every/10) {
		d, now := k.host.Current(), k.Clock.Monotonic()
		if d == nil || d.Quarantined() != nil {
			continue
		}
		s := Of(d)
		// While its log is away a store keeps its checkpoints however full the disk is, because a recovery may be about to
		// need them.
		fed := k.host.LogSilence() < k.Tuning.KeepVersions || d.OutOfSpace()
		shortOfSpace := d.IsDiskFull() || k.host.Report().ShortOfSpace()
		mustGo := k.mustGiveUp(ctx, &reserve, d, shortOfSpace)
		if !shortOfSpace || !mustGo && s.hasRoomToBegin() {
			s.outOfSpace.Store(false)
		} else if fed && mustGo && !s.outOfSpace.Swap(true) {
			k.Log.Warn("giving up the checkpoints until the disk has room", "their_bytes", s.exclusiveBytes(), "free_bytes", d.FreeSpace(), "data_bytes", d.DiskBytes())
		}
		k.dropStagingDatabases(d)
		s.maintain(func() {
			had := s.Count()
			if spoilt := s.distrusted.Swap(false); spoilt || fed && !s.isKept() {
				s.dropAll()
			}
			if s.isKept() { // writes may be waiting for a checkpoint past the gap: see Logged
				d.NeedFlushOf(s.openGap())
			}
			if s.isKept() && s.checkpointIsDue(now-madeAt, shortOfSpace) {
				madeAt = now
				s.makeCheckpoint()
			}
			if s.bound(d.FlushedIndex()); s.outOfSpace.Load() && s.Count() < had {
				d.NoteFreedSpace() // reclaim may have given up for want of the room that is now free
			}
		})
		k.stayBehindNeighbours(ctx, d)
		if len(s.List()) > 1 && now-askedAt >= every/2 {
			askedAt = now
			if common, slowest, ok := k.CommonIndex(ctx, d); ok {
				s.maintain(func() { s.dropBefore(common, slowest) })
			}
		}
	}
}

// CommonIndex asks the neighbours for the highest index at which the site's disks have every partition.
// It also gives how far the slowest of those that answer has come, which may be a second copy.
func (k *Keeper) CommonIndex(ctx context.Context, d *db.DB) (common, slowest logpos.Index, ok bool) {
	all := map[cluster.Process][]storeapi.RecoverableRange{k.self: Of(d).DurableRanges()}
	slowest = db.Latest
	for peer, reaches := range k.host.NeighbourRanges(ctx) {
		all[peer], slowest = reaches, min(slowest, reaches[len(reaches)-1].Through.Index)
	}
	at, shares := storeapi.Common(all)
	return at.Index, slowest, shares != nil
}
