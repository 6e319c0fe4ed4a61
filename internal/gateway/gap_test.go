package gateway

import (
	"testing"
	"time"
)

func TestOnlyABusyGatewayFarFromItsLeaderGathersForLong(t *testing.T) {
	for _, c := range []struct {
		name  string
		round roundOutcome
		want  time.Duration
	}{
		{"a lone client", roundOutcome{commands: 1, underWay: 1}, 0},
		{"a light load across a continent", roundOutcome{commands: 10, underWay: 20}, 2 * time.Millisecond},
		{"a heavy load within a data center", roundOutcome{commands: 300, underWay: 3}, time.Millisecond},
		{"a heavy load beside its leader", roundOutcome{commands: 1000, underWay: 3, trip: 200 * time.Microsecond}, 200 * time.Microsecond},
		{"a heavy load across a continent", roundOutcome{commands: 300, underWay: 10}, 4 * time.Millisecond},
		{"the same while the leader is silent", roundOutcome{commands: 300, underWay: 1000}, 4 * time.Millisecond},
		{"the same while clients connect", roundOutcome{commands: 300, underWay: 10, arrivals: 1}, 2 * time.Millisecond},
	} {
		if gap := c.round.gap(); gap != c.want {
			t.Errorf("%s: the gap is %v, and should be %v", c.name, gap, c.want)
		}
	}
}

func TestWritesLeaveInTheMiddleOfALongGap(t *testing.T) {
	const ms = time.Millisecond
	busy, light := roundOutcome{commands: 300, underWay: 10}, roundOutcome{commands: 10, underWay: 20}
	if gap, secondHalf := busy.rest(0); gap != 2*ms || secondHalf != 2*ms {
		t.Errorf("a busy gateway rests for %v and %v", gap, secondHalf)
	}
	if gap, secondHalf := busy.rest(2 * ms); gap != 2*ms || secondHalf != 0 {
		t.Errorf("after its round for writes, it rests for %v and %v", gap, secondHalf)
	}
	if gap, secondHalf := light.rest(0); gap != 2*ms || secondHalf != 0 {
		t.Errorf("one with a light load rests for %v and %v", gap, secondHalf)
	}
}
