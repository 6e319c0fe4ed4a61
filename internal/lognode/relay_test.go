package lognode

import (
	"fmt"
	"testing"
	"time"

	"holdout/internal/voting/quorum"

	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

// Half of the keys are only at ash, which the gateway cannot hear.
func TestReadsAreServedBehindACut(t *testing.T) {
	simtest.Run(t, testReadsAreServedBehindACut)
}

func testReadsAreServedBehindACut(t *testing.T) {
	r := newRig(t, 1<<20, "ash", "chi")
	r.start(r.cluster.Processes()...)
	set, get := "MSET", "EXISTS"
	for n := range 20 {
		set, get = set+fmt.Sprintf(" k%d v", n), get+fmt.Sprintf(" k%d", n)
	}
	r.write(r.register(1), 1, set)
	r.stop("ash/store-1", "chi/store-0")
	r.unheard.Store("ash")
	hello := &wire.Hello{Unheard: quorum.Hosts(r.cluster.HostOf("ash"))}
	go every(t.Context(), 50*time.Millisecond, func() error {
		for _, log := range r.cluster.Logs() {
			send(r.gateway, log, transport.Control, hello)
		}
		return nil
	})
	if reply, _ := r.read(get); fmt.Sprint(reply) != fmt.Sprint(engine.Integer(20)) {
		t.Errorf("%v of 20 keys exist", reply)
	}
}
