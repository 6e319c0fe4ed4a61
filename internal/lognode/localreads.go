package lognode

import (
	"errors"
	"fmt"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lognode/copies"
	"holdout/internal/logpos"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

// Any log answers local reads, with or without a vote. The gateway proves that they are recent enough
// (see gateway/upstream/freshness.go), and the log checks that proof against its own history and its own clock.

// offerClock is wire.Offer.Clock.
func (s *Server) offerClock() time.Duration { return s.offerOrigin + s.clock.Monotonic() }

func (s *Server) onAskOffer(from cluster.Process, ask *wire.AskOffer) {
	offer := &wire.Offer{Sent: ask.Sent, Clock: s.offerClock()}
	if s.superseded() == "" && s.stores.Routes().Uncovered.Len() == 0 {
		progress, _ := s.voter.watch()
		offer.Released = progress.released.Index
	}
	send(s.net, from, transport.Control, offer)
}

// onLocalRead names one position, and has the stores answer as of it. It never waits. If the gateway
// needs an entry that this log does not yet know to be released, the stores wait until they are fed it.
func (s *Server) onLocalRead(from cluster.Process, read *wire.Read) {
	routes := s.stores.Routes()
	at, err := s.localPosition(read, routes)
	if err != nil {
		send(s.net, from, transport.Reads, &wire.Fetched{ID: read.ID, Failure: fmt.Sprintf("%s: %v", s.self, err)})
		return
	}
	whole := wire.Fetch{ID: read.ID, ReplyTo: from, At: at, Exact: true, Heavy: read.Heavy}
	if read.Postings != nil {
		s.readPostings(read.Postings, routes, whole)
		return
	}
	whole.Keys, whole.Abridge, whole.Limits = read.Keys, true, read.Limits
	for store, part := range routes.Divide(&whole) {
		s.sendFetch(store, part)
	}
}

func (s *Server) localPosition(read *wire.Read, routes *copies.Routes) (logpos.Index, error) {
	released, holds := s.voter.releasedWith(read.Local.Recent)
	switch age := s.offerClock() - read.Local.Since; {
	case age < 0 || age > wire.MaxMeasuredAge:
		return 0, errors.New("the gateway has not heard from a leader for too long")
	case !holds:
		return 0, fmt.Errorf("the log does not have entry %v", read.Local.Recent)
	case s.superseded() != "":
		return 0, errors.New("the log has missed a recovery")
	case routes.Refuses(read):
		return 0, errors.New("the copies of a partition differ")
	}
	return max(released, read.Local.Least), nil
}

// releasedWith returns the released index, and whether the log has the entry at a position.
func (v *voter) releasedWith(at logpos.Position) (released logpos.Index, holds bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.node.Released().Index, !v.broken && v.node.Holds(at)
}
