package lognode

import (
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/lognode/logtime"
	"holdout/internal/lognode/sequencer"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

func TestIdsAgeByTheSlowerClockAndTimersRunByTheFaster(t *testing.T) {
	const length, step = 10 * time.Second, 10 * time.Millisecond
	var clock timers
	var own, passed time.Duration
	for _, rate := range []time.Duration{1, 1000, 0, 3} { // of the own clock, one after another
		before, began := clock, passed
		for elapsed := step; elapsed <= length; elapsed += step {
			if own += rate * step; rate == 1 || elapsed%(5*step) == 0 { // the others' word comes in lumps
				passed = began + elapsed
			}
			clock.advance(own, passed)
		}
		ran := clock.now - before.now
		if aged := ran - (clock.unconfirmed - before.unconfirmed); ran < length || aged > length || rate == 1 && aged != length {
			t.Errorf("at a rate of %d for %v, the timers ran %v and ids aged %v", rate, length, ran, aged)
		}
	}
}

func TestALeaderWhoseClockStandsStillYieldsOnlyToACandidateAndNotForLong(t *testing.T) {
	for name, c := range map[string]struct {
		rate      time.Duration
		candidate bool
		want      int
	}{"it runs": {1, true, 0}, "all clocks have stopped": {0, false, 0}, "a candidate never wins": {0, true, yieldTicks}} {
		var s stillness
		silent := 0
		for tick := range betweenYields {
			if s.tick(c.rate * time.Duration(tick) * voting.TickEvery); c.candidate {
				s.noteCandidate()
			}
			if s.yields() {
				silent++
			}
		}
		if silent != c.want {
			t.Errorf("%s: it is silent for %d ticks, want %d", name, silent, c.want)
		}
	}
}

func TestOnlyATimedBatchAndItsStreamWaitForARound(t *testing.T) {
	clocks := logtime.New(func() wire.Reading { return wire.Reading{Wall: 1} }, 0)
	seq := sequencer.New(sequencer.Config{Limits: sequencer.DefaultLimits()}, nil, 0)
	var w waiting
	add := func(stream engine.StreamID, number uint64, line string) *sequencer.Listed {
		b := sequencer.List(&wire.Batch{Stream: stream, Number: number, Commands: []engine.Command{parse(line)}})
		w.add(input{from: "nyc/gateway", message: b})
		return b
	}
	before, timed, behind, beside := add(1, 1, "CAPTURE g"), add(1, 2, "HOLD h a b 1 EX 1"), add(1, 3, "CAPTURE h"), add(2, 1, "CAPTURE i")
	now := logtime.Moment{Time: 100, Present: 130}
	if w.release(seq, clocks, now); len(w.requests) != 4 {
		t.Errorf("the own clock is not borne out, and %d batches wait", len(w.requests))
	}
	now.Sure = true
	if w.release(seq, clocks, now); len(w.requests) != 2 || w.requests[0].message != timed || w.requests[1].message != behind {
		t.Errorf("before a round is confirmed, these wait: %+v", w.requests)
	}
	if before.Present != now.Present || beside.Present != now.Present {
		t.Error("a batch that went ahead does not know which deadlines it must wait for")
	}
	now.Reached = 1
	if w.release(seq, clocks, now); len(w.requests) != 0 || w.bytes != 0 {
		t.Errorf("after a round is confirmed, these wait: %+v", w.requests)
	}
}
