package store

import (
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/wire"
)

// copyProgress is what the applier and the mover show of their copying.
type copyProgress struct {
	trouble atomic.Pointer[error]   // why nothing is coming
	arrival atomic.Pointer[arrival] // nil unless a mover runs
	outrun  atomic.Int64            // see mover.countOutrun
	bytes   atomic.Uint64
}

type arrival struct {
	wire.Arrival
	sources []cluster.Process
}

// meter measures a rate over the last few seconds.
type meter struct{ samples []sample }

type sample struct {
	at    time.Duration
	bytes uint64
}

const (
	meterSamples = 20
	meterStep    = 500 * time.Millisecond
)

func (m *meter) bytesPerSecond(now time.Duration, bytes uint64) uint64 {
	if n := len(m.samples); n == 0 || now-m.samples[n-1].at >= meterStep {
		m.samples = append(m.samples[max(0, n-meterSamples):], sample{now, bytes})
	}
	oldest := m.samples[0]
	return uint64(float64(bytes-oldest.bytes) / max(now-oldest.at, pollEvery).Seconds())
}

// bytesEach estimates the size of a partition. Keys are spread by their hash, so
// those that have arrived are a good guide. Until then it goes by the sources' disks.
func (m *mover) bytesEach() uint64 {
	var sum, n, offered uint64
	for _, d := range m.deliveries {
		if d.stage == finished {
			sum, n = sum+d.bytes, n+1
		}
	}
	if n > 0 {
		return sum / n
	}
	for _, s := range m.sources {
		offered = max(offered, s.bytesEach)
	}
	return offered
}

func (m *mover) publish(h *holdings) {
	a, each := &arrival{}, m.bytesEach()
	a.BytesPerSecond = m.meter.bytesPerSecond(m.clock.Monotonic(), m.progress.bytes.Load())
	for partition, d := range m.deliveries {
		if d.tenure != h.tenure[partition] {
			continue
		}
		if p := m.pulls[partition]; p != nil {
			d.bytes += p.received.Load()
			a.sources = append(a.sources, p.peer)
		}
		a.DoneBytes += d.bytes
		if h.arriving.Has(partition) {
			d.bytes = max(d.bytes, each)
		}
		a.TotalBytes += d.bytes
	}
	slices.Sort(a.sources)
	a.sources = slices.Compact(a.sources)
	m.progress.arrival.Store(a)
}

// explain says why nothing is coming, once all that did come is safely on disk.
func (m *mover) explain(h *holdings, unsupplied cluster.PartitionSet) {
	if len(m.pulls) > 0 {
		m.progress.trouble.Store(nil)
		return
	}
	var refusals []string
	if m.patcher.failures > 0 {
		refusals = append(refusals, m.patcher.refusal.Error())
	}
	for _, s := range m.sources {
		if s.asking && s.refusal == nil && s.at.Index == 0 {
			return // its first answer is on its way
		} else if s.refusal != nil {
			refusals = append(refusals, fmt.Sprintf("%s: %v", s.peer, s.refusal))
		}
	}
	if unsupplied.Len() > 0 && m.surveyed.Len() > 0 && h.heldIn(m.into.durableHoldings()) == h.held {
		m.progress.holdUp(m.log, errUnsupplied(unsupplied, h.highestSince(unsupplied), refusals))
	}
}

// holdUp records why nothing is being copied, and logs it the first time.
func (p *copyProgress) holdUp(log *slog.Logger, why error) {
	if p.trouble.Swap(&why) == nil {
		log.Warn("the copy is held up, and will be tried again", "why", why)
	}
}

// heldUp is the reason, if there is one, why nothing is being copied.
func (p *copyProgress) heldUp() error {
	if why := p.trouble.Load(); why != nil {
		return *why
	}
	return nil
}

// resume forgets that reason.
func (p *copyProgress) resume() { p.trouble.Store(nil) }

// restart is for when a new database takes the place of the one that was being copied into.
func (p *copyProgress) restart() {
	p.outrun.Store(0)
	p.resume()
}

// surveysOutrun counts the surveys in a row in which some partition was offered only from before the index that is needed.
func (p *copyProgress) surveysOutrun() int64 { return p.outrun.Load() }

// copiedBytes is how much has been received since the process started.
func (p *copyProgress) copiedBytes() uint64 { return p.bytes.Load() }

// arriving describes the copy that is under way, and lists the peers that are sending. Both are zero if there is none.
func (p *copyProgress) arriving() (wire.Arrival, []cluster.Process) {
	if a := p.arrival.Load(); a != nil {
		return a.Arrival, a.sources
	}
	return wire.Arrival{}, nil
}
