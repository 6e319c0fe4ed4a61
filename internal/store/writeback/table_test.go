package writeback

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"holdout/internal/logpos"
)

const testShards = 3

// randomKey makes keys that share long beginnings. Many differ only by zeros at the end. The first byte is the shard.
func randomKey(random *rand.Rand) []byte {
	key := make([]byte, 2+random.IntN(30))
	key[0], key[1+random.IntN(len(key)-1)] = byte(random.IntN(testShards)), byte(random.IntN(3))
	return key
}

// weakHash gives many keys the same hash.
func weakHash(key []byte) uint32 { return uint32(len(key)) * 0x9e3779b9 }

type reader struct {
	Snapshot
	at      logpos.Index
	want    map[string][]byte
	skipped map[string]bool // written up to at, so the reader has them from elsewhere
}

func (r *reader) check(t *testing.T, random *rand.Rand) {
	t.Helper()
	low, high := randomKey(random), randomKey(random)
	c := r.Range(uint32(low[0]), uint32(high[0]), low, high)
	for _, key := range slices.Sorted(maps.Keys(r.want)) {
		if r.skipped[key] {
			continue
		}
		if got, found := r.Get(uint32(key[0]), []byte(key), weakHash([]byte(key))); !found || !sameValue(got, r.want[key]) || !r.MayHave(uint32(key[0]), weakHash([]byte(key))) {
			t.Fatalf("%q is %q, %t, want %q", key, got, found, r.want[key])
		}
		if key < string(low) || key >= string(high) {
			continue
		}
		for r.skipped[string(c.Key())] {
			c.Next()
		}
		if string(c.Key()) != key || !sameValue(c.Value(), r.want[key]) {
			t.Fatalf("the cursor is at %q, want %q = %q", c.Key(), key, r.want[key])
		}
		c.Next()
	}
	for ; c.Key() != nil; c.Next() {
		if !r.skipped[string(c.Key())] {
			t.Fatalf("the cursor goes on to %q", c.Key())
		}
	}
}

func sameValue(a, b []byte) bool { return bytes.Equal(a, b) && (a == nil) == (b == nil) }

func TestATableAndItsSnapshotsAgreeWithMaps(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 2)), New(testShards)
	var late *reader // of the table before
	for round := range 4 {
		want := map[string][]byte{}
		var readers []*reader
		for index := logpos.Index(1); index <= 60; index++ {
			writes := make([]Write, random.IntN(200))
			for i := range writes {
				key := randomKey(random)
				writes[i] = Write{Key: key, Hash: weakHash(key), Ref: Ref{Shard: uint32(key[0])}}
				if random.IntN(8) > 0 {
					writes[i].Value = fmt.Appendf(nil, "%08d", random.IntN(1e8))[:random.IntN(9)]
				}
				want[string(key)] = writes[i].Value
				for _, r := range readers {
					if index <= r.at {
						r.skipped[string(key)] = true
					}
				}
			}
			table.Begin(index)
			table.Put(writes)
			table.End()

			readers = slices.DeleteFunc(readers, func(r *reader) bool {
				if r.check(t, random); random.IntN(4) > 0 {
					return false
				}
				r.Close()
				return true
			})
			if random.IntN(3) == 0 {
				r := &reader{at: index + logpos.Index(random.IntN(3)), want: maps.Clone(want), skipped: map[string]bool{}}
				table.Snapshot(&r.Snapshot, r.at)
				readers = append(readers, r)
			}
		}
		var keys []string
		for key, value := range table.Sorted(func(uint32) bool { return true }) {
			if keys = append(keys, string(key)); !sameValue(value, want[string(key)]) {
				t.Fatalf("%q would be written back as %q, want %q", key, value, want[string(key)])
			}
		}
		if !slices.Equal(keys, slices.Sorted(maps.Keys(want))) || table.Count() != len(want) {
			t.Fatalf("%d keys would be written back, want %d in order", len(keys), len(want))
		}
		for _, r := range readers {
			r.Close()
		}
		if late != nil {
			late.check(t, random)
		}
		if late = nil; round == 1 {
			late = &reader{want: want}
			table.Snapshot(&late.Snapshot, 60)
		}
		table = table.Successor()
	}
}

func TestAKeyThatIsOverwrittenTakesRoomOnlyOnceForAnOldReader(t *testing.T) {
	table := New(1)
	write := func(index logpos.Index) {
		table.Begin(index)
		table.Put([]Write{{Key: []byte("account"), Value: []byte{byte(index)}}})
		table.End()
	}
	write(1)
	once := table.Bytes()
	var old Snapshot
	table.Snapshot(&old, 1)
	defer old.Close()
	for index := range logpos.Index(1000) {
		write(2 + index)
	}
	if grown := table.Bytes() - once; grown != int64(recordBytes(len("account"), 1)) {
		t.Errorf("the table has grown by %d bytes", grown)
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
