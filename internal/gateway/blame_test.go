package gateway

import (
	"testing"
	"time"

	"holdout/internal/cluster"
)

func TestAGatewayBlamesOnlyTwoLeadersInARow(t *testing.T) {
	type reign struct {
		leader  cluster.Process
		seconds time.Duration
		waiting bool
		blamed  bool // at its end
	}
	for name, reigns := range map[string][]reign{
		"its own links are thin": {{"ash", 5, true, true}, {"chi", 5, true, true}, {"dal", 50, true, false}, {"dal", 15, true, true}},
		"there are two voters":   {{"ash", 5, true, true}, {"chi", 5, true, true}, {"ash", 5, true, false}},
		"one is elected again":   {{"ash", 5, true, true}, {"ash", 5, true, true}, {"ash", 5, true, true}},
		"it was served between":  {{"ash", 5, true, true}, {"chi", 5, true, true}, {"dal", 11, false, false}, {"dal", 5, true, true}},
		"two leaders died":       {{"ash", 2, true, true}, {"chi", 2, true, true}, {"dal", 5, true, true}},
	} {
		var b blame
		var now time.Duration
		for i, r := range reigns {
			var reported time.Duration
			for since := now; now-since < r.seconds*time.Second; now += helloEvery {
				var wait time.Duration
				if r.waiting {
					wait = now - since
				}
				reported = b.of(r.leader, wait, now)
			}
			if (reported > 0) != r.blamed {
				t.Errorf("%s: reign %d ends with a reported wait of %v", name, i, reported)
			}
		}
	}
}
