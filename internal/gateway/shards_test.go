package gateway

import (
	"strings"
	"testing"

	"holdout/internal/engine"
	"holdout/internal/wire"
)

func TestShardsKeepOrderThroughLossAndChangesOfLeader(t *testing.T) {
	keepOrderThroughLosses(newShardedWorld(t, 4))
}

func TestAShardWhoseBatchIsHeldUpHoldsUpNoOther(t *testing.T) {
	w := newShardedWorld(t, 2)
	first := w.connect()
	first.send("SET a 1").expect("OK")
	second := w.connect()
	var stream engine.StreamID
	w.direct(func(p parcel) fate {
		if b, ok := p.message.(*wire.Batch); ok && len(b.Commands) > 0 && (stream == 0 || b.Stream == stream) {
			stream = b.Stream
			return hold
		}
		return pass
	})
	first.send("INCR a")
	w.awaitHeld(1)
	second.send("INCR a", "GET a").expect("2", "2")
	if s := w.server.snapshot(); s.Connections != 2 || s.Waiting != 1 || s.Counts.Commands != 4 {
		t.Errorf("the status does not add up: %+v", s)
	}
	w.direct(nil)
	first.expect("3")
}

func TestTheTickLeavesAloneConnectionsThatAreAnsweredInTime(t *testing.T) {
	w := newWorld(t)
	sh := w.server.shards.all[0]
	for range 20 {
		w.connect().send("SET a " + strings.Repeat("x", 100)).expect("OK")
	}
	sh.lock()
	if next := sh.timers[0].timer.at - sh.now; next < sh.deadline/4 {
		t.Errorf("a connection is to be looked at in %v", next)
	}
	sh.unlock()
	sh.age(sh.deadline)
	w.await("an empty heap of timers", func() bool {
		sh.lock()
		defer sh.unlock()
		return len(sh.timers) == 0
	})
}
