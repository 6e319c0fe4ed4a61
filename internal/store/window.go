package store

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/keyhash"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// layersPerWindow trades the maps that a lookup must try against the size of
// the steps in which the window moves.
const layersPerWindow = 8

// window holds the last seconds of the log in memory, in front of Pebble.
//
// Old versions cost nothing extra this way: Pebble simply runs a little late.
// The applier never reads, a key written many times in a layer reaches Pebble
// once, and Pebble gets large sorted batches.
//
// Invariant: Pebble is at floor, or one layer before it while that layer is
// being written; and layers has every entry that Pebble may lack. So any index
// from floor to applied can be read, from the layers and then from Pebble.
type window struct {
	secret   keyhash.Secret
	maxBytes int64
	keep     time.Duration

	mu      sync.RWMutex
	layers  []*layer // oldest first; replaced, never changed in place
	open    *layer   // the last of layers while it still grows, or nil
	floor   mark
	applied mark
	// kept, unless zero, is an index that floor does not pass while there is room: see orphan.go.
	kept  atomic.Uint64
	still atomic.Bool // no layer retires for its age
}

// keepAt reports false if the index is out of the window already.
func (w *window) keepAt(i voting.Index) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if i < w.floor.Index {
		return false
	}
	w.kept.Store(uint64(i))
	return true
}

func (w *window) release() {
	w.kept.Store(0)
	w.still.Store(false)
}

// add applies the entry that follows applied, as far as it touches the partitions that are fed.
func (w *window) add(now time.Duration, e *wire.Applied, fed cluster.PartitionSet) {
	next := w.nextLayer(now)
	w.mu.Lock()
	defer w.mu.Unlock()
	if e.Position.Index != w.applied.Index+1 {
		panic(fmt.Sprintf("store: entry %v does not follow %v", e.Position, w.applied.Position))
	}
	times := w.applied.Times
	if e.Time != 0 { // an entry of the voting core has no times
		times = e.Times
	}
	times.Time, times.Uptime = max(w.applied.Time, e.Time), max(w.applied.Uptime, e.Uptime)
	w.applied = mark{e.Position, times, max(w.applied.writes, e.Writes)}

	if next == nil && w.open == nil { // it was retired just now
		next = newLayer(now, &layer{})
	}
	if next != nil {
		w.open, w.layers = next, append(w.layers[:len(w.layers):len(w.layers)], next)
	}
	l := w.open
	l.marks, l.fed = append(l.marks, w.applied), l.fed.Intersect(fed)
	prefetch := func(cached, others []uint64) { l.prefetchChains(cached); l.prefetchChains(others) }
	for i, hash := range hashAhead(w.secret, len(e.Effects), keysOf(e.Effects), prefetch) {
		if fed.Has(cluster.PartitionOfHash(hash)) {
			l.add(e.Effects[i], hash)
		}
	}
}

// nextLayer makes a layer if the open one has had its share. That is done without the lock: an
// allocation of megabytes can be made to help the collector first, and every fetch would wait.
func (w *window) nextLayer(now time.Duration) *layer {
	w.mu.RLock()
	open := w.open // only the caller changes its contents
	w.mu.RUnlock()
	switch share := w.maxBytes / layersPerWindow; {
	case open == nil || open.usedBytes() > 2*share: // one huge entry is no guide
		return newLayer(now, &layer{})
	case now-open.born >= w.keep/layersPerWindow || open.usedBytes() >= share:
		return newLayer(now, open)
	}
	return nil
}

// retire picks the oldest layer for writing, if it is old or in the way, or if
// everything must go. Indexes within it cannot be read from now on.
func (w *window) retire(now time.Duration, everything bool) *layer {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.layers) == 0 {
		return nil
	}
	l := w.layers[0]
	if !everything && (now-l.born < w.keep || w.still.Load()) && w.bytesLocked() < w.maxBytes*3/4 {
		return nil
	}
	if kept := voting.Index(w.kept.Load()); kept != 0 && kept >= w.floor.Index && kept < l.last().Index && (everything || w.bytesLocked() < w.maxBytes) {
		if kept == w.floor.Index {
			return nil
		}
		if l == w.open {
			w.open = nil
		}
		w.layers = append([]*layer{l.part(w.secret, l.first(), kept), l.part(w.secret, kept+1, l.last().Index)}, w.layers[1:]...)
		l = w.layers[0]
	}
	if l == w.open {
		w.open = nil
	}
	w.floor = l.last()
	return l
}

// drop forgets the retired layer, once Pebble has it.
func (w *window) drop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.layers = append([]*layer(nil), w.layers[1:]...)
}

func (w *window) bytes() int64 {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.bytesLocked()
}

func (w *window) bytesLocked() (sum int64) {
	for _, l := range w.layers {
		sum += l.bytes()
	}
	return sum
}

// reach gives the lowest and the highest mark that can be read.
func (w *window) reach() (floor, applied mark) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.floor, w.applied
}
