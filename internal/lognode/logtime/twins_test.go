package logtime

import (
	"maps"
	"testing"
	"time"

	"holdout/internal/cluster"
)

// Two of four sites are no minority, and a tie goes to the earlier time. As one place of three, they are outvoted.
func TestTwinsWithOneWrongClockBetweenThemChangeNothing(t *testing.T) {
	for name, fault := range faults {
		for _, first := range []int{0, 2} { // the leader and its twin, or two others
			b := newBench(t, 4)
			b.places[first+1].twinOf = b.places[first]
			b.lead(time.Second, 0).run(2 * time.Second)
			fault(b.places[first])
			fault(b.places[first+1])
			b.run(6*time.Second).expectTrue(tolerance, name)
			b.expectTimeOfDay(0, name)
		}
	}
}

// It may lead next, and then measures the vacancy by its tie.
func TestTheLeadersTwinIsTiedToTheLogButBearsNothingOut(t *testing.T) {
	b := newBench(t, 4)
	twin := b.places[1]
	twin.twinOf = b.places[0]
	twin.set(day)
	b.lead(time.Second, 0).run(2 * time.Second)
	if off := time.Duration(twin.logTime() - int64(b.trueTime())); off.Abs() > tolerance {
		t.Errorf("the twin has the log's time wrong by %v", off)
	}
	b.places[2].silent, b.places[3].silent = true, true
	if b.run(2 * time.Second); b.moment.Sure {
		t.Error("the leader is sure of the time, though it hears only its twin")
	}
}

func TestTwinsAreOnePlaceAmongThePeers(t *testing.T) {
	c := cluster.Loopback([]string{"ash", "ash2", "chi", "chi2", "dal"}, []string{"nyc"}, 1, 1)
	for place, region := range map[string]string{"ash": "east", "ash2": "east", "nyc": "east", "chi": "middle", "chi2": "middle"} {
		if err := c.SetRegion(place, region); err != nil {
			t.Fatal(err)
		}
	}
	want := Peers{"ash/log": OwnPlace, "chi/log": "chi", "chi2/log": "chi", "dal/log": "dal", "nyc/witness": "nyc", "nyc/gateway": "nyc"}
	if got := PeersOf(c, "ash2"); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
