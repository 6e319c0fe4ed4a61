package store

import (
	"context"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/net/transport"
	"holdout/internal/sched"
	"holdout/internal/store/db"
	"holdout/internal/wire"
)

const (
	maxQueuedExpiryRequests = 4
	// sweepEvery is long enough for the leader to end most holds that come due, which then never enter the index on disk.
	sweepEvery = time.Second
)

// expiryRequest is the leader's question, which keys have come due. The leader checks the answer.
type expiryRequest struct {
	from cluster.Process
	*wire.Nominate
}

func (s *Server) expiryRequestsFor(holds bool) chan expiryRequest {
	if holds {
		return s.holdExpiryRequests
	}
	return s.keyExpiryRequests
}

// serveExpiryIndex answers Nominate, and sweeps in between, either for the holds or for all the rest.
func (s *Server) serveExpiryIndex(ctx context.Context, holds bool) {
	ticker := sched.NewTicker(sweepEvery)
	defer ticker.Stop()
	backlog := make(chan struct{}, 1)
	for {
		select {
		case n := <-s.expiryRequestsFor(holds):
			s.answerExpiryRequest(n)
		case <-ticker.C:
			db.Signal(backlog)
		case <-backlog:
			if d, err := s.databaseToSearch(); err == nil && d.SweepExpiryIndex(holds) {
				db.Signal(backlog)
			}
		case <-ctx.Done():
			return
		}
	}
}

// databaseToSearch tells the serving database which partitions are disputed now.
func (s *Server) databaseToSearch() (*db.DB, error) {
	d, err := s.databases.Serving()
	if err == nil {
		d.PassOverDisputed(s.layout.Current().Disputed)
	}
	return d, err
}

// answerExpiryRequest sends each slice as it is found, so that the leader works while the search goes on.
func (s *Server) answerExpiryRequest(n expiryRequest) {
	send := func(m wire.Nominees) {
		m.ID, m.Holds = n.ID, n.Holds
		s.network.Send(n.from, transport.Reads.Or(!n.Holds), wire.Encode(&m))
	}
	var total uint64
	var through engine.Time
	if d, err := s.databaseToSearch(); err == nil {
		ask := *n.Nominate
		ask.Partitions = ask.Partitions.Intersect(d.Served())
		through = d.FindExpired(ask, func(keys [][]byte) {
			total += uint64(len(keys))
			send(wire.Nominees{Keys: keys, More: true})
		})
		if ask.Partitions != n.Partitions {
			through = 0
		}
	}
	send(wire.Nominees{Total: total, Through: through})
}
