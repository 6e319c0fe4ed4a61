package logtime

import (
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/wire"
)

// A thief has all three keys of nyc, and tells of clocks that race. That is as many as the honest ones, and one more.
func TestTheKeysOfOneEntryPointAreOneClock(t *testing.T) {
	const start = int64(1e18)
	now := start
	c := New(func() wire.Reading { return wire.Reading{Run: 1, Wall: now} }, 0)
	peers := []cluster.Process{"nyc/gateway", "nyc/gateway-1", "nyc/witness", "den/witness"}
	for range 100 {
		now += int64(TickEvery)
		sent, _ := c.Tick(peers, true)
		for _, p := range peers {
			wall := now
			if p.Place() == "nyc" {
				wall += 100 * (now - start)
			}
			c.Observe(p, &wire.TellTime{AskTime: wire.AskTime{Sent: sent, Run: 1}, Wall: engine.Time(wall)})
		}
	}
	if off := time.Duration(c.confirmed - engine.Time(now)); off.Abs() > time.Duration(allowance) {
		t.Errorf("the stopwatch is off by %v", off)
	}
}
