package lognode

import (
	"context"
	"net/http"
	"time"

	"holdout/internal/net/adminrpc"
	"holdout/internal/voting"
)

// These begin what they name, and Status shows how it went. All but Vouch are for the leader.
const (
	// HandOver takes zero for the best placed voter, and answers with the successor.
	HandOver adminrpc.Operation[voting.Host, voting.Host] = "handover"
	KeepLead adminrpc.Operation[bool, struct{}]           = "keep-lead"
	Drain    adminrpc.Operation[voting.Host, struct{}]    = "drain"
	Undrain  adminrpc.Operation[voting.Host, struct{}]    = "undrain"
	// Vouch takes the Start of the status that the operator judged by.
	Vouch adminrpc.Operation[uint64, struct{}] = "vouch"
)

// makeWayLimit covers a handover and a change of membership, several times over.
const makeWayLimit = 1500 * time.Millisecond

func (s *Server) handleMaintenance(mux *http.ServeMux) {
	v := s.voter
	HandOver.Handle(mux, func(_ context.Context, to voting.Host) (successor voting.Host, err error) {
		err = v.try(func(now voting.Time) (err error) {
			successor, err = v.node.HandOver(now, to)
			return err
		})
		return successor, err
	})
	KeepLead.Handle(mux, func(_ context.Context, keep bool) (struct{}, error) {
		return struct{}{}, v.try(func(now voting.Time) error { return v.node.KeepLead(now, keep) })
	})
	Drain.Handle(mux, func(_ context.Context, site voting.Host) (struct{}, error) {
		return struct{}{}, v.try(func(now voting.Time) error { return v.node.Drain(now, site, true) })
	})
	Undrain.Handle(mux, func(_ context.Context, site voting.Host) (struct{}, error) {
		return struct{}{}, v.try(func(now voting.Time) error { return v.node.Drain(now, site, false) })
	})
	Vouch.Handle(mux, func(_ context.Context, start uint64) (struct{}, error) {
		return struct{}{}, v.try(func(voting.Time) error { return v.node.VouchForDisk(start) })
	})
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
