package admission

import "time"

// Answers can also be slow for a reason that no window cures, such as a busy machine, and the window would then starve.
// So a full window that stays slow is cut to a quarter for two round trips, and the horizon is put beyond the latency
// that remains. If the queue was its own, little remains, and nothing changes. All gateways
// do this at the same instants, or each would take the others' queue for a slow machine.

const (
	// A window that has been full, and slow for slowFor, is probed at the next whole probeEvery of the log's time.
	// Later probes are twice or four times as far apart if that makes them latenciesApart, since each costs throughput.
	probeEvery, slowFor, latenciesApart = time.Second, 300 * time.Millisecond, 6
	// mostInherent bounds what a probe can find beyond the round trip, since a stall may have met it.
	mostInherent = time.Second
)

// probe is a window's present cut, or its last.
type probe struct {
	number          time.Duration // the log's time, in units of probeEvery
	limit           int           // zero once it has ended
	used            float64       // the bytes under way before it
	beganAt         time.Duration
	drainedAt, from time.Duration // when the queue from before it is gone, and the latency in that
	inVain          bool          // the latency has not fallen
	growsAt         time.Duration // earlier commands do not grow the window
}

// affects reports that a command may have met a shorter queue because of the probe.
func (p *probe) affects(sentAt time.Duration) bool {
	return sentAt > p.beganAt && (p.limit != 0 || sentAt <= p.growsAt)
}

// Probe follows Tick, for a window that must not starve.
func (w *Window) Probe(logTime, now time.Duration) {
	p, number := &w.probe, logTime/probeEvery
	w.dips.tick(now)
	// The answers after a stall show its length, and a probe would take that for a queue which it had removed.
	idle, stalled := w.underWay == 0 && w.fullAt != now, now-w.movedAt > w.RoundTrip()+mostInherent
	if w.probes, w.yields = true, false; idle || stalled {
		p.limit, w.promptAt = 0, now
	} else if w.Still(now) && w.smoothed < w.Horizon() { // an outage is no reason to hold back its backlog
		w.promptAt = now
	}
	due := number != p.number && number%w.probePeriod() == 0
	if p.number = number; due && p.limit == 0 && w.pinned == 0 && !w.givesWay() && w.Slow() && (now-w.fullAt < slowFor || w.smoothed > w.Horizon()) {
		kept := min(max(float64(w.RoundTrip())/float64(w.smoothed), 0.25), 1) // a deeper cut would leave the cluster idle
		used := min(float64(w.underWay), w.size)
		*p = probe{number: number, used: used, limit: max(int(used*kept), 1), beganAt: now, drainedAt: now + min(w.smoothed, probeEvery), from: w.dips.standing(w.smoothed)}
	}
}

// probePeriod is in units of probeEvery. Windows that share a queue go by its delay, or one would probe while another takes its room.
func (w *Window) probePeriod() time.Duration {
	every, latency := time.Duration(1), w.smoothed
	if w.fairSize() != 0 {
		latency = w.share.due.Delay + w.Target/2
	} else if w.inherent == 0 {
		return every
	}
	for every < 4 && every*probeEvery < latenciesApart*latency {
		every *= 2
	}
	return every
}

// followProbe ends a probe at the first answer to a command that met none of the earlier queue.
func (w *Window) followProbe(sentAt, now time.Duration) {
	switch p, latency := &w.probe, now-sentAt; {
	case sentAt <= p.beganAt:
		p.drainedAt, p.from = max(p.drainedAt, now), w.dips.standing(latency)
	case sentAt >= p.drainedAt:
		before := w.Horizon()
		w.inherent = min(latency, w.RoundTrip()+mostInherent)
		if p.limit, p.growsAt, p.inVain = 0, now, latency > p.from*7/8; !p.inVain { // the queue is about to fill again
			p.growsAt += min(p.from, w.RoundTrip()+mostInherent)
			w.inherent = min(w.inherent, before*3/4) // some of it may be left, and must not raise the horizon
			needed := max(1.5*p.used*float64(w.Horizon())/float64(p.from), w.fairSize()/mostOfShare)
			w.size = max(min(w.size, needed), w.least) // it may have had much room to spare
		}
	}
}
