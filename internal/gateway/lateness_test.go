package gateway

import (
	"slices"
	"testing"
	"time"

	"holdout/internal/format"
	"holdout/internal/gateway/upstream"
	"holdout/internal/wire"
)

func TestWritesAreLateOnlyIfManyHaveJustBeen(t *testing.T) {
	const roundTrip = 120 * ms
	for name, c := range map[string]struct {
		prompt, slow uint64
		wait         time.Duration
		late         bool
	}{
		"none has been answered": {},
		"a backlog":              {slow: 1000, wait: time.Second, late: true},
		"a quarter":              {prompt: 750, slow: 250, wait: 400 * ms, late: true},
		"one client's burst":     {prompt: 900, slow: 100, wait: time.Second},
		"one costly command":     {slow: 1, wait: time.Second},
		"a far entry point":      {slow: 1000, wait: 3 * roundTrip},
	} {
		l := lateness{roundTrip: roundTrip}
		l.observe(roundTrip, c.prompt)
		if l.observe(c.wait, c.slow); l.isTooMuch() != c.late {
			t.Errorf("%s: late is %v", name, !c.late)
		}
	}
}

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
