package lognode

import (
	"context"
	"holdout/internal/logpos"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/net/transport"
	"holdout/internal/sched"
	"holdout/internal/wire"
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

// runFeed feeds one store of the own site, whenever an entry is released or
// the store reports. Each store has a goroutine, so one that catches up from
// the disk delays neither the others nor the voting core.
func (s *Server) runFeed(ctx context.Context, store cluster.Process) error {
	reported, stop := s.stores.watch(store)
	defer stop()
	f := &feed{log: s.log, decoded: s.decoded}
	ticker := sched.NewTicker(feedKeepAlive / 2)
	defer ticker.Stop()
	for ctx.Err() == nil {
		now := s.clock.Monotonic()
		report, inTouch := s.stores.last(store)
		if inTouch {
			f.observe(now, report)
		}
		progress, changed := s.voter.watch()
		apply, err := f.next(now, progress.released.Index)
		if err != nil {
			return err
		}
		// An Apply can make a store start over, so none may reach one whose position the log has not judged.
		addressed := f.heard && s.layout.Current().Format >= format.Second
		if apply != nil && (inTouch || addressed) && !s.outgrown(f.report.Applied) {
			if addressed {
				apply.For = f.report.Start
			}
			apply.Unwanted = logpos.Index(s.unwanted.Load())
			send(s.net, store, transport.Bulk, apply)
			gap := s.layout.Current().FanOutGap(s.site)
			s.net.Gather(store, transport.Reads, gap)
			if !progress.leading && !f.report.Asked {
				gap = followerGap(apply)
			}
			if gap > 0 && f.sent == progress.released {
				time.Sleep(gap)
			}
			continue
		}
		select {
		case <-changed:
		case <-reported:
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	return nil
}

// followerGap is how long a follower lets entries pile up for a store that has
// them all, and that nobody reads from.
func followerGap(last *wire.Apply) time.Duration {
	if slices.ContainsFunc(last.Entries, func(e wire.Applied) bool { return e.HasEffects() }) {
		return 10 * time.Millisecond
	}
	return 40 * time.Millisecond
}
