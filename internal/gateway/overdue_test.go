package gateway

import "testing"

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
