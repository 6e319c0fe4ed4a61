package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/netip"
	"syscall"
	"time"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/gateway/meter"
	"holdout/internal/gateway/siblings"
	"holdout/internal/gateway/upstream"
	"holdout/internal/net/adminrpc"
)

// whyNotWritable is obstacle, except that a quorum must confirm the leader, in a
// round that is sent now.
func (s *shards) whyNotWritable() string {
	look := func() (now upstream.Leader, obstacle string) {
		s.each(func(sh *shard) {
			sh.router.ChooseLeader()
			now, obstacle = sh.router.Leader(), cmp.Or(obstacle, sh.obstacle(), sh.whyUnserved())
		})
		return now, obstacle
	}
	asked, obstacle := look()
	unchanged := func() bool {
		var now upstream.Leader
		now, obstacle = look()
		return now == asked
	}
	if obstacle != "" || s.rounds.Await(asked.Term, unchanged) {
		return obstacle
	}
	return cmp.Or(obstacle, asked.Unconfirmed())
}

// Status is safe to call at any time. It takes a round trip to the nearest quorum.
func (s *Server) Status() gatewayapi.Status {
	clockStood := s.watchClock()
	reason := s.shards.whyNotWritable()
	status := s.snapshot()
	status.ClockStill = clockStood()
	status.Writable, status.Reason = reason == "", reason
	return status
}

// watchClock gives a function that reports whether the gateway's clock has stood still since this call.
// Such a gateway would never miss its leader, so it is no spare for another.
func (s *Server) watchClock() (stood func() bool) {
	own, timers := s.cfg.Clock.Monotonic(), time.Now()
	return func() bool { return time.Since(timers) > 0 && s.cfg.Clock.Monotonic() == own }
}

// Glance is Status without the round trip, and so may take a deposed leader for one that takes writes.
func (s *Server) Glance() gatewayapi.Status {
	status := s.snapshot()
	status.Writable = true
	s.shards.each(func(sh *shard) { status.Writable = status.Writable && sh.obstacle() == "" })
	return status
}

// snapshot is the part of the status that needs nobody's answer.
func (s *Server) snapshot() gatewayapi.Status {
	status := gatewayapi.Status{Entry: s.cfg.Self.Place(), Era: s.cfg.Layout.Current().Era.Number, FailedLogins: s.sessions.FailedLogins()}
	status.Starting = !s.shards.listening.Load()
	status.Gates = map[string]gatewayapi.Gate{}
	var writes, reads meter.Recent
	s.shards.each(func(sh *shard) {
		status.Leader, status.Term, status.Roster = sh.router.Leader().Log.Place(), sh.router.Leader().Term, sh.roster
		if time.Since(sh.ledAt) > clock.HearsayLife {
			status.Leader = ""
		}
		status.LastLed = max(status.LastLed, sh.lastLed)
		status.Connections += sh.pipelines.len()
		status.Waiting += sh.waiting
		status.HeldBytes += int64(sh.held)
		status.UnsentBytes += int64(sh.unsent)
		status.Counts.Add(sh.counts)
		sh.addGates(status.Gates, len(s.shards.all))
		sh.writeLatency.AddTo(&status.WriteWaits, &writes)
		sh.readLatency.AddTo(&status.ReadWaits, &reads)
	})
	status.CostlyClient = s.shards.costly.Worst(s.cfg.Clock.Monotonic())
	status.Writes, status.Reads = writes.Flow(), reads.Flow()
	return status
}

const healthPath = "/sibling"

// Views adds, to the admin address, what the other gateways of the entry point ask.
func (s *Server) Views(mux *http.ServeMux) {
	mux.HandleFunc("GET "+healthPath, func(w http.ResponseWriter, _ *http.Request) { adminrpc.WriteJSON(w, s.health()) })
}

// healthOf asks on the admin address, where the machine of a dead process refuses the connection at once.
func (s *Server) healthOf(ctx context.Context, gateway cluster.Process) (health siblings.Health) {
	if gateway == s.cfg.Self {
		return s.health()
	}
	client := adminrpc.ClientOf(s.cfg)
	if !client.Cluster.Has(gateway) {
		return siblings.Health{HungUp: true}
	}
	if err := client.Get(ctx, gateway, healthPath, &health); err != nil {
		unreachable := ctx.Err() != nil || client.LookupProblem(gateway) != nil || errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.ENETUNREACH)
		return siblings.Health{HungUp: !unreachable}
	}
	return health
}

// health believes what the leader says, unlike Status: it decides only where a client goes, and must be quick.
func (s *Server) health() siblings.Health {
	now, connections, clockStood := s.cfg.Clock.Monotonic(), 0, s.watchClock()
	for _, sh := range s.shards.all {
		connections += sh.pipelines.len()
	}
	if s.limits.full(connections) {
		s.shards.crowding.Note(siblings.EveryHost, now)
	}
	full, fullFor := s.shards.crowding.Recent(now, func(host netip.Addr) bool {
		_, _, room := s.shards.roomFor(host, &s.limits)
		return room
	})
	var ofShards []siblings.Health
	s.shards.each(func(sh *shard) { ofShards = append(ofShards, sh.outages.Health(sh.takesWrites(), sh.now)) })
	health := siblings.Worst(ofShards)
	if clockStood() {
		health = siblings.NeverWritable()
	}
	sh := s.shards.all[0]
	sh.lock()
	defer sh.unlock()
	health.Accepting, health.HungUp, health.Full, health.FullFor = sh.listening.Load() && !sh.stopping(), sh.stopping(), full, fullFor
	return health
}
