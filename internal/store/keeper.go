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

// keeperHost is what a keeper needs to know of its store.
type keeperHost interface {
	// current returns the database in use, or nil.
	current() *replica
	// report returns what the store tells the logs, which includes its free space.
	report() *wire.Report
	// unfed is for how long the site's log has not shown that it has all that the store has applied.
	unfed() time.Duration
	// neighbourReaches asks the other stores of the site where their disks can come to. It leaves out those that do not say.
	neighbourReaches(ctx context.Context) map[cluster.Process][]Reach
}

// A keeper makes and drops the checkpoints of whichever database a store has in use, and builds staging databases from them.
type keeper struct {
	environment
	layout *cluster.Live
	self   cluster.Process
	host   keeperHost
	staged atomic.Pointer[staging]
}

// newKeeper returns a keeper that does nothing until it is run.
func newKeeper(env environment, layout *cluster.Live, self cluster.Process, host keeperHost) *keeper {
	return &keeper{environment: env, layout: layout, self: self, host: host}
}

// keepPast makes checkpoints, and drops those that the site has no more use for.
func (k *keeper) keepPast(ctx context.Context) {
	every := k.tuning.flushEvery
	madeAt := k.clock.Monotonic()
	askedAt, reserve := madeAt, reserveWatch{ampleAt: madeAt, movingAt: madeAt}
	for clock.Sleep(ctx, every/10) {
		r, now := k.host.current(), k.clock.Monotonic()
		if r == nil || r.condemned() != nil {
			continue
		}
		p := pastOf(r)
		// A store whose log is away gives up nothing for room: this may be the very time.
		fed := k.host.unfed() < k.tuning.keepVersions || r.outOfRoom()
		cramped := r.isDiskFull() || k.host.report().Cramped()
		mustGo := k.pastMustGo(&reserve, r, cramped)
		if !cramped || !mustGo && !r.isShort(r.roomLeft()) {
			p.starved.Store(false)
		} else if fed && mustGo && !p.starved.Swap(true) {
			k.log.Warn("giving up the checkpoints until the disk has room", "their_bytes", p.pastBytes(), "free_bytes", r.roomLeft(), "data_bytes", r.diskBytes())
		}
		k.dropStages(r)
		p.tend(func() {
			had := p.count()
			if spoilt := p.spoilt.Swap(false); spoilt || fed && !p.keepsPast() {
				p.dropAll()
			}
			if p.keepsPast() && p.checkpointIsDue(now-madeAt, cramped) {
				madeAt = now
				p.makeCheckpoint()
			}
			if p.bound(r.flushedIndex()); p.starved.Load() && p.count() < had {
				r.noteFreedSpace() // reclaim may have given up for want of the room that is now free
			}
		})
		if len(p.list()) > 1 && now-askedAt >= every/2 {
			askedAt = now
			if common, slowest, ok := k.siteReach(ctx, r); ok {
				p.tend(func() { p.dropBefore(common, slowest) })
			}
		}
	}
}

// siteReach asks the neighbours for the highest index at which the site's disks have every partition.
// It also gives how far the slowest of those that answer has come, which may be a second copy.
func (k *keeper) siteReach(ctx context.Context, r *replica) (common, slowest voting.Index, ok bool) {
	all := map[cluster.Process][]Reach{k.self: pastOf(r).durableReaches()}
	slowest = latest
	for peer, reaches := range k.host.neighbourReaches(ctx) {
		all[peer], slowest = reaches, min(slowest, reaches[len(reaches)-1].Through.Index)
	}
	at, shares := storeapi.Common(all)
	return at.Index, slowest, shares != nil
}
