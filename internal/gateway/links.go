package gateway

import (
	"cmp"
	"fmt"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/gateway/admission"
	"holdout/internal/net/bandwidth"
	"holdout/internal/resp"
	"holdout/internal/wire"
)

// heldUp reports that writes wait for longer than they should, here or in the cluster.
func (sh *shard) heldUp() bool {
	return !sh.writeQueue.waiting.Empty() || sh.router.Stream.Waited() > sh.router.Stream.Window.Floor()+admission.WriteDelayTarget
}

// greet tells all logs whether writes are held up, tries the links to them against the demand,
// and tells the shards if the one to the leader is full.
func (s *shards) greet(now time.Duration) {
	var heldUp bool
	var callers wire.Callers
	s.each(func(sh *shard) { heldUp, callers = heldUp || sh.heldUp(), callers.And(sh.census.callers) })

	needs, first := map[cluster.Process]uint64{}, s.all[0]
	first.lock()
	first.router.Greet(heldUp, callers)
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

// noteBottleneck tells the admission queue for writes whether a link is the cause of its queue: its own, or one of the leader's.
func (sh *shard) noteBottleneck(own string) {
	sh.writeQueue.bottleneck = nil
	if why := cmp.Or(own, sh.router.Bottleneck()); why != "" {
		sh.writeQueue.bottleneck = resp.AppendError(nil, "UNAVAILABLE overload: "+why+"; slow down and try again")
	}
}
