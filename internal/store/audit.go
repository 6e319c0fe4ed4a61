package store

import (
	"context"
	"errors"
	"net/http"

	"holdout/internal/engine"
	"holdout/internal/net/adminrpc"
	"holdout/internal/store/holdsums"
)

// Stores that stand at different positions may each have one half of a hold's expiry. These operations
// report the engine.HoldBalance of a share, so that the operator's side can find such accounts. None changes anything.
const (
	// SumHolds returns an encoded holdsums.Table.
	SumHolds adminrpc.BulkOperation[HoldsRequest, []byte] = "sum-holds"
	// ListHolds returns the encoded holdsums.Totals of the accounts in some buckets of that table.
	ListHolds adminrpc.BulkOperation[HoldsRequest, []byte] = "list-holds"
	// Audit returns the sum of every account. It is all that release 1.1.0 has, and its answer has room for about 60,000 accounts.
	Audit adminrpc.Operation[Share, []Excess] = "audit"
)

// A HoldsRequest asks about the accounts and open holds of a share.
type HoldsRequest struct {
	Share
	Salt    holdsums.Salt
	Buckets holdsums.BucketSet `json:",omitempty"` // for ListHolds
}

func (s *Server) handleAudits(mux *http.ServeMux) {
	SumHolds.Handle(mux, s.sumHolds)
	ListHolds.Handle(mux, s.listHolds)
	Audit.Handle(mux, s.audit)
}

func (s *Server) sumHolds(ctx context.Context, q HoldsRequest) ([]byte, error) {
	table := holdsums.NewTable(q.Salt)
	if err := s.walkHoldBalances(ctx, q.Share, table.Add); err != nil {
		return nil, err
	}
	return table.Encode(), nil
}

func (s *Server) listHolds(ctx context.Context, q HoldsRequest) ([]byte, error) {
	totals := holdsums.Totals{}
	err := s.walkHoldBalances(ctx, q.Share, func(account []byte, amount int64) {
		if q.Buckets.Has(q.Salt, account) {
			totals.Add(account, amount)
		}
	})
	return totals.Encode(), err
}

func (s *Server) audit(ctx context.Context, share Share) (excesses []Excess, err error) {
	totals := holdsums.Totals{}
	if err := s.walkHoldBalances(ctx, share, totals.Add); err != nil {
		return nil, err
	}
	for account, amount := range totals {
		excesses = append(excesses, Excess{[]byte(account), amount})
	}
	return excesses, nil
}

// walkHoldBalances visits each account that has money held, and each open hold. The account is valid only during the call.
func (s *Server) walkHoldBalances(ctx context.Context, share Share, visit func(account []byte, amount int64)) error {
	v, err := s.intact(share)
	if err != nil {
		return err
	}
	defer v.close()
	for p := range share.Partitions.All() {
		for _, records := range []span{accountSpan(p), idSpan(p)} {
			err := v.walk(records, func(path []byte, r record) bool {
				if account, amount := engine.HoldBalance(keyOfPath(path), r.value); amount != 0 {
					visit(account, amount)
				}
				return ctx.Err() == nil
			})
			if err := errors.Join(err, ctx.Err(), v.replica.closing.Err()); err != nil {
				return err
			}
		}
	}
	return nil
}
