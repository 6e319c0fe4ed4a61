package operator

import (
	"context"
	"net/http"

	"holdout/internal/api/logapi"
	"holdout/internal/clock"
	"holdout/internal/voting"
	"holdout/internal/voting/quorum"
)

func (s *Requests) handleMaintenance(mux *http.ServeMux) {
	logapi.HandOver.Handle(mux, func(_ context.Context, to quorum.Host) (successor quorum.Host, err error) {
		err = s.world.Step(func(core *voting.Node, now voting.Time) (err error) {
			successor, err = core.HandOver(now, to)
			return err
		})
		return successor, err
	})
	logapi.KeepLead.Handle(mux, func(_ context.Context, keep bool) (struct{}, error) {
		return struct{}{}, s.world.Step(func(core *voting.Node, now voting.Time) error { return core.KeepLead(now, keep) })
	})
	logapi.Drain.Handle(mux, func(ctx context.Context, site quorum.Host) (struct{}, error) {
		return struct{}{}, s.Drain(ctx, site)
	})
	logapi.Undrain.Handle(mux, func(_ context.Context, site quorum.Host) (struct{}, error) {
		return struct{}{}, s.world.Step(func(core *voting.Node, now voting.Time) error { return core.Drain(now, site, false) })
	})
	logapi.Vouch.Handle(mux, func(_ context.Context, start uint64) (struct{}, error) {
		return struct{}{}, s.world.Step(func(core *voting.Node, _ voting.Time) error { return core.VouchForDisk(start) })
	})
}

// Drain takes a site's vote for maintenance, unless the cluster needs that site.
func (s *Requests) Drain(ctx context.Context, site quorum.Host) error {
	for len(s.readdressed.lately(s.layout)) > 0 { // the voting core knows nothing of moves
		if !clock.Sleep(ctx, planEvery) {
			return errMoveUnsettled
		}
	}
	if in := s.InService(); in.Leader.Voting.Leading && in.Leader.Voting.Voters.Has(site) {
		if err := in.NeedsRoomAt(in.Cluster.VoterAt(site).Place()); err != nil {
			return err
		}
	}
	return s.world.Step(func(core *voting.Node, now voting.Time) error { return core.Drain(now, site, true) })
}
