package sequencer

import (
	"sort"

	"holdout/internal/engine"
	"holdout/internal/voting"
)

// effectOverhead is what an effect costs in the overlay beside its key and value.
const effectOverhead = 128

// overlay holds the latest value of every key written after floor.
type overlay struct {
	floor  voting.Index
	values versions
	layers []layer // the entries that have effects, oldest first
	bytes  int
}

type layer struct {
	index      voting.Index
	proposedAt voting.Time
	effects    int
	bytes      int
}

func (o *overlay) add(index voting.Index, now voting.Time, effects []engine.Effect) {
	if len(effects) == 0 {
		return
	}
	l := layer{index: index, proposedAt: now, effects: len(effects)}
	o.values.pushAll(effects)
	for _, e := range effects {
		l.bytes += effectOverhead + len(e.Key) + len(e.Value)
	}
	o.layers = append(o.layers, l)
	o.bytes += l.bytes
}

// shrink raises the floor, at most to upTo, until no more than keepBytes are left.
func (o *overlay) shrink(upTo voting.Index, keepBytes int) {
	for o.bytes > keepBytes && o.layers[0].index <= upTo {
		l := o.layers[0]
		o.values.drop(l.effects)
		o.layers, o.floor, o.bytes = o.layers[1:], l.index, o.bytes-l.bytes
	}
}

// firstAfter is the oldest layer above an index, or nil.
func (o *overlay) firstAfter(index voting.Index) *layer {
	if i := sort.Search(len(o.layers), func(i int) bool { return o.layers[i].index > index }); i < len(o.layers) {
		return &o.layers[i]
	}
	return nil
}

// supply puts into records those of the keys that the overlay has, and returns the others.
func (o *overlay) supply(records *engine.Table, keys [][]byte) (others [][]byte) {
	others = keys[:0]
	for i, w := range o.values.latestOfAll(keys) {
		if w != nil {
			records.Put(keys[i], w.value)
		} else {
			others = append(others, keys[i])
		}
	}
	return others
}

// refresh brings records that are as of the floor, or later, up to the end of the log.
func (o *overlay) refresh(records *engine.Table) {
	for place, w := range o.values.latestOfAll(records.Keys()) {
		if w != nil {
			records.Replace(place, w.value)
		}
	}
}

// view is what one job has fetched, and the overlay for any other key. Right
// after a refresh, that is the state at the end of the log.
type view struct {
	overlay *overlay
	fetched *engine.Table
}

// Lookup keeps what it finds, which may leave the overlay while the job waits. It
// would then need another round, and with a distant store and a busy overlay, yet another.
func (v *view) Lookup(key []byte) ([]byte, bool) {
	if value, ok := v.fetched.Lookup(key); ok {
		return value, true
	}
	if w := v.overlay.values.latest(key); w != nil {
		v.fetched.Put(w.key, w.value)
		return w.value, true
	}
	return nil, false
}

// shed drops from the overlay what the stores have. It spares what waiting jobs
// rely on, unless the overlay is full: those then fetch again.
func (s *Sequencer) shed() {
	s.overlay.shrink(min(s.pin, s.now.Routes.Applied), s.limits.CachedBytes)
	if s.overlay.bytes >= s.limits.OverlayBytes {
		s.overlay.shrink(s.now.Routes.Applied, s.limits.OverlayBytes/2)
		s.pin = max(s.pin, s.overlay.floor)
	}
}

func (s *Sequencer) movePin() {
	pin := s.now.Routes.Applied
	for _, q := range s.queues {
		for _, j := range q.jobs {
			if j.fetched != nil {
				pin = min(pin, j.asOf)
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
