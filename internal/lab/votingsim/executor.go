package votingsim

import (
	"time"

	"holdout/internal/voting"
)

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
	m.Starvation, m.WritesLate, m.ExecutorFull = m.Stolen, b.queued > lateWait, s.leads != 0 && b.queued > 0
}
