package gateway

import (
	"cmp"
	"fmt"
	"time"

	"holdout/internal/bandwidth"
	"holdout/internal/cluster"
	"holdout/internal/resp"
)

// offer is the small writes that clients have sent, admitted or not.
type offer struct{ writes, bytes float64 }

// demand is the rate of those, over about the last second.
type demand struct {
	offer
	at time.Duration
}

func (d *demand) add(more offer, now time.Duration) {
	passed := min(max(now-d.at, helloEvery), time.Second).Seconds()
	d.writes, d.bytes, d.at = d.writes*(1-passed)+more.writes, d.bytes*(1-passed)+more.bytes, now
}

// greet tells all logs the demand, tries the links to them against it,
// and tells the relays if the one to the leader carries less.
func (s *shards) greet(now time.Duration) {
	var more offer
	s.each(func(r *relay) {
		more, r.offered = offer{more.writes + r.offered.writes, more.bytes + r.offered.bytes}, offer{}
	})
	s.demand.add(more, now)

	needs, first := map[cluster.Process]uint64{}, s.relays[0]
	first.lock()
	first.greet(uint64(s.demand.writes))
	leader := first.leader.log
	for _, standing := range first.standings {
		if now < standing.until {
			needs[standing.log] = uint64(s.demand.bytes)
		}
	}
	first.unlock()

	var thin string
	if out := s.meter.Tick(needs)[leader].Out; out != 0 && out < needs[leader] {
		thin = fmt.Sprintf("the link from %s to the leader, %s, carries %s, and these writes need %s",
			s.self.Place(), leader.Place(), bandwidth.Text(out), bandwidth.Text(needs[leader]))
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
