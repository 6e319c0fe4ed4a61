package store

import (
	"context"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/net/transport"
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

func (s *Server) nominationsOf(holds bool) chan nomination {
	if holds {
		return s.holdNominations
	}
	return s.nominations
}

// tendDueIndex answers Nominate, and sweeps in between, either for the holds or for all the rest.
func (s *Server) tendDueIndex(ctx context.Context, holds bool) {
	ticker := time.NewTicker(sweepEvery)
	defer ticker.Stop()
	backlog := make(chan struct{}, 1)
	for {
		select {
		case n := <-s.nominationsOf(holds):
			s.answerNomination(n)
		case <-ticker.C:
			signal(backlog)
		case <-backlog:
			if r, err := s.databases.serving(); err == nil && r.sweep(holds) {
				signal(backlog)
			}
		case <-ctx.Done():
			return
		}
	}
}

// answerNomination sends each slice as it is found, so that the leader works while the search goes on.
func (s *Server) answerNomination(n nomination) {
	send := func(m wire.Nominees) {
		m.ID, m.Holds = n.ID, n.Holds
		s.network.Send(n.from, transport.Reads.Or(!n.Holds), wire.Encode(&m))
	}
	var total uint64
	var through engine.Time
	if r, err := s.databases.serving(); err == nil {
		ask := *n.Nominate
		ask.Partitions = ask.Partitions.Intersect(r.served())
		through = r.nominate(ask, func(keys [][]byte) {
			total += uint64(len(keys))
			send(wire.Nominees{Keys: keys, More: true})
		})
		if ask.Partitions != n.Partitions {
			through = 0
		}
	}
	if n.ID == 0 { // the leader may run release 1.1.0, which cannot read these
		total, through = 0, 0
	}
	send(wire.Nominees{Total: total, Through: through})
}
