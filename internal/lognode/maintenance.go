package lognode

import (
	"context"
	"net/http"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/clock"
	"holdout/internal/voting"
	"holdout/internal/voting/quorum"
)

// makeWayLimit covers a handover and a change of membership, several times over.
const makeWayLimit = 1500 * time.Millisecond

func (s *Server) handleMaintenance(mux *http.ServeMux) {
	v := s.voter
	logapi.HandOver.Handle(mux, func(_ context.Context, to quorum.Host) (successor quorum.Host, err error) {
		err = v.try(func(now voting.Time) (err error) {
			successor, err = v.node.HandOver(now, to)
			return err
		})
		return successor, err
	})
	logapi.KeepLead.Handle(mux, func(_ context.Context, keep bool) (struct{}, error) {
		return struct{}{}, v.try(func(now voting.Time) error { return v.node.KeepLead(now, keep) })
	})
	logapi.Drain.Handle(mux, func(ctx context.Context, site quorum.Host) (struct{}, error) {
		return struct{}{}, s.drain(ctx, site)
	})
	logapi.Undrain.Handle(mux, func(_ context.Context, site quorum.Host) (struct{}, error) {
		return struct{}{}, v.try(func(now voting.Time) error { return v.node.Drain(now, site, false) })
	})
	logapi.Vouch.Handle(mux, func(_ context.Context, start uint64) (struct{}, error) {
		return struct{}{}, v.try(func(voting.Time) error { return v.node.VouchForDisk(start) })
	})
}

func (s *Server) drain(ctx context.Context, site quorum.Host) error {
	for len(s.readdressed.lately(s.layout)) > 0 { // the voting core knows nothing of moves
		if !clock.Sleep(ctx, planEvery) {
			return errMoveUnsettled
		}
	}
	if in := s.inService(); in.Leader.Voting.Leading && in.Leader.Voting.Voters.Has(site) {
		if err := in.NeedsRoomAt(in.Cluster.VoterAt(site).Place()); err != nil {
			return err
		}
	}
	return s.voter.try(func(now voting.Time) error { return s.voter.node.Drain(now, site, true) })
}

// MakeWay prepares a planned end of Run. It returns once the others can do
// without this log, or it is no use waiting.
func (s *Server) MakeWay(ctx context.Context) {
	v := s.voter
	ctx, done := context.WithTimeout(ctx, makeWayLimit)
	defer done()
	v.step(v.node.PrepareStop)
	every(ctx, voting.TickEvery, func() error {
		v.between(func() {
			if v.node.MayStop() {
				done()
			}
		})
		return nil
	})
}
