package store

import (
	"context"
	"errors"
	"net/http"

	"holdout/internal/api/holdsums"
	"holdout/internal/api/storeapi"
	"holdout/internal/engine/schema"
)

func (s *Server) handleAudits(mux *http.ServeMux) {
	storeapi.SumHolds.Handle(mux, s.sumHolds)
	storeapi.ListHolds.Handle(mux, s.listHolds)
}

func (s *Server) sumHolds(ctx context.Context, q storeapi.HoldsRequest) ([]byte, error) {
	table := holdsums.NewTable(q.Salt)
	if err := s.walkHoldBalances(ctx, q.Share, table.Add); err != nil {
		return nil, err
	}
	return table.Encode(), nil
}

func (s *Server) listHolds(ctx context.Context, q storeapi.HoldsRequest) ([]byte, error) {
	totals := holdsums.Totals{}
	err := s.walkHoldBalances(ctx, q.Share, func(account []byte, amount int64) {
		if q.Buckets.Has(q.Salt, account) {
			totals.Add(account, amount)
		}
	})
	return totals.Encode(), err
}

// walkHoldBalances visits each account that has money held, and each open hold. The account is valid only during the call.
func (s *Server) walkHoldBalances(ctx context.Context, share storeapi.Share, visit func(account []byte, amount int64)) error {
	v, err := s.intact(share)
	if err != nil {
		return err
	}
	defer v.Close()
	for p := range share.Partitions.All() {
		err := v.WalkAccountsAndIDs(p, func(key, value []byte) bool {
			if account, amount := schema.HoldBalance(key, value); amount != 0 {
				visit(account, amount)
			}
			return ctx.Err() == nil
		})
		if err := errors.Join(err, ctx.Err(), v.DB.Lifetime().Err()); err != nil {
			return err
		}
	}
	return nil
}
