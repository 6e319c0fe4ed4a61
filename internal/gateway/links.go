package gateway

import (
	"cmp"
	"fmt"
	"time"

	"holdout/internal/bandwidth"
	"holdout/internal/cluster"
	"holdout/internal/resp"
)

// offer is small writes that clients have sent, admitted or not.
type offer struct{ writes, bytes float64 }

func (o offer) plus(more offer) offer { return offer{o.writes + more.writes, o.bytes + more.bytes} }

func (o offer) times(f float64) offer { return offer{o.writes * f, o.bytes * f} }

// offers keeps those of deep pipelines apart.
type offers struct{ single, pipelined offer }

func (p *pipeline) noteOffer(r *request) {
	if !r.write || r.cost.Fixed > freeBytes { // costly ones have a budget, and can wait
		return
	}
	sum := &p.relay.offered.single
	if p.deep() {
		sum = &p.relay.offered.pipelined
	}
	*sum = sum.plus(offer{1, float64(r.bytes)})
}

// demand is what clients want in a second, going by about the last.
//
// Clients that wait send less, though they want no less. So it does not fall while writes are held up.
// Nor do pipelines raise it then: a bulk load takes all that there is, and must not cost a site its vote.
type demand struct {
	offers
	at time.Duration
}

func (d *demand) add(more offers, heldUp bool, now time.Duration) {
	kept := 1 - min(max(now-d.at, helloEvery), time.Second).Seconds()
	if next := d.single.times(kept).plus(more.single); !heldUp || next.writes > d.single.writes {
		d.single = next
	}
	if d.at = now; !heldUp {
		d.pipelined = d.pipelined.times(kept).plus(more.pipelined)
	}
}

// heldUp reports that writes wait for longer than they should, here or in the cluster.
func (r *relay) heldUp() bool {
	return r.writeGate.turns.Len() > 0 || r.stream.waited() > r.stream.window.floor+writeDelayTarget
}

// greet tells all logs the demand, tries the links to them against it,
// and tells the relays if the one to the leader carries less.
func (s *shards) greet(now time.Duration) {
	var more offers
	var heldUp bool
	s.each(func(r *relay) {
		more = offers{more.single.plus(r.offered.single), more.pipelined.plus(r.offered.pipelined)}
		r.offered, heldUp = offers{}, heldUp || r.heldUp()
	})
	s.demand.add(more, heldUp, now)
	wanted := s.demand.single.plus(s.demand.pipelined)

	needs, first := map[cluster.Process]uint64{}, s.relays[0]
	first.lock()
	first.greet(uint64(wanted.writes))
	leader := first.leader.log
	for _, standing := range first.standings {
		if now < standing.until {
			needs[standing.log] = uint64(wanted.bytes)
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
