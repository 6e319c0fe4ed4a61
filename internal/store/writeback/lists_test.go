package writeback

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"weak"
)

const testShards = 3

// randomKey makes keys that share long beginnings. Many differ only by zeros at the end. The first byte is the shard.
func randomKey(random *rand.Rand) []byte {
	key := make([]byte, 2+random.IntN(30))
	key[0], key[1+random.IntN(len(key)-1)] = byte(random.IntN(testShards)), byte(random.IntN(3))
	return key
}

type reader struct {
	Snapshot
	want map[string][]byte
}

func (r *reader) check(t *testing.T, random *rand.Rand) {
	low, high := randomKey(random), randomKey(random)
	c := r.Range(uint32(low[0]), uint32(high[0]), low, high)
	for _, key := range slices.Sorted(maps.Keys(r.want)) {
		if got, found := r.Get(uint32(key[0]), []byte(key)); !found || !sameValue(got, r.want[key]) {
			t.Errorf("%q is %q, %t, want %q", key, got, found, r.want[key])
			return
		}
		if key < string(low) || key >= string(high) {
			continue
		}
		if string(c.Key()) != key || !sameValue(c.Value(), r.want[key]) {
			t.Errorf("the cursor is at %q, want %q = %q", c.Key(), key, r.want[key])
			return
		}
		c.Next()
	}
	if c.Key() != nil {
		t.Errorf("the cursor goes on to %q", c.Key())
	}
	for range 20 {
		key := randomKey(random)
		_, found := r.Get(uint32(key[0]), key)
		if _, wanted := r.want[string(key)]; found != wanted {
			t.Errorf("%q was found: %t", key, found)
		}
	}
}

func sameValue(a, b []byte) bool { return bytes.Equal(a, b) && (a == nil) == (b == nil) }

func randomWrite(random *rand.Rand) (key, value []byte) {
	switch key = randomKey(random); random.IntN(8) {
	case 0:
		return key, nil
	case 1, 2: // a busy key, or one that differs from it by a zero at the end
		key = []byte("\x01a merchant\x00")[:11+random.IntN(2)]
	case 4: // keys of one length, which differ only after many bytes
		key = fmt.Appendf(nil, "\x02an account:%03d", random.IntN(300))
	case 3: // its lengths take two bytes each
		return append(key[:1], bytes.Repeat(key[1:2], 200)...), bytes.Repeat([]byte{byte(random.Uint32())}, 120+random.IntN(20))
	}
	return key, fmt.Appendf(nil, "%08d", random.IntN(1e8))[:random.IntN(9)]
}

// The readers run beside the writer. One of them stays while a successor is filled.
func TestListsAndTheirSnapshotsAgreeWithMaps(t *testing.T) {
	for seed := range uint64(3) {
		random, lists := rand.New(rand.NewPCG(1, seed)), New(testShards)
		var late *reader
		for round := range 4 {
			want := fill(t, lists, random)
			var keys []string
			for key, value := range lists.Sorted(func(uint32) bool { return true }) {
				if keys = append(keys, string(key)); !sameValue(value, want[string(key)]) {
					t.Fatalf("seed %d: %q would be written back as %q, want %q", seed, key, value, want[string(key)])
				}
			}
			if !slices.Equal(keys, slices.Sorted(maps.Keys(want))) {
				t.Fatalf("seed %d: %d keys would be written back, want %d in order", seed, len(keys), len(want))
			}
			if late != nil {
				late.check(t, random)
			}
			if late = nil; round == 1 {
				late = &reader{lists.Snapshot(), want}
			}
			lists = lists.Successor()
		}
	}
}

func fill(t *testing.T, lists *Lists, random *rand.Rand) map[string][]byte {
	var readers sync.WaitGroup
	defer readers.Wait()
	want, keys := map[string][]byte{}, map[Ref][]byte{}
	var refs []Ref
	var oldest *reader
	for step := range 30 {
		r := &reader{want: maps.Clone(want)}
		for range random.IntN(200) {
			key, value := randomWrite(random)
			refs = append(refs, lists.Append(uint32(key[0]), key, value))
			want[string(key)], keys[refs[len(refs)-1]] = value, key
		}
		r.Snapshot = lists.Snapshot() // it must have none of those
		lists.Publish()
		if step == 3 {
			oldest = r
		} else if own := rand.New(rand.NewPCG(2, random.Uint64())); step%3 == 0 {
			readers.Go(func() { defer r.Close(); r.check(t, own) })
		} else {
			r.Close()
		}
	}
	for _, ref := range refs {
		if key, value := lists.Newest(ref); !bytes.Equal(key, keys[ref]) || !bytes.Equal(key, lists.Key(ref)) || !sameValue(value, want[string(key)]) {
			t.Fatalf("a write of %q leads to %q, with the value %q", keys[ref], key, value)
		}
	}
	oldest.check(t, random)
	oldest.Close()
	return want
}

// Only a search makes an index, and it counts towards the store's budget.
func TestOnlyAListThatIsSearchedGetsAnIndex(t *testing.T) {
	lists := New(2)
	for i := range 2000 {
		lists.Append(uint32(i%2), fmt.Append(nil, i), nil)
	}
	lists.Publish()
	s := lists.Snapshot()
	defer s.Close()
	before := lists.IndexBytes()
	if s.Get(0, []byte("0")); before != 0 || lists.IndexBytes() < 12*1000 || lists.IndexBytes() >= 12*2000 {
		t.Errorf("the indexes took %d bytes, and then %d", before, lists.IndexBytes())
	}
}

// A search keeps an index locked while it extends it, and on busy cores it may lose its core meanwhile.
func TestASearchOfOneShardHoldsUpNoWriteAndNoOtherShard(t *testing.T) {
	lists := New(2)
	lists.indexes[0].mu.Lock()
	lists.Append(0, []byte("a"), []byte("1"))
	lists.Append(1, []byte("b"), []byte("2"))
	lists.Publish()
	s := lists.Snapshot()
	defer s.Close()
	if value, _ := s.Get(1, []byte("b")); string(value) != "2" {
		t.Errorf("the other shard has %q", value)
	}
}

func TestDeadlinesComeOutEarliestFirst(t *testing.T) {
	var heap Deadlines
	for _, due := range rand.New(rand.NewPCG(3, 4)).Perm(500) {
		heap.Push(Deadline{Due: int64(due / 2)})
	}
	for i := range 500 {
		if got := heap.Pop().Due; got != int64(i/2) {
			t.Fatalf("number %d is due at %d", i, got)
		}
	}
}

// An idle store still flushes every few seconds, since the log's time advances.
func TestListsThatStayEmptyDoNotKeepAllTheirPredecessors(t *testing.T) {
	l := New(1)
	first := weak.Make(l)
	l = l.Successor().Successor()
	runtime.GC()
	if first.Value() != nil {
		t.Error("the first lists are still in memory")
	}
	runtime.KeepAlive(l)
}
