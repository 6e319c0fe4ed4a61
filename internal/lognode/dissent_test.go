package lognode

import (
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
)

// As after a snapshot of the running machine was put back.
func TestAStoreAndAGatewayThatHaveAgreedAreHeardTogether(t *testing.T) {
	simtest.Run(t, testAStoreAndAGatewayThatHaveAgreedAreHeardTogether)
}

func testAStoreAndAGatewayThatHaveAgreedAreHeardTogether(t *testing.T) {
	r := newRig(t, 1<<20, "chi")
	r.start(r.cluster.Processes()...)
	r.write(r.register(1), 1, "INCRBY n 7")
	log := r.logs["chi/log"]
	r.await("both have agreed", func() bool {
		log.hearReleased("nyc/gateway", log.Status().Voting.Released)
		_, store := log.agreed.Load(cluster.Process("chi/store-0"))
		_, gateway := log.agreed.Load(cluster.Process("nyc/gateway"))
		return store && gateway
	})
	ahead := log.Status().Voting.Last
	ahead.Index += 1_000_000
	log.hearReleased("chi/store-0", ahead)
	if log.hearReleased("nyc/gateway", ahead); log.Status().Voting.Leading {
		t.Error("it leads on")
	}
}
