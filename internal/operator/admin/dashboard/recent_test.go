package dashboard

import (
	"testing"
	"time"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/cluster"
)

func TestEachGatewayCountsOnceInEachSecondThatItRan(t *testing.T) {
	steady := func(seconds int, jitter time.Duration) (samples []sample) {
		for i := range seconds {
			samples = append(samples, sample{Age: time.Duration(i+1)*time.Second + time.Duration(i%2*2-1)*jitter, Writes: gatewayapi.Flow{PerSecond: 100}})
		}
		return samples
	}
	points := merge(map[cluster.Process][]sample{"nyc/gateway": steady(20, time.Millisecond), "nyc/gateway-1": steady(10, 0)})
	if len(points) != 20 {
		t.Fatalf("got %v", points)
	}
	for _, p := range points {
		if got, both := p.Entries["nyc"].Writes.PerSecond, p.SecondsAgo <= 10; got != map[bool]float64{false: 100, true: 200}[both] {
			t.Errorf("%v s ago: %v writes a second", p.SecondsAgo, got)
		}
	}
}
