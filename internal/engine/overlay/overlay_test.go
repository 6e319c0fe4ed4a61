package overlay

import (
	"math/rand/v2"
	"slices"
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
	switch v, _ := o.Append(o.LinkOf(key), kind); kind {
	case KindAccount:
		v.Account().Posting = uint64(o.Last())
	case KindPayment:
		v.Payment().Number = uint64(o.Last())
	default:
		o.SetRecord(nil, nil).Due = int64(o.Last())
	}
	key.Link = 0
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
	o.Prefetch(&Hints{known: []Link{0, o.Directory().find(key)}})
	if at := o.Find(key); at != 0 {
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
			w.write(key, Kind(random.IntN(4)))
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
	w.run([]int{0, 10, 30_000, 100, 3000, 0, 0, 0}, 40_000)
	entries := 0
	for i := range w.overlay.directory.shards {
		entries += len(w.overlay.directory.shards[i].entries)
	}
	if entries > 16*leastFree*shards || len(w.overlay.segments) > 2 {
		t.Errorf("empty again, it keeps %d entries and %d segments", entries, len(w.overlay.segments))
	}
}

func TestKeysWithTheSameHashAreToldApart(t *testing.T) {
	(&twin{t: t, hashes: 5}).run([]int{45, 500, 10, 47}, 5000)
}

func TestPositionsMayOutgrow32Bits(t *testing.T) {
	const first = 1<<40 - 5000 // as if so many had been written and dropped
	w := &twin{t: t, hashes: 1 << 31}
	w.overlay = Overlay{firstSegment: first / segmentVersions, dropped: first, last: first}
	w.run([]int{40}, 20_000)
}

// Other goroutines link keys long before their turn, while links expire and pass to other keys.
func TestALinkLeadsToItsOwnKeyForAsLongAsItsLeaseIsValid(t *testing.T) {
	type linked struct {
		keys  []Key
		lease Lease
	}
	w := &twin{t: t, byKey: map[Key][]Position{}}
	o, random := &w.overlay, rand.New(rand.NewPCG(3, 4))
	directory := o.Directory()
	var waiting []chan linked
	var used, expired int
	for range 3000 {
		batch, done := linked{keys: make([]Key, 1+random.IntN(100)), lease: directory.Lease()}, make(chan linked, 1)
		for i := range batch.keys {
			n := random.Uint64N(1 << random.IntN(20))
			batch.keys[i] = Key{Keyed: n * 0xff51afd7ed558ccd, Hash: uint32(n * 0x9e3779b97f4a7c15 >> 32)}
		}
		go func(own linked) { directory.LinkAll(own.keys, own.lease, new(Hints)); done <- own }(batch)
		if waiting = append(waiting, done); len(waiting) < 8 {
			continue
		}
		next := random.IntN(len(waiting))
		if batch, waiting = <-waiting[next], slices.Delete(waiting, next, next+1); !o.Valid(batch.lease) {
			expired++
			continue
		}
		used++
		o.Hold(batch.lease, len(batch.keys))
		for _, key := range batch.keys {
			unlinked := Key{Keyed: key.Keyed, Hash: key.Hash}
			if w.check(unlinked); o.Find(key) != o.Find(unlinked) {
				t.Fatalf("the link of key %d leads to %d, and not to %d", key.Keyed, o.Find(key), o.Find(unlinked))
			}
			w.write([]Key{key, unlinked}[random.IntN(8)/7], KindAccount)
			o.Drop(o.Last() - Position(min(o.Len(), 200+random.IntN(20_000))))
		}
	}
	if used < 100 || expired < 100 {
		t.Errorf("%d leases were used, and %d had expired", used, expired)
	}
}
