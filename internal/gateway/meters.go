package gateway

import (
	"time"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/gateway/admission"
)

// gateNames are in the order of gates.all. The last is that of ownWork.
var gateNames = [...]string{"stores", "writes", "reads", "local_reads", "lagging_local_reads", "large_writes", "large_reads", "heavy_writes", "heavy_reads", "feed", "own_work"}

// gateMeter tells how much a gate holds commands back.
type gateMeter struct {
	commands uint64
	waited   float64 // nanoseconds, of which an integer would overflow
	queued   time.Duration
}

func (m *gateMeter) pass(commands int, waited time.Duration) {
	m.commands, m.waited = m.commands+uint64(commands), m.waited+float64(commands)*float64(waited)
}

// tickMeters takes each queue to have been as it is now since the last tick.
func (sh *shard) tickMeters() {
	passed := min(sh.now-sh.tickedAt, time.Second) // the first tick has none before it
	for _, g := range sh.gates.all() {
		if !g.waiting.Empty() {
			g.meter.queued += passed
		}
	}
	if !sh.ownWork.waiting.Empty() {
		sh.ownWork.meter.queued += passed
	}
}

// addGates adds the part of one of so many shards to a status.
func (sh *shard) addGates(all map[string]gatewayapi.Gate, shards int) {
	add := func(name string, m *gateMeter, w *admission.Window) {
		sum := all[name]
		sum.Commands += m.commands
		sum.WaitSeconds += m.waited / float64(time.Second)
		sum.QueuedSeconds += m.queued.Seconds() / float64(shards)
		sum.WindowBytes += int64(w.Limit())
		if sum.UnderWayBytes += int64(w.UnderWay()); w.UnderWay() > 0 {
			sum.LatencySeconds = max(sum.LatencySeconds, w.Latency().Seconds())
		}
		all[name] = sum
	}
	for i, g := range sh.gates.all() {
		add(gateNames[i], &g.meter, g.window)
	}
	add(gateNames[len(gateNames)-1], &sh.ownWork.meter, new(admission.Window))
}
