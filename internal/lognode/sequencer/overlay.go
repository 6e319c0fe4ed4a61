package sequencer

import (
	"holdout/internal/logpos"
	"math"
	"slices"
	"sort"
	"time"

	"holdout/internal/engine"
	"holdout/internal/engine/overlay"
	"holdout/internal/voting"
)

// layers tells which entry each part of the executor's overlay is from. The overlay has the latest value of every key written after floor.
type layers struct {
	values  *overlay.Overlay
	floor   logpos.Index
	layers  []layer // the entries that have written anything, oldest first
	written int     // the overlay's, as of the last entry
	bytes   int
}

type layer struct {
	index           logpos.Index
	proposedAt      voting.Time
	stampedAfter    engine.Time // none of its commands ran earlier
	earliestHoldDue engine.Time // of the open holds that it has written
	end             overlay.Position
	bytes           int
	bytesBefore     int // of all earlier layers, including those that have been dropped
}

// add makes a layer of all that was written since the last one.
func (o *layers) add(index logpos.Index, now voting.Time, stampedAfter, earliestHoldDue engine.Time) {
	bytes := o.openBytes()
	if bytes == 0 {
		return
	}
	o.layers = append(o.layers, layer{index: index, proposedAt: now, stampedAfter: stampedAfter, earliestHoldDue: earliestHoldDue, end: o.values.Last(), bytes: bytes, bytesBefore: o.written})
	o.written, o.bytes = o.written+bytes, o.bytes+bytes
}

// unproposed is the index of a layer whose entry is sealed, and that the log has yet to take.
const unproposed = logpos.Index(math.MaxInt64)

// proposed gives that layer its index, if its entry has written anything.
func (o *layers) proposed(index logpos.Index, now voting.Time) {
	if n := len(o.layers) - 1; n >= 0 && o.layers[n].index == unproposed {
		o.layers[n].index, o.layers[n].proposedAt = index, now
	}
}

// openBytes is the memory that the open entry takes. That includes the writes which it has replaced or undone.
func (o *layers) openBytes() int { return o.values.Written() - o.written }

// shrink raises the floor, at most to upTo, until no more than keepBytes are left.
func (o *layers) shrink(upTo logpos.Index, keepBytes int) {
	for o.bytes > keepBytes && o.layers[0].index <= upTo {
		l := o.layers[0]
		o.values.Drop(l.end)
		o.layers, o.floor, o.bytes = o.layers[1:], l.index, o.bytes-l.bytes
	}
}

// firstAfter is the oldest layer above an index, or nil.
func (o *layers) firstAfter(index logpos.Index) *layer {
	if i := sort.Search(len(o.layers), func(i int) bool { return o.layers[i].index > index }); i < len(o.layers) {
		return &o.layers[i]
	}
	return nil
}

// earliestHoldDueAfter is the first time at which a hold that was written above an index comes due.
func (o *layers) earliestHoldDueAfter(index logpos.Index) engine.Time {
	earliest := engine.NoHoldDue
	for i := len(o.layers) - 1; i >= 0 && o.layers[i].index > index; i-- {
		earliest = min(earliest, o.layers[i].earliestHoldDue)
	}
	return earliest
}

// bytesAfter is the size of the layers above an index.
func (o *layers) bytesAfter(index logpos.Index) int {
	if first := o.firstAfter(index); first != nil {
		return o.written - first.bytesBefore
	}
	return 0
}

// Resident is what the log keeps in memory of the released state. To the sequencer
// it is one more store, which answers at once, but only for some keys.
type Resident interface {
	// Applied is the position that it has reached, or zero if it has none.
	Applied() logpos.Index
	// Supply sets those of the numbered records that it knows, and returns the other numbers.
	// It sets none unless its position is at least from, and of no later term than the given one.
	Supply(records *engine.Table, numbers []uint32, from logpos.Index, term logpos.Term) (others []uint32)
}

// supply gives a job those of the numbered records that the log has in memory, and returns the numbers that must be fetched.
// A job keeps what it is given, which may leave the overlay while it waits. It would otherwise need
// another round, and with a distant store and a busy overlay, yet another.
func (s *Sequencer) supply(j *job, numbers []uint32) (others []uint32) {
	if others = s.executor.Supply(j.fetched, numbers); s.resident != nil && len(others) > 0 {
		others = s.resident.Supply(j.fetched, others, j.asOf, s.term)
	}
	return others
}

// applied is a position that the stores have reached. The resident tables have
// reached it too, unless they are so far behind that the overlay no longer covers the gap.
func (s *Sequencer) applied() logpos.Index {
	if s.resident != nil {
		if at := s.resident.Applied(); at != 0 && at >= s.overlay.floor {
			return min(at, s.now.Routes.Applied)
		}
	}
	return s.now.Routes.Applied
}

// shed drops from the overlay what the stores have. It spares what waiting jobs
// rely on, unless the overlay is full: those then fetch again.
func (s *Sequencer) shed() {
	s.overlay.shrink(min(s.pin, s.applied()), s.limits.CachedBytes)
	if s.overlay.bytes >= s.limits.OverlayBytes {
		s.overlay.shrink(s.now.Routes.Applied, s.limits.OverlayBytes/2)
		s.pin = max(s.pin, s.overlay.floor)
	}
}

func (s *Sequencer) movePin() {
	pin := s.applied()
	for _, q := range slices.Concat(s.queues, s.heavy.queues) {
		for _, j := range q.all() {
			if j.fetched != nil {
				pin = min(pin, j.asOf)
			} else if l := j.listed; l != nil && l.asOf != 0 && l.asOf >= s.overlay.floor {
				pin = min(pin, l.asOf)
			}
		}
	}
	s.pin = max(pin, s.overlay.floor)
}

// storesLag holds writes to the pace of the stores. Without it the overlay
// would grow, and reads, which wait for the stores, would starve.
func (s *Sequencer) storesLag() bool {
	oldest := s.overlay.firstAfter(s.now.Routes.Applied)
	return s.overlay.bytes >= s.limits.OverlayBytes || oldest != nil && s.now.Now-oldest.proposedAt > s.limits.StoreLag+s.now.AwaitedSyncs
}

const (
	// residentTimeout is how long the resident tables may go without taking an entry, before writes cease to wait for them.
	residentTimeout = 100 * time.Millisecond
	// residentPoll is how often the sequencer looks at the tables while it waits for them.
	residentPoll = 2 * time.Millisecond
)

// residentProgress is how far the resident tables have got, and when the sequencer first saw them there.
type residentProgress struct {
	applied logpos.Index
	since   voting.Time
}

// awaitsResident holds writes to the pace of the resident tables. Tables that are only a little slower than the executor would
// otherwise fall behind until the overlay is full. From then on they would be useless, and every record would have to be fetched.
// Writes do not wait for tables that have stopped, or that the overlay no longer reaches back to.
func (s *Sequencer) awaitsResident() bool {
	if s.resident == nil {
		return false
	}
	seen := &s.residentSeen
	if applied := s.resident.Applied(); applied != seen.applied {
		*seen = residentProgress{applied, s.now.Now}
	}
	useful := seen.applied != 0 && seen.applied >= s.overlay.floor && s.now.Now-seen.since < residentTimeout
	if !useful || s.overlay.bytesAfter(seen.applied)-s.overlay.bytesAfter(s.now.Released) <= s.limits.ResidentLagBytes {
		return false
	}
	s.wakeBy(s.now.Now + residentPoll)
	return true
}
