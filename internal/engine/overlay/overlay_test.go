package overlay

import (
	"bytes"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"testing"
)

// twin is a naive overlay, which keeps every version that was not taken back.
type twin struct {
	t       *testing.T
	overlay Overlay
	hash    func(key []byte) uint64
	byKey   map[string][]twinVersion
	marks   []Mark // after each write
	dropped int    // writes
}

type twinVersion struct {
	write int
	value []byte
}

func (w *twin) put(key, value []byte) (revert func()) {
	earlier, write := w.overlay.Find(key, w.hash(key)), len(w.marks)
	at := w.overlay.Put(key, w.hash(key), earlier, value, uint32(write))
	w.byKey[string(key)], w.marks = append(w.byKey[string(key)], twinVersion{write, bytes.Clone(value)}), append(w.marks, w.overlay.End())
	if Copies(key, value) {
		clear(value)
	}
	return func() {
		w.overlay.Revert(w.hash(key), at, earlier)
		versions := w.byKey[string(key)]
		w.byKey[string(key)] = versions[:len(versions)-1]
	}
}

func (w *twin) check(key []byte) {
	var want twinVersion
	versions := w.byKey[string(key)]
	kept := len(versions) > 0 && versions[len(versions)-1].write >= w.dropped
	if kept {
		want = versions[len(versions)-1]
	}
	got, found := w.overlay.Get(key, w.hash(key))
	if found != kept || !bytes.Equal(got, want.value) || (got == nil) != (want.value == nil) ||
		found && w.overlay.Tag(w.overlay.Find(key, w.hash(key))) != uint32(want.write) {
		w.t.Fatalf("with the writes %d to %d left, %s is %.20q, %v; want %.20q, %v", w.dropped, len(w.marks)-1, key, got, found, want.value, kept)
	}
}

func (w *twin) run(keeps []int, steps int) {
	random := rand.New(rand.NewPCG(1, 2))
	someKey := func() []byte { return fmt.Append(nil, random.IntN(1<<random.IntN(16))) }
	for _, keep := range keeps {
		for range steps {
			key, value := someKey(), fmt.Append(nil, len(w.marks))
			switch random.IntN(50) {
			case 0:
				value = nil
			case 1:
				value = value[:0]
			case 2:
				value = append(value, make([]byte, random.IntN(2*longestInline))...)
			}
			revert := w.put(key, value)
			if excess := min(w.overlay.Len()-keep, 3); excess > 0 {
				w.dropped += excess
				w.overlay.DropBefore(w.marks[w.dropped-1])
			}
			if w.overlay.Len() > 0 && random.IntN(10) == 0 {
				revert()
			}
			w.check(key)
			w.check(someKey())
		}
	}
}

func goodHash(key []byte) uint64 {
	h := fnv.New64a()
	h.Write(key)
	return h.Sum64() * 0x9e3779b97f4a7c15 >> 32
}

func TestTheOverlayAgreesWithANaiveTwinAsItGrowsAndShrinks(t *testing.T) {
	w := &twin{t: t, hash: goodHash, byKey: map[string][]twinVersion{}}
	w.run([]int{0, 10, 30_000, 100, 3000, 0}, 40_000)
	if len(w.overlay.lines) != leastLines || len(w.overlay.chunks) > 1 {
		t.Errorf("empty again, it keeps %d lines and %d chunks", len(w.overlay.lines), len(w.overlay.chunks))
	}
}

func TestKeysWithTheSameHashOverflowIntoLaterLines(t *testing.T) {
	w := &twin{t: t, hash: func(key []byte) uint64 { return goodHash(key) % 5 * 7 }, byKey: map[string][]twinVersion{}}
	w.run([]int{60, 500, 10, 63}, 5000)
}

func TestPositionsMayOutgrowTheirSlots(t *testing.T) {
	w := &twin{t: t, hash: goodHash, byKey: map[string][]twinVersion{}}
	w.overlay.firstChunk = rebaseAfter>>offsetBits - 20 // as if nearly 8 GiB had been written and dropped
	w.run([]int{1000}, 40_000)
	if w.overlay.base < rebaseAfter-1<<20 {
		t.Errorf("the base is still %d", w.overlay.base)
	}
}
