package sequencer

import (
	"strings"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/voting"
)

func TestALargeEntryWaitsForItsClearanceAndRunsOnce(t *testing.T) {
	r := newRig(t)
	light, heavy := r.register(), r.register()
	r.clearance = &Clearance{Bytes: voting.Oversize, Why: "thin"}
	b := heavy.sendHeavy("INCR n", "SETRANGE big 1000000 x")
	r.pass(clearancePatience / 2)
	r.want(light.do("EXISTS n big"), 0)
	r.congested = true // no link is tried meanwhile
	r.pass(2 * clearancePatience)
	r.congested = false
	r.pass(clearancePatience / 2)
	writes := r.seq.ReleasedWrites()
	r.clearance = nil
	r.pass(TickEvery)
	r.want(r.replyTo(b), 1_000_001)
	if r.want(light.do("INCR n"), 2); writes != 0 || r.seq.ReleasedWrites() != 3 {
		t.Errorf("%d writes were counted, and then %d", writes, r.seq.ReleasedWrites())
	}
}

func TestWhatIsNotClearedIsRefusedAndTheRestRuns(t *testing.T) {
	for final, within := range map[bool]time.Duration{true: TickEvery, false: clearancePatience + TickEvery} {
		r := newRig(t)
		light, heavy := r.register(), r.register()
		r.clearance = &Clearance{Bytes: 1_500_000, Why: "thin", Final: final}
		value := strings.Repeat("v", engine.MaxValueBytes)
		b := heavy.sendHeavy("SET a "+value, "MSET b "+value+" c v", "INCR n")
		r.settle()
		r.pass(within)
		r.want(r.replyTo(b), 1)
		if got := r.answersTo(b)[0].Replies[1]; got.Kind != engine.KindError || string(got.Text) != "UNAVAILABLE thin" {
			t.Errorf("the reply is %v", got)
		}
		r.want(light.do("EXISTS a b c"), 1)
		r.want(light.do("INCR n"), 2)
	}
}

func TestAFollowerThatSaysNothingOfItsLinksOnlyDelaysALargeEntry(t *testing.T) {
	r := newRig(t)
	light, heavy := r.register(), r.register()
	r.clearance = &Clearance{Bytes: 4 << 20, Pending: true}
	b := heavy.sendHeavy("SETRANGE big 1000000 x")
	r.pass(clearancePatience / 2)
	r.want(light.do("EXISTS big"), 0)
	r.pass(clearancePatience/2 + TickEvery)
	r.want(r.replyTo(b), 1_000_001)
}

// What the leader's own links have shown lapses each second, for as long as it takes to try them again.
func TestAWaitForASilentFollowerDoesNotEndBetweenTwoTrials(t *testing.T) {
	for again, want := range map[bool]int64{true: 1, false: 0} {
		r := newRig(t)
		light, heavy := r.register(), r.register()
		shown, lapsed := &Clearance{Bytes: 4 << 20, Pending: true}, &Clearance{Bytes: voting.Oversize, Why: "thin", Pending: true}
		r.clearance = shown
		b := heavy.sendHeavy("SETRANGE big 1000000 x", "EXISTS big")
		r.pass(clearancePatience - 100*time.Millisecond)
		r.clearance = lapsed
		if r.pass(200 * time.Millisecond); again {
			r.clearance = shown
		}
		r.pass(clearancePatience / 2)
		r.want(r.replyTo(b), want)
		r.want(light.do("EXISTS big"), want)
	}
}
