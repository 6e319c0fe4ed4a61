package gateway

import (
	"testing"
	"time"

	"holdout/internal/fairshare"
	"holdout/internal/gateway/admission"
	"holdout/internal/wire"
)

func givesWay(sh *shard) bool {
	sh.yieldReads()
	reads := sh.gates.reads.window
	return reads.Horizon() < reads.RoundTrip()+reads.Target
}

// Stalls keep the gate's controller from ever finding a standing queue.
func TestReadsGiveWayWhilePaymentsWaitAndNoLonger(t *testing.T) {
	f := limitedFlood(t, 0, false)
	payers := &service{sockets: f.dialMany(1, 4), timeout: time.Hour, attempts: 1, rate: 8}
	f.others = payers.step
	for range 8 {
		f.capacity = 10
		f.run(200 * time.Millisecond)
		f.capacity = 0
		f.run(300 * time.Millisecond)
	}
	if !givesWay(f.shard) {
		t.Error("reads do not give way")
	}
	f.capacity, payers.rate = 100, 1
	if f.run(5 * admission.Interval); givesWay(f.shard) {
		t.Error("reads still give way after the overload")
	}
}

func TestReadsGiveWayToPaymentsThatWaitElsewhere(t *testing.T) {
	w := newWorld(t)
	w.connect().send("SET a 1").expect("OK")
	for _, urgent := range []bool{true, false} {
		w.server.shards.each(func(sh *shard) {
			leader := sh.router.Leader()
			sh.receive(leader.Log, &wire.Standing{Term: leader.Term, Leading: true, Share: fairshare.Share{Urgent: urgent}})
			if givesWay(sh) != urgent {
				t.Errorf("giving way is %v", !urgent)
			}
		})
	}
}

func TestALightLoadOfReadsKeepsItsRoomWhileAFewPaymentsAreLate(t *testing.T) {
	f := limitedFlood(t, 0, false)
	reads := f.gates.reads.window
	for _, latency := range []time.Duration{floodFloor, time.Second, time.Second, time.Second} {
		f.now += admission.Interval / 2
		f.paymentWaits.Note(time.Second, f.now)
		reads.Add(1 << 10)
		reads.Answered(1<<10, f.now-latency, f.now)
		f.yieldReads()
	}
	if !givesWay(f.shard) || reads.Limit() != 128<<10 {
		t.Errorf("reads keep a window of %d", reads.Limit())
	}
}
