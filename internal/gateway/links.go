package gateway

import (
	"cmp"
	"fmt"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/net/bandwidth"
	"holdout/internal/resp"
	"holdout/internal/wire"
)

// heldUpAfter is more than busy cores, or the loss of a site, add to a latency.
const heldUpAfter = 150 * time.Millisecond

// heldUp reports that writes wait for longer than they should, here or in the cluster.
func (sh *shard) heldUp() bool {
	return !sh.gates.writes.waiting.Empty() || sh.router.Stream.Waited() > sh.gates.writes.window.RoundTrip()+heldUpAfter
}

// greet tells all logs whether writes are held up, tries the links to them against the demand,
// and tells the shards if the one to the leader is full.
func (s *shards) greet(now time.Duration) {
	var heldUp bool
	var callers wire.Callers
	s.each(func(sh *shard) { heldUp, callers = heldUp || sh.heldUp(), callers.And(sh.census.callers) })

	late := s.writesAreLate()

	needs, first := map[cluster.Process]uint64{}, s.all[0]
	first.lock()
	first.router.Greet(heldUp, late, callers)
	leader := first.router.Leader().Log
	for _, log := range first.router.HeardLogs() {
		needs[log] = max(s.demand.Rate(), bandwidth.LeastNeed)
	}
	first.unlock()

	var thin string
	link := s.meter.Tick(needs)[leader]
	if s.demand.Add(link.Sent, heldUp, heldUp && link.Out != 0, now); bandwidth.Full(link.Out, max(s.demand.Rate(), s.demand.Served())) {
		thin = fmt.Sprintf("the link from %s to the leader, %s, carries only %s", s.self.Place(), leader.Place(), bandwidth.Text(link.Out))
	}
	s.each(func(sh *shard) { sh.noteBottleneck(thin) })
}

// noteBottleneck tells the gate for writes whether a link is the cause of its queue: its own, or one of the leader's.
func (sh *shard) noteBottleneck(own string) {
	sh.gates.writes.bottleneck = nil
	if why := cmp.Or(own, sh.router.Bottleneck()); why != "" {
		sh.gates.writes.bottleneck = resp.AppendError(nil, "UNAVAILABLE overload: "+why+"; slow down and try again")
	}
}
