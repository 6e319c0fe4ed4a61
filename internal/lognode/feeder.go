package lognode

import (
	"context"
	"holdout/internal/logpos"

	"golang.org/x/sync/errgroup"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/net/transport"
	"holdout/internal/sched"
	"holdout/internal/voting"
)

// runFeeds runs a feed for each store that the layout gives the own site. A
// store's name is never used again, so neither is its feed.
func (s *Server) runFeeds(ctx context.Context) error {
	feeds, ctx := errgroup.WithContext(ctx)
	stops := map[cluster.Process]context.CancelFunc{}
	s.layout.Follow(ctx, func(c *cluster.Cluster) {
		for store, stop := range stops {
			if !c.Has(store) {
				stop()
				delete(stops, store)
			}
		}
		for _, store := range c.Stores(s.site) {
			if stops[store] == nil {
				ctx, stop := context.WithCancel(ctx)
				stops[store] = stop
				feeds.Go(func() error { return s.runFeed(ctx, store) })
			}
		}
	})
	return feeds.Wait()
}

// lazyFeedEvery is how often a follower feeds a store that nobody reads from. Together with the time between a store's
// reports to other sites, it must stay well under the lag at which the leader no longer counts that store as current.
const lazyFeedEvery = 2 * voting.TickEvery

// runFeed feeds one store of the own site. Each store has a goroutine, so one that
// catches up from the disk delays neither the others nor the voting core.
//
// A leader sends each entry as it is released. A follower does so only while the store
// is being read, which the store reports as soon as a fetch has to wait for an entry.
func (s *Server) runFeed(ctx context.Context, store cluster.Process) error {
	watcher, stop := s.stores.watch(store)
	defer stop()
	f := &feed{log: s.log, decoded: s.decoded}
	ticker := sched.NewTicker(lazyFeedEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		now := s.clock.Monotonic()
		watcher.markSeen()
		report, inTouch := s.stores.last(store)
		if inTouch {
			f.observe(now, report)
		}
		progress, changed := s.voter.watch()
		layout := s.layout.Current()
		f.repaired, f.format = layout.LastRepair(store), layout.Format
		apply, err := f.next(now, progress.released.Index)
		if err != nil {
			return err
		}
		// An Apply can make a store start over, so none may reach one whose position the log has not judged.
		if apply != nil && f.heard && !s.outgrown(f.report.Applied) {
			apply.For = f.report.Start
			apply.FewVoters = progress.voters < redundantVoters
			apply.WritesLate = layout.Format >= format.Fifth && s.audience.writesAreLate(now)
			apply.Unwanted = logpos.Index(s.unwanted.Load())
			send(s.net, store, transport.Bulk, apply)
			if len(apply.Entries) > 0 && f.sent.Index < progress.released.Index {
				continue
			}
		}
		if !progress.leading && !f.report.Asked {
			changed = nil
		}
		watcher.wantProgress(f.sent.Index != progress.released.Index)
		select {
		case <-changed:
		case <-watcher.reported:
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	return nil
}
