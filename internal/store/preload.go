package store

import (
	"context"

	"holdout/internal/clock"
	"holdout/internal/net/transport"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/transfer"
	"holdout/internal/wire"
)

// answerPreloads gives the site's log what it keeps in memory: see package resident. The store keeps nothing between pages.
func (s *Server) answerPreloads(ctx context.Context) {
	for {
		select {
		case q := <-s.preloads:
			page, err := s.preload(ctx, q)
			if err != nil {
				page = &wire.Preloaded{ID: q.ID, Failure: err.Error()}
			}
			s.network.Send(s.ownLog(), transport.Heavy, wire.Encode(page))
		case <-ctx.Done():
			return
		}
	}
}

func (s *Server) preload(ctx context.Context, q *wire.Preload) (*wire.Preloaded, error) {
	for deadline := s.Clock.Monotonic() + positionTimeout; ; {
		d, err := s.databases.ServingAt(ctx, q.At, positionTimeout)
		if err == nil {
			err = transfer.CheckNotWithheld(s.layout.Current(), s.self, q.Partitions)
		}
		if err != nil {
			return nil, err
		}
		page, err := d.Preload(q)
		if err != db.ErrNotArchived || s.Clock.Monotonic() >= deadline || !clock.Sleep(ctx, storeconf.PollEvery) {
			return page, err
		}
	}
}
