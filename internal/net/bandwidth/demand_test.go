package bandwidth

import (
	"math"
	"testing"
	"time"
)

func TestDemandIsWhatWasServedWhileNobodyWaited(t *testing.T) {
	var d Demand
	var now time.Duration
	for _, phase := range []struct {
		what   string
		length time.Duration
		served uint64 // KB a second
		heldUp bool
		want   float64
	}{
		{"in normal running", 10 * time.Second, 1000, false, 1000},
		{"before a thin link is noticed", time.Second, 100, false, 1000},
		{"while clients wait for it", 10 * time.Second, 100, true, 1000},
		{"once it is mended", 10 * time.Second, 1000, false, 1000},
		{"under a flood that fills the links", time.Minute, 5000, true, 1000},
		{"at night", 10 * time.Second, 100, false, 100},
		{"under a bulk load", time.Minute, 3000, true, 1000},
		{"in a lull in its waiting", time.Second, 3000, false, 1000},
		{"once nobody waits for it", 10 * time.Second, 3000, false, 3000},
		{"long after that has slowed down", time.Hour, 1000, true, 900},
		{"under a flood of forty times that", time.Minute, 40_000, true, 4500},
	} {
		for range phase.length / Every {
			now += Every
			d.Add(phase.served*1000/uint64(time.Second/Every), phase.heldUp, phase.heldUp, now)
		}
		if got := float64(d.Rate()) / 1000; math.Abs(got-phase.want) > phase.want/20 {
			t.Errorf("%s the demand is %.0f, and not %.0f", phase.what, got, phase.want)
		}
	}
}

// Or a link that then failed would never look too thin.
func TestDemandRisesWhileSomethingElseHoldsWritesUp(t *testing.T) {
	var d Demand
	for now := Every; now <= 2*time.Second; now += Every {
		d.Add(100_000, true, false, now)
	}
	if got := d.Rate(); got < 850_000 || got > 1_000_000 {
		t.Errorf("after 2 s of 1 MB a second, the demand is %d", got)
	}
}

func TestDemandDoesNotRiseWhenFullLinksCeaseToShow(t *testing.T) {
	var d Demand
	for now := Every; now <= time.Minute; now += Every {
		d.Add(100_000, true, now < time.Second, now)
	}
	if got := d.Rate(); got > 125_000 {
		t.Errorf("under a flood of 1 MB a second, the demand is %d", got)
	}
}
