package transfer

import (
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
	"holdout/internal/wire"
)

// Progress is what the applier and the scheduler show of their copying.
type Progress struct {
	trouble       atomic.Pointer[error]   // why nothing is coming
	arrival       atomic.Pointer[arrival] // nil unless a scheduler runs
	sourcesBehind atomic.Int64            // see scheduler.countSourcesBehind
	bytes         atomic.Uint64
	lacksRoom     atomic.Bool
}

type arrival struct {
	wire.Arrival
	sources []cluster.Process
	behind  string // the site that its sources are supplying first, if none is supplying this store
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
	return uint64(float64(bytes-oldest.bytes) / max(now-oldest.at, storeconf.PollEvery).Seconds())
}

// bytesEach estimates the size of a partition, without its skew. Keys are spread by their hash, so
// those that have arrived are a good guide. Until then it goes by the sources' disks.
// Inherited partitions are estimated apart, and count as nothing until the first has arrived.
func (m *scheduler) bytesEach(parts *db.PartitionState, inherited bool) uint64 {
	var sum, n, offered uint64
	for p, state := range m.states {
		if state.phase == finished && parts.Inherited.Partitions.Has(p) == inherited {
			sum, n = sum+state.bytes-min(m.skew[p], state.bytes), n+1
		}
	}
	if n > 0 || inherited {
		return sum / max(n, 1)
	}
	for _, s := range m.sources {
		offered = max(offered, s.bytesEach)
	}
	return offered
}

func (m *scheduler) publish(parts *db.PartitionState) {
	a, each := &arrival{}, map[bool]uint64{false: m.bytesEach(parts, false), true: m.bytesEach(parts, true)}
	a.BytesPerSecond = m.meter.bytesPerSecond(m.Clock.Monotonic(), m.progress.bytes.Load())
	for partition, state := range m.states {
		if state.incarnation != parts.Incarnation[partition] {
			continue
		}
		if p := m.pulls[partition]; p != nil {
			state.bytes += p.receivedBytes.Load()
			if p.source.turnOf == "" {
				a.sources = append(a.sources, p.peer)
			}
		}
		a.DoneBytes += state.bytes
		if parts.Arriving.Has(partition) {
			state.bytes = max(state.bytes, each[parts.Inherited.Partitions.Has(partition)]+m.skew[partition])
		}
		a.TotalBytes += state.bytes
	}
	slices.Sort(a.sources)
	a.sources = slices.Compact(a.sources)
	for _, s := range m.sources {
		if len(a.sources) == 0 && s.Refusal == nil {
			a.behind = max(a.behind, s.turnOf)
		}
	}
	m.progress.arrival.Store(a)
}

// explain says why nothing is coming, once all that did come is safely on disk.
func (m *scheduler) explain(parts *db.PartitionState, sourceless cluster.PartitionSet) {
	if len(m.pulls) > 0 {
		m.progress.trouble.Store(nil)
		return
	}
	var refusals []string
	unoffered := sourceless
	if m.patcher.failures > 0 {
		refusals = append(refusals, m.patcher.Refusal.Error())
	}
	for _, s := range m.sources {
		if s.asking && s.Refusal == nil && s.At.Index == 0 {
			return // its first answer is on its way
		} else if s.Refusal != nil {
			refusals = append(refusals, fmt.Sprintf("%s: %v", s.Peer, s.Refusal))
		}
		if s.Refusal == ErrLogFirst {
			unoffered = unoffered.Without(s.Partitions)
		}
	}
	switch {
	case sourceless.Len() == 0 || m.surveyed.Len() == 0 || parts.HeldIn(m.into.DurablePartitions()) != parts.Held:
	case unoffered.Len() == 0:
		m.progress.HoldUp(m.Log, ErrLogFirst)
	default:
		m.progress.HoldUp(m.Log, errNoSource(sourceless, parts.HighestSince(sourceless), refusals))
	}
}

// HoldUp records why nothing is being copied, and logs it the first time.
func (p *Progress) HoldUp(log *slog.Logger, why error) {
	p.SetLacksRoom(false)
	if p.trouble.Swap(&why) == nil {
		log.Warn("the copy is held up, and will be tried again", "why", why)
	}
}

// HeldUp is the reason, if there is one, why nothing is being copied.
func (p *Progress) HeldUp() error {
	if why := p.trouble.Load(); why != nil {
		return *why
	}
	return nil
}

// LacksSource reports whether the copy is held up because no peer can supply it.
func (p *Progress) LacksSource() bool {
	why := p.HeldUp()
	return why != nil && why != ErrLogFirst
}

// SetLacksRoom records whether the copy waits for room on the store's own disk. It is not held up by its sources then.
func (p *Progress) SetLacksRoom(lacks bool) { p.lacksRoom.Store(lacks) }

// LacksRoom returns what SetLacksRoom was last told.
func (p *Progress) LacksRoom() bool { return p.lacksRoom.Load() }

// Resume forgets why nothing was being copied.
func (p *Progress) Resume() {
	p.trouble.Store(nil)
	p.SetLacksRoom(false)
}

// Restart is for when a new database takes the place of the one that was being copied into.
func (p *Progress) Restart() {
	p.sourcesBehind.Store(0)
	p.Resume()
}

// SurveysWithSourcesBehind counts the surveys in a row in which some partition was offered only from before the index that is needed.
func (p *Progress) SurveysWithSourcesBehind() int64 { return p.sourcesBehind.Load() }

// CopiedBytes is how much has been received since the process started.
func (p *Progress) CopiedBytes() uint64 { return p.bytes.Load() }

// Arriving describes the copy that is under way, and lists the peers that are sending. Both are zero if there is none.
func (p *Progress) Arriving() (wire.Arrival, []cluster.Process) {
	if a := p.arrival.Load(); a != nil {
		return a.Arrival, a.sources
	}
	return wire.Arrival{}, nil
}

// WaitingBehind names the site that the store's sources are supplying first, if the store is waiting for its turn.
func (p *Progress) WaitingBehind() string {
	if a := p.arrival.Load(); a != nil {
		return a.behind
	}
	return ""
}
