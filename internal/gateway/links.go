package gateway

import (
	"cmp"
	"fmt"
	"time"

	"holdout/internal/bandwidth"
	"holdout/internal/cluster"
	"holdout/internal/resp"
)

// offer is the small writes that clients have sent, admitted or not. Those of deep pipelines are kept apart.
type offer struct{ single, pipelined, bytes float64 }

func (p *pipeline) noteOffer(r *request) {
	if !r.write || r.cost.Fixed > freeBytes { // costly ones have a budget, and can wait
		return
	}
	o := &p.relay.offered
	if o.bytes += float64(r.bytes); p.deep() {
		o.pipelined++
	} else {
		o.single++
	}
}

const (
	// heldUpFor is how long writes count as held up once they were. A queue behind a thin link comes and goes.
	heldUpFor = time.Second
	// provenShare of the rate at which writes are answered is surely wanted, and surely within what the links carry.
	provenShare = 0.8
)

// demand is the writes that clients want in a second, going by about the last.
//
// Clients that wait send less, though they want no less. So it does not fall while writes are held up. Pipelines
// then raise it only by what is answered: a bulk load takes all that there is, and must not cost a site its vote.
type demand struct {
	single, pipelined float64
	bytesEach         float64
	at, heldUntil     time.Duration
}

func (d *demand) add(more offer, answered float64, heldUp bool, now time.Duration) {
	kept := 1 - min(max(now-d.at, helloEvery), time.Second).Seconds()
	if d.at = now; heldUp {
		d.heldUntil = now + heldUpFor
	}
	if writes := more.single + more.pipelined; writes > 0 {
		d.bytesEach = more.bytes / writes
	}
	single := d.single*kept + more.single
	if now >= d.heldUntil {
		d.single, d.pipelined = single, d.pipelined*kept+more.pipelined
		return
	}
	d.single = max(d.single, single)
	d.pipelined = max(d.pipelined, provenShare*answered-d.single)
}

func (d *demand) writes() float64 { return d.single + d.pipelined }

// heldUp reports that writes wait for longer than they should, here or in the cluster.
func (r *relay) heldUp() bool {
	return r.writeGate.turns.Len() > 0 || r.stream.waited() > r.stream.window.floor+writeDelayTarget
}

// greet tells all logs the demand, tries the links to them against it,
// and tells the relays if the one to the leader carries less.
func (s *shards) greet(now time.Duration) {
	var more offer
	var answered float64
	var heldUp bool
	s.each(func(r *relay) {
		more = offer{more.single + r.offered.single, more.pipelined + r.offered.pipelined, more.bytes + r.offered.bytes}
		r.offered, answered, heldUp = offer{}, answered+r.stream.window.rate, heldUp || r.heldUp()
	})
	s.demand.add(more, answered, heldUp, now)

	needs, first := map[cluster.Process]uint64{}, s.relays[0]
	first.lock()
	first.greet(uint64(s.demand.writes()))
	leader := first.leader.log
	for _, standing := range first.standings {
		if now < standing.until {
			needs[standing.log] = uint64(s.demand.writes() * s.demand.bytesEach)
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
