package load

import (
	"fmt"
	"time"
)

// Phase is a part of a run.
type Phase string

// The phases, in order.
const (
	Opening   Phase = "opening accounts"
	WarmingUp Phase = "warming up"
	Measuring Phase = "measuring"
	Finishing Phase = "finishing"
	Auditing  Phase = "auditing"
)

// Progress is how a run is doing.
type Progress struct {
	Phase    Phase
	Elapsed  time.Duration // of the opening, the load or the audit
	Fraction float64       // of the accounts, when opening or auditing

	// During the load:
	Writes, Reads Waits // of the answers since the last Progress
	Retries       int64 // so far
}

func (p Progress) String() string {
	head := fmt.Sprintf("%5.0f s  %-10s", p.Elapsed.Seconds(), p.Phase)
	if p.Phase == Opening || p.Phase == Auditing {
		return fmt.Sprintf("%s  %.0f%%", head, 100*p.Fraction)
	}
	return fmt.Sprintf("%s  %7.0f writes/s, p99 %6.1f ms   %7.0f reads/s, p99 %6.1f ms   %d retries",
		head, p.Writes.Rate, p.Writes.P99, p.Reads.Rate, p.Reads.P99, p.Retries)
}

// everySecond reports progress until the function that it returns is called.
func (r *run) everySecond(progress func() Progress) (stop func()) {
	if r.Hooks.Progress == nil {
		return func() {}
	}
	stopped := make(chan struct{})
	go func() {
		ticker := time.NewTicker(time.Second)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				r.Hooks.Progress(progress())
			case stopped <- struct{}{}:
				return
			}
		}
	}()
	return func() { <-stopped }
}

func (r *run) loadProgress() func() Progress {
	var last time.Duration
	return func() Progress {
		now, sum, counts := r.now(), newMeters(), Counts{}
		for _, s := range r.sources {
			s.figures.drainRecent(&sum, &counts)
		}
		p := Progress{Phase: Measuring, Elapsed: now, Writes: sum.writes.over(now - last), Reads: sum.reads.over(now - last), Retries: counts.Retries()}
		switch middle := (last + now) / 2; {
		case middle >= r.end():
			p.Phase = Finishing
		case middle < r.Warmup:
			p.Phase = WarmingUp
		}
		last = now
		return p
	}
}
