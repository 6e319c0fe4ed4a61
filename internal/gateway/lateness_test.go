package gateway

import (
	"slices"
	"testing"
	"time"

	"holdout/internal/format"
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
		sh.timeAnswer(&slow)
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
		told := func() bool {
			return slices.ContainsFunc(seen[*wire.Hello](w), func(h *wire.Hello) bool { return h.Window.Bytes > 0 && h.Window.Delay > 0 })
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
