package gateway

import (
	"cmp"
	"reflect"
	"time"

	"holdout/internal/clock"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// Status is what a gateway knows of itself and of the leader.
type Status struct {
	Entry    string      `json:"entry"`
	Writable bool        `json:"writable"`           // a write could be acknowledged through this gateway now
	Reason   string      `json:"reason,omitempty"`   // why not
	Starting bool        `json:"starting,omitempty"` // its port for clients is not open yet
	Leader   string      `json:"leader"`             // the site that it hears leading, or ""
	Term     voting.Term `json:"term"`
	LastLed  voting.Term `json:"last_led,omitempty"` // the latest term in which it has heard a leader
	Era      uint64      `json:"era,omitempty"`      // of its layout
	Roster   wire.Roster `json:"roster"`             // as the last leader told it, even if that one is gone

	Connections  int    `json:"connections"`
	Waiting      int    `json:"waiting"`       // commands read and not yet answered
	HeldBytes    int64  `json:"held_bytes"`    // their memory
	UnsentBytes  int64  `json:"unsent_bytes"`  // replies that clients have not taken
	FailedLogins uint64 `json:"failed_logins"` // since it started
	Counts       Counts `json:"counts"`

	CostlyClient *CostlyClient `json:"costly_client,omitempty"`

	// Of the commands that went to the cluster, whatever their answer.
	Writes     Flow  `json:"writes"`
	Reads      Flow  `json:"reads"`
	WriteWaits Waits `json:"write_waits"` // since the gateway started
	ReadWaits  Waits `json:"read_waits"`
}

// Counts are totals since the gateway started.
type Counts struct {
	Commands    uint64 `json:"commands"`
	Unavailable uint64 `json:"unavailable"` // at their deadline
	Overloaded  uint64 `json:"overloaded"`  // UNAVAILABLE at once, or after a short wait
	Deserted    uint64 `json:"deserted"`    // dropped because their client had gone
	Joined      uint64 `json:"joined"`      // retries that got the answer to their original
	Unknown     uint64 `json:"unknown"`
	Batches     uint64 `json:"batches"`
	Resends     uint64 `json:"resends"` // of batches
	ReadRetries uint64 `json:"read_retries"`
	Deferred    uint64 `json:"deferred"`  // sent again because their values were longer than expected, or holds were overdue
	Evictions   uint64 `json:"evictions"` // connections closed for not reading their replies
}

func (c *Counts) add(more Counts) {
	sum, others := reflect.ValueOf(c).Elem(), reflect.ValueOf(more)
	for i := range sum.NumField() {
		sum.Field(i).SetUint(sum.Field(i).Uint() + others.Field(i).Uint())
	}
}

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
		status.Counts.add(r.counts)
		r.writeWaits.addTo(&status.WriteWaits, &writes)
		r.readWaits.addTo(&status.ReadWaits, &reads)
	})
	status.CostlyClient = s.shards.costly.worst(s.cfg.Clock.Monotonic())
	status.Writes, status.Reads = writes.flow(), reads.flow()
	return status
}
