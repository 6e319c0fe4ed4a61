package main

import (
	"context"
	"regexp"
	"strconv"

	"holdout/internal/clock"
)

var executorSeconds = regexp.MustCompile(`(?m)^holdout_log_executor_seconds\S*state="(\w+)"\S* (\S+)$`)

// followExecutor gives what the leader's executor mostly did, or waited for, in each slot after the store's start.
func (t *trial) followExecutor(ctx context.Context) (states []string) {
	before := map[string]float64{}
	for from, i := t.started/slot*slot, 0; i <= int(t.afterwards/slot); i++ {
		clock.Sleep(ctx, from-t.now())
		from += slot
		metrics, _ := get(ctx, t.store.logAdmin, "/metrics") // a slot without an answer has no state
		state, most := "", 0.0
		for _, found := range executorSeconds.FindAllStringSubmatch(string(metrics), -1) {
			seconds, _ := strconv.ParseFloat(found[2], 64)
			if gained := seconds - before[found[1]]; gained > most {
				state, most = found[1], gained
			}
			before[found[1]] = seconds
		}
		states = append(states, state)
	}
	return states[1:]
}
