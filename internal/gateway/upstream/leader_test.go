package upstream

import (
	"holdout/internal/logpos"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/wire"
)

func TestALeaderThatLacksWhatWasAnsweredIsNotFollowed(t *testing.T) {
	all := logStatuses{{log: "ash/log"}}
	answered := logpos.Position{Term: 3, Index: 50}
	for name, test := range map[string]struct {
		said     wire.Standing
		followed bool
	}{
		"a successor":                 {wire.Standing{Term: 4, Opening: true, Holds: answered}, true},
		"one that is further on":      {wire.Standing{Term: 5, Leading: true, Holds: logpos.Position{Term: 3, Index: 51}}, true},
		"one that lost the last":      {wire.Standing{Term: 6, Leading: true, Holds: logpos.Position{Term: 3, Index: 49}}, false},
		"one that never had the term": {wire.Standing{Term: 7, Leading: true}, false},
		"the same term, led again":    {wire.Standing{Term: 3, Leading: true, Holds: logpos.Position{Term: 3, Index: 20}}, false},
	} {
		all.hear("ash/log", wire.Standing{Term: 3, Leading: true, Holds: answered}, answered, 0)
		all.hear("ash/log", test.said, answered, Silence)
		if all.leader(Silence).Known() != test.followed {
			t.Errorf("%s: followed is not %v", name, test.followed)
		}
		now := Silence
		for now < Silence+proofTakes {
			now += Silence / 2
			all.hear("ash/log", test.said, answered, now)
		}
		if why := all.whyLeaderless(now); !test.followed && !strings.Contains(why, whyBehind) {
			t.Errorf("%s: the reason is %q", name, why)
		}
	}
}

// A reply can overtake a status, which then arrives after a stall of the link.
func TestALateStatusIsNoSignOfAnOldDisk(t *testing.T) {
	all := logStatuses{{log: "ash/log"}}
	late := wire.Standing{Term: 3, Leading: true, Holds: logpos.Position{Term: 3, Index: 49}}
	all.hear("ash/log", late, late.Holds, 0)
	all.hear("ash/log", late, logpos.Position{Term: 3, Index: 50}, time.Minute)
	if why := all.whyLeaderless(time.Minute); all.leader(time.Minute).Known() || strings.Contains(why, whyBehind) {
		t.Errorf("it follows %+v, and says %q", all.leader(time.Minute), why)
	}
}

// With two histories, a leader can fall behind what the gateway has answered without ever falling silent.
func TestALeaderMustShowWhatIsAnsweredFromAnother(t *testing.T) {
	before := logpos.Position{Term: 3, Index: 50}
	for name, test := range map[string]struct {
		answered, holds logpos.Position
		followed        bool
	}{
		"nothing more, and a late word":       {before, logpos.Position{}, true},
		"its own writes, and a late word":     {logpos.Position{Term: 5, Index: 60}, before, true},
		"a late reply that it holds":          {logpos.Position{Term: 3, Index: 55}, logpos.Position{Term: 3, Index: 55}, true},
		"a late reply that it lacks":          {logpos.Position{Term: 3, Index: 55}, before, false},
		"the writes of a rival of later term": {logpos.Position{Term: 9, Index: 60}, logpos.Position{}, false},
	} {
		all := logStatuses{{log: "ash/log"}}
		all.hear("ash/log", wire.Standing{Term: 5, Leading: true, Holds: before}, before, 0)
		all.hear("ash/log", wire.Standing{Term: 5, Leading: true, Holds: test.holds}, test.answered, HelloEvery)
		if all.leader(HelloEvery).Known() != test.followed {
			t.Errorf("after %s: followed is not %v", name, test.followed)
		}
	}
}

func TestAnotherLeaderOfTheSameTermIsNotFollowed(t *testing.T) {
	all := logStatuses{}.of([]cluster.Site{{Name: "chi", Host: 1}})
	other := wire.Standing{Term: 5, Leading: true, Holds: logpos.Position{Term: 5, Index: 90, Mark: 8}}
	all.hear("chi/log", other, logpos.Position{}, 0)
	if all.hear("chi/log", other, logpos.Position{Term: 5, Index: 20, Mark: 8}, 1); !all.leader(1).Known() {
		t.Error("it does not follow the leader that it has answered from")
	}
	if all.hear("chi/log", other, logpos.Position{Term: 5, Index: 20, Mark: 7}, 2); all.leader(2).Known() {
		t.Error("it follows the other")
	}
}

func TestALeaderThatShowsNothingIsNotFollowed(t *testing.T) {
	for _, holds := range []logpos.Position{{}, {Index: 1}} {
		all := logStatuses{{log: "ash/log"}}
		if all.hear("ash/log", wire.Standing{Term: 4, Leading: true, Holds: holds}, logpos.Position{Term: 3, Index: 50}, 0); all.leader(0).Known() {
			t.Errorf("a leader that holds %v is followed", holds)
		}
	}
}

// A successor is elected well before the gateway could call the last leader silent.
func TestALeaderIsInDoubtUntilItStepsDownOrFallsSilent(t *testing.T) {
	all := logStatuses{{log: "ash/log"}, {log: "chi/log"}}
	check := func(now time.Duration, want [2]int) {
		t.Helper()
		if fallen, inDoubt := all.fallen([]logpos.Term{1, 2}, now); [2]int{fallen, inDoubt} != want {
			t.Errorf("at %v: %d have fallen and %d are in doubt, want %v", now, fallen, inDoubt, want)
		}
	}
	all.hear("ash/log", wire.Standing{Term: 1, Leading: true}, logpos.Position{}, 0)
	all.hear("chi/log", wire.Standing{Term: 2, Leading: true}, logpos.Position{}, Silence/2)
	check(Silence/2, [2]int{0, 2})
	check(Silence, [2]int{1, 1})
	all.hear("ash/log", wire.Standing{Term: 3}, logpos.Position{}, Silence)
	all.hear("chi/log", wire.Standing{Term: 3}, logpos.Position{}, Silence)
	check(2*Silence, [2]int{1, 0})
}
