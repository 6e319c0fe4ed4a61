package feed

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/logpos"
	"holdout/internal/net/transport"
	"holdout/internal/sched"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// Progress is what a feed needs to know of the voting core.
type Progress struct {
	Released logpos.Index
	Leading  bool
	Voters   int // see voting.Node.FewestVoters
}

// World is the rest of the log process. Its methods are called from each store's goroutine.
type World interface {
	// Progress also gives a channel that is closed when there is more.
	Progress() (Progress, <-chan struct{})
	// Outgrown reports a position that the log has been trimmed past, and is not known to have had.
	Outgrown(applied logpos.Position) bool
	// Unwanted is the index up to which the log is over its size.
	Unwanted() logpos.Index
	// WritesAreLate reports whether some gateway last said so.
	WritesAreLate(now time.Duration) bool
	// Send may drop the message.
	Send(to cluster.Process, lane transport.Lane, m wire.Message)
}

// Feeder sends the released entries of a site's log to that site's stores.
type Feeder struct {
	Site    string
	Layout  *cluster.Live
	Clock   clock.Clock
	Log     Log
	Stores  *Stores
	Decoded *Decoded
	World   World

	NoLostLog bool // the log's folder has no log that a forced recovery gave up
}

// Run runs a feed for each store that the layout gives the own site. A
// store's name is never used again, so neither is its feed.
func (s *Feeder) Run(ctx context.Context) error {
	feeds, ctx := errgroup.WithContext(ctx)
	stops := map[cluster.Process]context.CancelFunc{}
	s.Layout.Follow(ctx, func(c *cluster.Cluster) {
		for store, stop := range stops {
			if !c.Has(store) {
				stop()
				delete(stops, store)
			}
		}
		for _, store := range c.Stores(s.Site) {
			if stops[store] == nil {
				ctx, stop := context.WithCancel(ctx)
				stops[store] = stop
				feeds.Go(func() error { return s.runFeed(ctx, store) })
			}
		}
	})
	return feeds.Wait()
}

// lazyEvery is how often a follower feeds a store that nobody reads from. Together with the time between a store's
// reports to other sites, it must stay well under the lag at which the leader no longer counts that store as current.
const lazyEvery = 2 * voting.TickEvery

// runFeed feeds one store of the own site. Each store has a goroutine, so one that
// catches up from the disk delays neither the others nor the voting core.
//
// A leader sends each entry as it is released. A follower does so only while the store
// is being read, which the store reports as soon as a fetch has to wait for an entry.
func (s *Feeder) runFeed(ctx context.Context, store cluster.Process) error {
	watcher, stop := s.Stores.watch(store)
	defer stop()
	f := &feed{log: s.Log, decoded: s.Decoded}
	ticker := sched.NewTicker(lazyEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		now := s.Clock.Monotonic()
		watcher.markSeen()
		report, inTouch := s.Stores.Last(store)
		if inTouch {
			f.observe(now, report)
		}
		progress, changed := s.World.Progress()
		layout := s.Layout.Current()
		f.repaired, f.format = layout.LastRepair(store), layout.Format
		apply, err := f.next(now, progress.Released)
		if err != nil {
			return err
		}
		// An Apply can make a store start over, so none may reach one whose position the log has not judged.
		if apply != nil && f.heard && !s.World.Outgrown(f.report.Applied) {
			apply.For = f.report.Start
			apply.FewVoters = progress.Voters < redundantVoters
			apply.WritesLate = layout.Format >= format.Fifth && s.World.WritesAreLate(now)
			apply.NoLostLog = layout.Format >= format.Sixth && s.NoLostLog && f.report.Applied.Term.Era() < layout.Era.Number
			if layout.Format >= format.Sixth {
				apply.Common = s.Stores.AppliedByOwn()
			}
			apply.Unwanted = s.World.Unwanted()
			s.World.Send(store, transport.Bulk, apply)
			if len(apply.Entries) > 0 && f.sent.Index < progress.Released {
				continue
			}
		}
		if !progress.Leading && !f.report.Asked {
			changed = nil
		}
		watcher.wantProgress(f.sent.Index != progress.Released)
		select {
		case <-changed:
		case <-watcher.reported:
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	return nil
}
