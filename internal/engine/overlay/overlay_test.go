package overlay

import (
	"math/rand/v2"
	"testing"
)

// twin is a naive overlay, which keeps the position of every version that was not taken back. Each version holds its own position.
type twin struct {
	t       *testing.T
	overlay Overlay
	hashes  uint32 // how many there are
	byKey   map[Key][]Position
	keys    []Key // in the order of their writes
}

func (w *twin) write(key Key, kind Kind) {
	o := &w.overlay
	switch latest, at := o.Find(key), o.Last()+1; kind {
	case KindAccount:
		o.Append(key, latest, kind).Account().Posting = uint64(at)
	case KindPayment:
		o.Append(key, latest, kind).Payment().Number = uint64(at)
	default:
		o.AppendRecord(key, latest, nil, nil).Due = int64(at)
	}
	w.byKey[key], w.keys = append(w.byKey[key], o.Last()), append(w.keys, key)
}

func (w *twin) takeBack(count int) {
	w.overlay.TakeBack(w.overlay.Last() - Position(count))
	undone := w.keys[len(w.keys)-count:]
	w.keys = w.keys[:len(w.keys)-count]
	for _, key := range undone {
		w.byKey[key] = w.byKey[key][:len(w.byKey[key])-1]
	}
	for _, key := range undone {
		w.check(key)
	}
}

func (w *twin) check(key Key) {
	o, versions := &w.overlay, w.byKey[key]
	var got, want Position
	if n := len(versions); n > 0 && versions[n-1] > o.dropped {
		want = versions[n-1]
	}
	o.Prefetch([]uint32{0, key.Hash})
	if at := o.Find(key); at != 0 && !o.At(at).Replaced() {
		switch v := o.At(at); v.Kind {
		case KindAccount:
			got = Position(v.Account().Posting)
		case KindPayment:
			got = Position(v.Payment().Number)
		default:
			got = Position(o.RecordAt(at).Due)
		}
	}
	if got != want || o.Find(key) != want {
		w.t.Fatalf("with %d to %d left, key %d is at %d and holds %d; want %d", o.dropped+1, o.Last(), key.Keyed, o.Find(key), got, want)
	}
}

func (w *twin) run(keeps []int, steps int) {
	random, o := rand.New(rand.NewPCG(1, 2)), &w.overlay
	someKey := func() Key {
		n := random.Uint64N(1 << random.IntN(16))
		return Key{Keyed: n, Hash: uint32(n*0x9e3779b97f4a7c15>>32) % w.hashes * 7}
	}
	w.byKey = map[Key][]Position{}
	for _, keep := range keeps {
		for range steps {
			key := someKey()
			w.write(key, Kind(random.IntN(3)))
			o.Drop(o.dropped + Position(min(max(o.Len()-keep, 0), 3)))
			if random.IntN(10) == 0 {
				w.takeBack(min(random.IntN(6), o.Len()))
			}
			w.check(key)
			w.check(someKey())
		}
	}
}

func TestTheOverlayAgreesWithANaiveTwinAsItGrowsAndShrinks(t *testing.T) {
	w := &twin{t: t, hashes: 1 << 31}
	w.run([]int{0, 10, 30_000, 100, 3000, 0}, 40_000)
	if len(w.overlay.lines) != leastLines || len(w.overlay.segments) > 2 {
		t.Errorf("empty again, it keeps %d lines and %d segments", len(w.overlay.lines), len(w.overlay.segments))
	}
}

func TestKeysWithTheSameHashOverflowIntoLaterLines(t *testing.T) {
	(&twin{t: t, hashes: 5}).run([]int{45, 500, 10, 47}, 5000)
}

func TestPositionsMayOutgrowTheirSlots(t *testing.T) {
	const first = 1<<40 + rebaseAfter - 5000 // as if so many had been written and dropped, and the base were about to move
	w := &twin{t: t, hashes: 1 << 31}
	w.overlay = Overlay{firstSegment: first / segmentVersions, dropped: first, last: first}
	w.overlay.index = index{lines: make([]line, leastLines), base: 1 << 40, floor: (first + 1 - 1<<40) << 32}
	if w.run([]int{40}, 20_000); w.overlay.base < first {
		t.Errorf("the base is still %d", w.overlay.base)
	}
}
