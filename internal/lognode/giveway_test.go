package lognode

import (
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/net/transport"
	"holdout/internal/store"
	"holdout/internal/wire"
)

func TestTheStoresOfEverySiteGiveWayForAsLongAsAGatewayHasLateWrites(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 1<<20, "ash", "chi")
		var stores []*store.Server
		for _, p := range r.cluster.Processes() {
			if p.Role() != cluster.RoleStore {
				r.start(p)
				continue
			}
			s := must(store.Open(r.config(p)))
			stores = append(stores, s)
			r.run(p, s.Run)
		}
		r.write(r.register(1), 1, "SET a 1")
		for _, late := range []bool{true, false} {
			r.await("all stores have heard", func() bool {
				for log := range r.logs {
					send(r.gateway, log, transport.Control, &wire.Hello{WritesLate: late})
				}
				for _, s := range stores {
					if s.Status().GivingWay != late {
						return false
					}
				}
				return true
			})
		}
	})
}
