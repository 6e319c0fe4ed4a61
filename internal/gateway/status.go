package gateway

import (
	"cmp"
	"time"

	"holdout/internal/clock"
)

// whyNotWritable is obstacle, except that a quorum must confirm the leader, in a
// round that is sent now.
func (s *shards) whyNotWritable() string {
	look := func() (now leader, obstacle string) {
		s.each(func(r *relay) {
			r.chooseLeader()
			now, obstacle = r.leader, cmp.Or(obstacle, r.obstacle(), r.whyUnserved())
		})
		return now, obstacle
	}
	asked, obstacle := look()
	unchanged := func() bool {
		var now leader
		now, obstacle = look()
		return now == asked
	}
	if obstacle != "" || s.rounds.Await(asked.term, unchanged) {
		return obstacle
	}
	return cmp.Or(obstacle, asked.unconfirmed())
}

// Status is safe to call at any time. It takes a round trip to the nearest quorum.
func (s *Server) Status() Status {
	reason := s.shards.whyNotWritable()
	status := s.snapshot()
	status.Writable, status.Reason = reason == "", reason
	return status
}

// Glance is Status without the round trip, and so may take a deposed leader for one that takes writes.
func (s *Server) Glance() Status {
	status := s.snapshot()
	status.Writable = true
	s.shards.each(func(r *relay) { status.Writable = status.Writable && r.obstacle() == "" })
	return status
}

// snapshot is the part of the status that needs nobody's answer.
func (s *Server) snapshot() Status {
	status := Status{Entry: s.cfg.Self.Place(), Era: s.cfg.Layout.Current().Era.Number, FailedLogins: s.failedLogins.Load()}
	status.Starting = !s.shards.listening.Load()
	var writes, reads recentWaits
	s.shards.each(func(r *relay) {
		status.Leader, status.Term, status.Roster = r.leader.log.Place(), r.leader.term, r.roster
		if time.Since(r.ledAt) > clock.HearsayLife {
			status.Leader = ""
		}
		status.LastLed = max(status.LastLed, r.lastLed)
		status.Connections += r.pipelines.len()
		status.Waiting += r.waiting
		status.HeldBytes += int64(r.held)
		status.UnsentBytes += int64(r.unsent)
		status.Counts.Add(r.counts)
		r.writeWaits.addTo(&status.WriteWaits, &writes)
		r.readWaits.addTo(&status.ReadWaits, &reads)
	})
	status.CostlyClient = s.shards.costly.worst(s.cfg.Clock.Monotonic())
	status.Writes, status.Reads = writes.flow(), reads.flow()
	return status
}
