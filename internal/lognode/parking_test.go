package lognode

import (
	"fmt"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lognode/sequencer"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

func TestAtTheLastSiteAPaymentDoesNotWaitForASilentStore(t *testing.T) {
	simtest.Run(t, testAtTheLastSiteAPaymentDoesNotWaitForASilentStore)
}

func testAtTheLastSiteAPaymentDoesNotWaitForASilentStore(t *testing.T) {
	r := newRig(t, 1<<20, "ash")
	r.start(r.cluster.Processes()...)
	stream := r.register(1)
	r.write(stream, 1, "OPEN alice 100")
	r.write(stream, 2, "OPEN bob 0")
	log := r.logs["ash/log"]
	r.await("the log is warm", func() bool { return log.Status().Memory.Warmth() == 1 })

	const silent = cluster.Process("ash/store-0")
	cold := "n"
	for log.stores.Routes().StoreOfKey(fmt.Appendf(nil, "%c%s", engine.NamespaceKey, cold)) != silent {
		cold += "n"
	}
	r.stop(silent)
	batch := &wire.Batch{Stream: stream, Number: 3, Commands: []engine.Command{
		parse("INCR " + cold).Chained(1), parse("TRANSFER first alice bob 1").Chained(1), parse("TRANSFER second alice bob 10").Chained(2),
	}}
	answer := func(want ...engine.Reply) {
		t.Helper()
		r.ask(transport.Bulk, func() wire.Message { return batch }, func(m wire.Message) bool {
			got, ok := m.(*wire.Replies)
			return ok && got.Number == batch.Number && fmt.Sprint(got.Replies) == fmt.Sprint(want)
		})
	}
	parked := engine.Reply{Kind: engine.KindParked}
	sent := time.Now()
	answer(parked, parked, engine.Integer(90))
	if took := time.Since(sent); took > sequencer.TickEvery/4 {
		t.Errorf("the payment took %v", took)
	}

	r.stop("ash/log") // the rest must run after a restart too, and only the rest
	r.start("ash/log", silent)
	answer(engine.Integer(1), engine.Integer(89), engine.Integer(90))
}
