package gateway

import (
	"cmp"
	"fmt"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/gateway/admission"
	"holdout/internal/net/bandwidth"
	"holdout/internal/resp"
	"holdout/internal/wire"
)

// heldUp reports that writes wait for longer than they should, here or in the cluster.
func (r *relay) heldUp() bool {
	return !r.writeGate.queue.Empty() || r.stream.waited() > r.stream.window.Floor()+admission.WriteDelayTarget
}

// greet tells all logs whether writes are held up, tries the links to them against the demand,
// and tells the relays if the one to the leader is full.
func (s *shards) greet(now time.Duration) {
	var heldUp bool
	var callers wire.Callers
	s.each(func(r *relay) { heldUp, callers = heldUp || r.heldUp(), callers.And(r.census.callers) })
	if s.layout.Current().Format < format.Second {
		callers = wire.NoCallers
	}

	needs, first := map[cluster.Process]uint64{}, s.relays[0]
	first.lock()
	first.greet(heldUp, callers)
	leader := first.leader.log
	for _, standing := range first.standings {
		if now < standing.until {
			needs[standing.log] = max(s.demand.Rate(), bandwidth.LeastNeed)
		}
	}
	first.unlock()

	var thin string
	link := s.meter.Tick(needs)[leader]
	if s.demand.Add(link.Sent, heldUp, heldUp && link.Out != 0, now); bandwidth.Full(link.Out, max(s.demand.Rate(), s.demand.Served())) {
		thin = fmt.Sprintf("the link from %s to the leader, %s, carries only %s", s.self.Place(), leader.Place(), bandwidth.Text(link.Out))
	}
	s.each(func(r *relay) { r.noteBottleneck(thin) })
}

// noteBottleneck tells the gate for writes whether a link is the cause of its queue: its own, or one of the leader's.
func (r *relay) noteBottleneck(own string) {
	r.writeGate.bottleneck = nil
	if why := cmp.Or(own, r.standings.bottleneck(r.leader.log)); why != "" {
		r.writeGate.bottleneck = resp.AppendError(nil, "UNAVAILABLE overload: "+why+"; slow down and try again")
	}
}
