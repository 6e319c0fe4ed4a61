package admission

import (
	"cmp"
	"time"
)

// A dip counts for one or two of dipPeriod. A busy machine gives a full window only a few chances a second to see one.
const dipPeriod = time.Second

// dips remembers the answers that came much sooner than those just before them, although no probe had cut the window.
// A standing queue delays every answer, while stalls and slow syncs delay only some. So a window is to blame for no
// more than the latency in a dip. If it shrank at each stall, it would grow too seldom between them, and starve.
type dips struct {
	present, last time.Duration // the lowest latency of each period, or zero
	since         time.Duration
}

func (d *dips) note(latency time.Duration) { d.present = min(latency, cmp.Or(d.present, latency)) }

// standing is the part of a latency that can be a standing queue.
func (d *dips) standing(latency time.Duration) time.Duration {
	return min(latency, cmp.Or(d.present, latency), cmp.Or(d.last, latency))
}

func (d *dips) tick(now time.Duration) {
	if now-d.since >= dipPeriod {
		*d = dips{last: d.present, since: now}
	}
}
