package gateway

import (
	"time"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/meter"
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

// timeAnswer counts a command that went to the cluster, or was given up.
func (p *pipeline) timeAnswer(answered *request) {
	sh := p.shard
	latency := &sh.readLatency
	if answered.Write {
		latency = &sh.writeLatency
		sh.lateness.Observe(sh.now-answered.Came, 1+uint64(answered.Merged))
		if answered.payment && p.staging.closed.Load() && sh.gates.writes.window.AwaitsSyncs() {
			sh.lateness.NoteHeldBack()
		}
	}
	latency.Observe(sh.now-answered.Came, 1+uint64(answered.Merged))
}

// writesAreLate is of those that were answered since the last call.
func (s *shards) writesAreLate() bool {
	var sum meter.Lateness
	s.each(func(sh *shard) {
		sum.Add(sh.lateness)
		sh.lateness = meter.Lateness{RoundTrip: max(sh.gates.writes.window.RoundTrip(), sh.networkFloor)}
	})
	return sum.IsTooMuch()
}

// reportWait is how long a connection waits at the gates between its reports, each of which takes a lock that all shards share.
const reportWait = 50 * time.Millisecond

// waitedFor notes the end of a wait at a gate.
func (p *pipeline) waitedFor(bytes int, since time.Duration) {
	now := p.shard.now
	p.spent += bytes
	if p.heldFor += now - since; p.heldFor < reportWait || p.socket == nil {
		return
	}
	who := gatewayapi.CostlyClient{Address: p.socket.RemoteAddr().String()}
	if client := p.identity.Load(); client != nil {
		who.Client = *client
	}
	p.shard.costly.Add(who, p.spent, p.heldFor, now)
	p.spent, p.heldFor = 0, 0
}
