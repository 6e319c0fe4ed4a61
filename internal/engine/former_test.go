package engine

import (
	"fmt"
	"strings"
	"testing"

	"holdout/internal/engine/former"
)

type formerExecutor struct {
	*former.Executor
	parkings map[StreamID]*former.Parking
}

func (f formerExecutor) runPart(b Batch, ready func(int) bool) ([]byte, Outcome) {
	if f.parkings[b.Stream] == nil {
		f.parkings[b.Stream] = new(former.Parking)
	}
	replies, outcome := f.RunPart(former.Batch(b), f.parkings[b.Stream], ready)
	return replies, Outcome(outcome)
}

type formerLineByLine struct{}

func (formerLineByLine) Run(r *former.ScriptRun) (reply Reply, failed bool) {
	for line := range strings.SplitSeq(string(r.Source), "\n") {
		var ok bool
		if reply, ok = r.Call(words(line)); !ok || reply.Kind == KindError {
			return reply, true
		}
	}
	return reply, false
}

func TestTheFormerEngineGivesTheSameRepliesAndEntries(t *testing.T) {
	for seed := range *stagedSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runStaged(t, seed, func(base View, last Entry) reference {
				x := former.NewExecutor(base, last, stagedRetention, stagedSecret)
				x.Interpret(formerLineByLine{})
				return formerExecutor{x, map[StreamID]*former.Parking{}}
			})
		})
	}
}
