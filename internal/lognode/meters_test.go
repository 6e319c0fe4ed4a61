package lognode

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"holdout/internal/lognode/sequencer"
)

func TestTheExecutorsTimeCountsOnlyWhileTheLogLeads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m meters
		m.enter(sequencer.Running)
		time.Sleep(time.Second)
		m.enter(sequencer.AwaitingStores)
		time.Sleep(2 * time.Second)
		m.leave()
		time.Sleep(time.Minute)
		m.enter(sequencer.AwaitingStores)
		time.Sleep(3 * time.Second) // a wait shows before it has ended

		got := m.status().Executor
		maps.DeleteFunc(got, func(_ string, seconds float64) bool { return seconds == 0 })
		if !maps.Equal(got, map[string]float64{"running": 1, "stores": 5}) {
			t.Fatalf("the seconds are %v", got)
		}
	})
}

func TestAnExecutorThatWaitsForOthersIsNotFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m meters
		m.executorIsFull()
		for _, c := range []struct {
			rest sequencer.Activity
			full bool
		}{{sequencer.AwaitingTables, true}, {sequencer.AwaitingStores, false}, {sequencer.Running, true}, {sequencer.Idle, false}} {
			m.enter(sequencer.Running)
			time.Sleep(600 * time.Millisecond)
			m.enter(c.rest)
			time.Sleep(400 * time.Millisecond)
			if m.executorIsFull() != c.full {
				t.Errorf("after a second of which two fifths were %v, full is not %v", c.rest, c.full)
			}
		}
	})
}
