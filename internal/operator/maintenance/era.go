package maintenance

import (
	"context"
	"fmt"
	"net/http"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/net/adminrpc"
)

const (
	// askHearsay changes nothing.
	askHearsay adminrpc.Operation[struct{}, hearsay] = "hearsay"
	// enterEra gives a process the encoded layout of a forced recovery, without waiting
	// for a log to. It answers once the process has that on disk, and shuns the old era.
	enterEra adminrpc.Operation[[]byte, struct{}] = "enter-era"
	// suspend answers once a log or a witness has the suspension on disk, and shuns the other voters.
	suspend adminrpc.Operation[cluster.Suspension, struct{}] = "suspend"
	// leaveEra takes a gateway back out of an era that no log will ever begin.
	leaveEra adminrpc.Operation[retreat, struct{}] = "leave-era"
	// voidEras tells a host that every log has renounced the eras up to a number, so that no gateway's word of one stops it.
	voidEras adminrpc.Operation[uint64, struct{}] = "void-eras"
)

// hearsay is what one process's layout says. Only a log's is taken for the cluster's,
// but the others may have heard of things that no surviving log has.
type hearsay struct {
	Era    uint64
	Begun  bool           `json:",omitempty"` // it has the era's order
	Format format.Version `json:",omitempty"` // release 1.2.0 gives none
	// As cluster.Live has them.
	Fence, Abandoned, Ordered, Suspended uint64 `json:",omitempty"`
}

type retreat struct {
	From   uint64 // the era
	Layout []byte // to go back to, encoded
}

// HandleEras lets an operator tell a process of a forced recovery.
func HandleEras(mux *http.ServeMux, self cluster.Process, live *cluster.Live) {
	askHearsay.Handle(mux, func(context.Context, struct{}) (hearsay, error) {
		own := live.Current()
		return hearsay{
			Era: own.Era.Number, Begun: own.Order != "", Format: own.Format,
			Fence: live.Fence(), Abandoned: live.Abandoned(), Ordered: live.Ordered(), Suspended: live.Suspended(),
		}, nil
	})
	enterEra.Handle(mux, func(_ context.Context, encoded []byte) (struct{}, error) {
		own := live.Current()
		next, err := own.WithLayout(encoded)
		switch {
		case err != nil:
		case next.Era.Number < own.Era.Number:
			err = fmt.Errorf("it is in era %d, which was ordered later", own.Era.Number)
		case next.Era.Number > own.Era.Number, next.Order != "":
			err = live.Adopt(next)
		}
		return struct{}{}, err
	})
	suspend.Handle(mux, func(_ context.Context, s cluster.Suspension) (struct{}, error) {
		return struct{}{}, live.Suspend(s)
	})
	voidEras.Handle(mux, func(_ context.Context, through uint64) (struct{}, error) { return struct{}{}, live.Abandon(through) })
	if self.Role() == cluster.RoleGateway {
		leaveEra.Handle(mux, func(_ context.Context, order retreat) (struct{}, error) {
			back, err := live.Current().WithLayout(order.Layout)
			if err == nil {
				err = live.Retreat(order.From, back)
			}
			return struct{}{}, err
		})
	}
}

// insist repeats an order for a while, since the answer may be cut short as the process opens its server anew.
func insist[Request any](ctx context.Context, client *adminrpc.Client, p cluster.Process, op adminrpc.Operation[Request, struct{}], request Request) error {
	return keepTrying(ctx, hiccup, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
		defer cancel()
		_, err := op.Call(ctx, client, p, request)
		return err
	})
}
