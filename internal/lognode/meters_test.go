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
