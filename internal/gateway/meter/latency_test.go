package meter

import (
	"testing"
	"time"

	"holdout/internal/api/gatewayapi"
)

const ms = time.Millisecond

func TestAFlowCoversOnlyItsSecond(t *testing.T) {
	var m Latency
	for range 500 {
		m.Observe(time.Minute, 1)
	}
	m.Tick(time.Second)
	if want := (gatewayapi.Flow{PerSecond: 500, P50: 10000, P99: 10000}); m.recent.Flow() != want {
		t.Errorf("%+v, not %+v", m.recent.Flow(), want)
	}
	for n := range 2000 {
		m.Observe(time.Duration(1+n/20)*ms, 1) // evenly from 1 to 100 ms
	}
	m.Tick(3 * time.Second)
	if want := (gatewayapi.Flow{PerSecond: 1000, P50: 50, P99: 99}); m.recent.Flow() != want {
		t.Errorf("%+v, not %+v", m.recent.Flow(), want)
	}
	if sum := m.waits().Seconds; sum < 30100.9 || sum > 30101.1 {
		t.Errorf("the waits add up to %v s, not 30101", sum)
	}
	if m.Tick(4 * time.Second); m.recent.Flow() != (gatewayapi.Flow{}) {
		t.Errorf("an idle second has %+v", m.recent.Flow())
	}
}

// Under load one read of a socket brings tens of commands. Runs of 1 are the worst case.
func BenchmarkWaitMeter(b *testing.B) {
	for name, shift := range map[string]int{"runs of 1": 0, "runs of 32": 5} {
		b.Run(name, func(b *testing.B) {
			var m Latency
			for n := 0; b.Loop(); n++ {
				m.Observe(40*ms+time.Duration(n>>shift&1023)*time.Microsecond, 1)
			}
		})
	}
}
