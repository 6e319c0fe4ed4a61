package gateway

import (
	"context"
	"slices"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
)

// cutOffAfter is how long a gateway must be without a leader, while another of its entry point takes writes, before it sends its clients on.
const cutOffAfter = 3 * time.Second

// sendClientsOn has a gateway that is cut off close its connections, as Sentinel does with those of a demoted master.
// A client that does not subscribe to announcements would otherwise keep them, and get UNAVAILABLE for as long as the cut lasts.
func (s *Server) sendClientsOn(ctx context.Context) {
	for before := false; clock.Sleep(ctx, cutOffAfter); {
		now := s.leaderless()
		if before && now && s.siblingTakesWrites() {
			s.cfg.Logger.Warn("closing the clients' connections: this gateway reaches no leader, and another of its entry point does")
			s.shards.each((*shard).hangUp)
		}
		before = now
	}
}

func (s *Server) leaderless() bool {
	sh := s.shards.all[0]
	sh.lock()
	defer sh.unlock()
	return !sh.router.Leader().Known()
}

func (s *Server) siblingTakesWrites() bool {
	return slices.ContainsFunc(s.cfg.Layout.Current().Gateways(s.cfg.Self.Place()), func(gateway cluster.Process) bool {
		health := s.sessions.Siblings.Of(gateway)
		return health.Accepting && health.Writable && health.WritableFor >= cutOffAfter
	})
}

// hangUp has each connection end once it has answered what it has read. It spares those
// that have had no reply yet, so that a client which comes back can still learn where to go.
func (sh *shard) hangUp() {
	for _, p := range sh.pipelines.all() {
		if p.replies > 0 && !p.ended {
			p.stopReading()
		}
	}
}

func (p *pipeline) stopReading() {
	p.socket.SetReadDeadline(longAgo) // fails only if it is closed already
	p.Interrupt()
	p.shard.touch(p)
}
