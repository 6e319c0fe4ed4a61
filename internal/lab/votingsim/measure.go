package votingsim

import (
	"time"

	"holdout/internal/logpos"
	"holdout/internal/net/bandwidth"
	"holdout/internal/voting"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// measureEvery is how often a site looks at its links. What it sees reaches the core
// one period later, since no real measurement is instant.
const measureEvery = 250 * time.Millisecond

// stallingLoss is the share of lost packets at which a gateway's TCP connection spends most of its time backing off.
const stallingLoss = .4

// demandSamples make up the last second.
const demandSamples = int(time.Second / measureEvery)

// measure keeps telling a site's core what its process would find out about the fake network.
func (s *site) measure(seen voting.Measurements) {
	if s.host.site != s {
		return
	}
	if !s.paused {
		s.node.SetMeasurements(seen)
	}
	next := voting.Measurements{Gateways: where(s.w.clients.gateways(), func(entry quorum.Host) bool {
		return s.w.net.joins(s.id, entry) && s.w.net.links[entry][s.id].loss < stallingLoss
	})}
	if short := where(allHosts, func(h quorum.Host) bool { return s.w.hosts[h] != nil && s.w.hosts[h].stores.short }); short != 0 {
		next.Room = []quorum.HostSet{allHosts &^ short}
	}
	s.measureCores(&next)
	next.GatewayTrips = map[quorum.Host]time.Duration{}
	for entry := range next.Gateways.All() {
		next.GatewayTrips[entry] = s.w.net.links[s.id][entry].delay + s.w.net.links[entry][s.id].delay
	}
	for h := range allHosts.All() {
		out, in := s.w.net.links[s.id][h].bitsPerSecond, s.w.net.links[h][s.id].bitsPerSecond
		if out+in == 0 {
			continue
		}
		if next.Capacity == nil {
			next.Capacity = map[quorum.Host]protocol.Capacity{}
		}
		next.Capacity[h] = protocol.Capacity{Out: forEntries(out), In: forEntries(in)}
	}
	s.offered = append(s.offered[max(0, len(s.offered)+1-demandSamples):], s.w.clients.demand())
	if samples := uint64(len(s.offered)); s.leads != 0 {
		for _, d := range s.offered {
			next.Demand.Log += d.Log/samples + 1
			next.Demand.Requests += d.Requests / samples
			next.Demand.Replies += d.Replies / samples
		}
		next.Demand.Log = max(next.Demand.Log, s.served.Rate())
	}
	s.w.after(measureEvery, func() { s.measure(next) })
}

// estimate is what a leader's process makes of the writes that it serves, a flood's among them.
type estimate struct {
	served     bandwidth.Traffic
	unreleased []lightWrite
}

type lightWrite struct {
	index logpos.Index
	bytes int
}

// heavyWrite is the size above which a gateway calls a write heavy.
const heavyWrite = 64 << 10

// estimateDemand keeps feeding the real estimate, as the log's process does.
func (s *site) estimateDemand() {
	if s.host.site != s {
		return
	}
	if s.leads == 0 {
		s.estimate = estimate{}
	} else if !s.paused {
		var bytes int
		for ; len(s.unreleased) > 0 && s.unreleased[0].index <= s.released.Index; s.unreleased = s.unreleased[1:] {
			bytes += s.unreleased[0].bytes
		}
		s.served.AddThrough(s.node.LoadCeiling(), uint64(bytes), s.w.now)
		s.served.ForgetBurst(s.node.LinksLimitLoad())
	}
	s.w.after(bandwidth.Every, s.estimateDemand)
}

// forEntries is the bytes a second that heartbeats and probes leave of a link, which is what a real meter sees arrive.
func forEntries(bitsPerSecond float64) uint64 {
	const control = 1200
	if bitsPerSecond == 0 {
		return 0
	}
	return uint64(max(1, bitsPerSecond/8-control))
}

// gateways is the entry points whose gateway runs.
func (c *clients) gateways() quorum.HostSet { return allWitnesses &^ c.deadGateways }

// demand is what the clients offer on average, of which every other request is a write. A flood counts through estimateDemand.
func (c *clients) demand() protocol.Demand {
	writes := float64(time.Second) / float64(2*c.pace)
	if c.idle {
		writes = 0
	}
	each := func(bytes int) uint64 { return uint64(writes * float64(bytes)) }
	return protocol.Demand{
		Log:      each(c.gateways().Len() * len(payload(0, c.writeBytes))),
		Requests: each(2*requestBytes + c.writeBytes),
		Replies:  each(2 * requestBytes),
	}
}

func (w *world) killGateways(entries quorum.HostSet) {
	w.tracef("the gateways of %s die", names(entries))
	w.clients.deadGateways |= entries
}

// A burst is a load that only the leader's executor limits. It is a fluid, and none of it enters the log.
type burst struct {
	needs   float64       // the share of an executor's time
	queued  time.Duration // the wait of the write whose turn it is
	longest time.Duration
}

// lateWait is the wait from which a gateway complains.
const lateWait = 250 * time.Millisecond

func (w *world) beginBurst(needs float64) {
	const step = 10 * time.Millisecond
	b := &w.burst
	*b = burst{needs: needs}
	var flow func()
	flow = func() {
		b.queued += step
		w.each(w.serving(), func(h *host) {
			if h.site.node.Admit(h.now()) == nil {
				b.queued = max(0, b.queued-time.Duration(float64(step)*(1-h.stolen)/needs))
			}
		})
		b.longest = max(b.longest, b.queued)
		w.after(step, flow)
	}
	flow()
}

// measureCores adds what the site's process and the gateways would make of the burst.
func (s *site) measureCores(m *voting.Measurements) {
	b := &s.w.burst
	m.Stolen = uint8(100 * s.stolen)
	m.Starvation, m.WritesLate, m.ExecutorFull = s.starvation(), b.queued > lateWait, s.leads != 0 && b.queued > 0
}

type pause struct{ from, to time.Duration }

// starvation is what a process's meter reads. As that takes a median, it shows only pauses that keep coming.
func (h *host) starvation() uint8 {
	lost := h.stolen
	if len(h.pauses) == 3 && h.w.now-h.pauses[0].from < 2*time.Second {
		var paused time.Duration
		for _, p := range h.pauses {
			paused += max(0, p.to-p.from)
		}
		lost = max(lost, float64(paused)/float64(h.w.now-h.pauses[0].from+1))
	}
	return uint8(100 * lost)
}
