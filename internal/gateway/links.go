package gateway

import (
	"cmp"
	"fmt"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/fairshare"
	"holdout/internal/net/bandwidth"
	"holdout/internal/resp"
	"holdout/internal/wire"
)

// greet greets all logs, tries the links to them, and tells the shards if the one to the leader is full.
func (s *shards) greet(now time.Duration) {
	var callers wire.Callers
	var claims []fairshare.Claim
	var paymentsWait bool
	s.each(func(sh *shard) {
		callers, claims = callers.And(sh.census.callers), append(claims, sh.gates.writes.window.Claim(sh.now))
		paymentsWait = paymentsWait || sh.paymentWaits.Standing(sh.now)
	})
	s.each(func(sh *shard) { sh.claims, sh.waitAtGateway = claims, paymentsWait })
	claim := fairshare.Sum(claims)
	claim.Urgent = paymentsWait

	late := s.writesAreLate()

	needs, first := map[cluster.Process]uint64{}, s.all[0]
	first.lock()
	first.router.Greet(late, callers, claim)
	leader := first.router.Leader().Log
	for _, log := range first.router.HeardLogs() {
		needs[log] = bandwidth.Need(s.traffic.Rate(), s.layout.Current().Settings.MinLinkRate)
	}
	first.unlock()

	var thin string
	link := s.meter.Tick(needs)[leader]
	if s.traffic.Add(link.Sent, now); bandwidth.Full(link.Out, s.traffic.Rate()) {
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
