package gateway

import (
	"slices"
	"testing"
	"time"

	"holdout/internal/format"
	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/upstream"
	"holdout/internal/wire"
)

func TestAGatewayTellsTheLogsOfLateWritesUnlessTheyMayBeOfAnOlderRelease(t *testing.T) {
	for _, active := range []format.Version{format.Fourth, format.Fifth} {
		w := startInFormat(t, active)
		w.connect().send("SET a 1").expect("OK")
		sh := w.server.shards.all[0]
		sh.lock()
		var slow request
		slow.Write, slow.Came, slow.Merged = true, sh.now-time.Minute, 100
		(&pipeline{shard: sh}).timeAnswer(&slow)
		sh.unlock()
		told := func() bool {
			return slices.ContainsFunc(seen[*wire.Hello](w), func(h *wire.Hello) bool { return h.WritesLate })
		}
		enough := len(seen[*wire.Hello](w)) + 10
		w.await("the next greetings", func() bool {
			w.clock.jump(upstream.HelloEvery)
			return told() || active < format.Fifth && len(seen[*wire.Hello](w)) >= enough
		})
		if active < format.Fifth && told() {
			t.Error("release 1.3.0 would refuse the greeting")
		}
	}
}

func TestAGatewayTellsItsLeaderOfItsWindowUnlessThatMayBeOfAnOlderRelease(t *testing.T) {
	for _, active := range []format.Version{format.Fourth, format.Fifth, format.Sixth} {
		w := startInFormat(t, active)
		queue := func(sh *shard) { // a window claims nothing unless its answers have stood in a queue
			const bytes = 1 << 20
			window := sh.gates.writes.window
			window.SetNetworkFloor(time.Millisecond)
			window.Add(bytes)
			window.Answered(bytes, sh.now-admission.WriteDelayTarget, sh.now)
		}
		told := func() bool {
			w.server.shards.each(queue)
			return slices.ContainsFunc(seen[*wire.Hello](w), func(h *wire.Hello) bool { return h.Claim.Bytes > 0 && h.Claim.Delay > 0 })
		}
		enough := len(seen[*wire.Hello](w)) + 10
		w.await("the next greetings", func() bool {
			w.clock.jump(upstream.HelloEvery)
			return told() || active < format.Sixth && len(seen[*wire.Hello](w)) >= enough
		})
		if active < format.Sixth && told() {
			t.Error("release 1.4.0 would refuse the greeting")
		}
	}
}
