package sequencer

import (
	"holdout/internal/logpos"
	"slices"
	"sort"

	"holdout/internal/engine"
	"holdout/internal/voting"
)

// effectOverhead is what an effect costs in the overlay beside its key and value.
const effectOverhead = 128

// overlay holds the latest value of every key written after floor.
type overlay struct {
	floor  logpos.Index
	values versions
	layers []layer // the entries that have effects, oldest first
	bytes  int
	wanted []uint64 // scratch
}

type layer struct {
	index        logpos.Index
	proposedAt   voting.Time
	stampedAfter engine.Time // none of its commands ran earlier
	effects      int
	bytes        int
}

func (o *overlay) add(index logpos.Index, now voting.Time, stampedAfter engine.Time, effects []engine.Effect) {
	if len(effects) == 0 {
		return
	}
	l := layer{index: index, proposedAt: now, stampedAfter: stampedAfter, effects: len(effects)}
	o.values.pushAll(effects)
	for _, e := range effects {
		l.bytes += effectOverhead + len(e.Key) + len(e.Value)
	}
	o.layers = append(o.layers, l)
	o.bytes += l.bytes
}

// shrink raises the floor, at most to upTo, until no more than keepBytes are left.
func (o *overlay) shrink(upTo logpos.Index, keepBytes int) {
	for o.bytes > keepBytes && o.layers[0].index <= upTo {
		l := o.layers[0]
		o.values.drop(l.effects)
		o.layers, o.floor, o.bytes = o.layers[1:], l.index, o.bytes-l.bytes
	}
}

// firstAfter is the oldest layer above an index, or nil.
func (o *overlay) firstAfter(index logpos.Index) *layer {
	if i := sort.Search(len(o.layers), func(i int) bool { return o.layers[i].index > index }); i < len(o.layers) {
		return &o.layers[i]
	}
	return nil
}

// supply takes keys by their numbers. It sets the records of those that the overlay has, and
// returns the other numbers. A job keeps what it is given, which may leave the
// overlay while it waits. It would otherwise need another round, and with a
// distant store and a busy overlay, yet another.
func (o *overlay) supply(records *engine.Table, numbers []uint32) (others []uint32) {
	keys, hashes := records.Keys(), records.Hashes()
	o.wanted = o.wanted[:0]
	for _, number := range numbers {
		o.wanted = append(o.wanted, hashes[number])
	}
	o.values.warm(o.wanted)
	others = numbers[:0]
	for _, number := range numbers {
		if w := o.values.latest(keys[number], hashes[number]); w != nil {
			records.Set(number, w.Value)
		} else {
			others = append(others, number)
		}
	}
	return others
}

// refresh brings records that are as of the floor, or later, up to the end of the log.
func (o *overlay) refresh(records *engine.Table) {
	keys, hashes := records.Keys(), records.Hashes()
	o.values.warm(hashes)
	for number, hash := range hashes {
		if w := o.values.latest(keys[number], hash); w != nil {
			records.Set(uint32(number), w.Value)
		}
	}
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
func (s *Sequencer) supply(j *job, numbers []uint32) (others []uint32) {
	if others = s.overlay.supply(j.fetched, numbers); s.resident != nil && len(others) > 0 {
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

// view is the records of the job at hand. Right after a refresh, they are as at the end of the log.
type view struct{ *job }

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
	return s.overlay.bytes >= s.limits.OverlayBytes || oldest != nil && s.now.Now-oldest.proposedAt > s.limits.StoreLag
}
