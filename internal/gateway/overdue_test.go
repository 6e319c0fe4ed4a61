package gateway

import (
	"testing"

	"holdout/internal/wire"
)

func TestAPaymentThatWaitsForOverdueHoldsKeepsItsPlaceAndStopsNoOtherConnection(t *testing.T) {
	w := newWorld(t)
	waiting, other := w.connect(), w.connect()
	other.send("OPEN alice 100", "OPEN bob 5", "OPEN carol 0", "HOLD h alice bob 100").expect("1", "1", "1", "0")
	w.do(func() { w.executor.SetHoldsOverdue(true) })
	waiting.send("INCR n", "TRANSFER t alice bob 100", "TRANSFER onward bob carol 104", "INCR n").expect("1")
	w.await("several attempts", func() bool { return w.server.snapshot().Counts.Deferred >= 3 })
	other.send("TRANSFER u bob carol 1", "GET n", "RELEASE h").expect("4", "1", "100")
	waiting.expect("0", "0", "2")
}

// The test asks for the cause without passing the deadline, since a jump of the clock looks like an outage.
func TestAPaymentThatIsLateForOverdueHoldsSaysSo(t *testing.T) {
	w := newWorld(t)
	c := w.connect()
	blamesHolds := func() (blames bool) {
		w.server.shards.each(func(sh *shard) { // there is one shard
			p := sh.pipelines.all()[0]
			blames = p.requests.Len() > 0 && p.whyLate(p.requests.First()) == whyAwaitsHolds
		})
		return blames
	}
	c.send("OPEN alice 100", "OPEN bob 0", "HOLD h alice bob 100").expect("1", "1", "0")
	w.do(func() { w.executor.SetHoldsOverdue(true) })
	c.send("TRANSFER t alice bob 100")
	w.await("the holds to be named as the cause", blamesHolds)
	w.do(func() { w.executor.SetHoldsOverdue(false) })
	c.expect("-NOFUNDS...")

	w.direct(every[*wire.Batch](drop))
	c.send("TRANSFER u alice bob 100")
	if w.awaitWaiting(1); blamesHolds() {
		t.Error("the holds are blamed for a later payment that the leader has never seen")
	}
}
