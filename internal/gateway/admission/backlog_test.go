package admission

import (
	"slices"
	"testing"
)

func TestTheBacklogIsShortWhileAQueueStandsButNotForABurst(t *testing.T) {
	var b AcceptBacklog
	expect := func(what string, want int, timingOut bool, queues ...int) {
		t.Helper()
		for _, queued := range queues {
			if got := b.Limit(queued, timingOut); got != want {
				t.Fatalf("%s: the limit is %d", what, got)
			}
		}
	}
	expect("bursts", usualBacklog, false, 4000, 2000, 400, 4000, 4000)
	expect("a standing queue, of which the gateway sees no timeout", stormBacklog, false, 4000)
	for range 5 {
		expect("attempts that come again each second", stormBacklog, false, append(make([]int, 10), stormBacklog)...)
	}
	expect("the storm's end", stormBacklog, false, slices.Repeat([]int{1}, stormLooks-1)...)
	expect("after it", usualBacklog, false, 0)
	expect("clients that time out", stormBacklog, true, 0)
}
