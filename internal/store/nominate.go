package store

import (
	"context"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/transport"
	"holdout/internal/wire"
)

const (
	maxQueuedNominations = 4
	sweepEvery           = 100 * time.Millisecond
)

// nomination is the leader's question, which keys have come due. The leader checks the answer.
type nomination struct {
	from cluster.Process
	*wire.Nominate
}

// tendDueIndex answers Nominate, and sweeps in between.
func (s *Server) tendDueIndex(ctx context.Context) {
	ticker := time.NewTicker(sweepEvery)
	defer ticker.Stop()
	backlog := make(chan struct{}, 1)
	for {
		select {
		case n := <-s.nominations:
			s.network.Send(n.from, transport.Reads, wire.Encode(&wire.Nominees{Keys: s.nominees(n.Nominate)}))
		case <-ticker.C:
			signal(backlog)
		case <-backlog:
			if r, err := s.serving(); err == nil && r.sweep() {
				signal(backlog)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (s *Server) nominees(n *wire.Nominate) [][]byte {
	r, err := s.serving()
	if err != nil {
		return nil
	}
	keys, _, _ := r.nominate(n.Partitions.Intersect(r.served()), n.Until, n.Limit) // it has acted on any error
	return keys
}
