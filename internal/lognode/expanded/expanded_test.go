package expanded

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
	"holdout/internal/wire"
)

// emptyStores have no record of any key. The executor's overlay keeps all that it writes.
type emptyStores struct{}

func (emptyStores) Lookup([]byte) ([]byte, bool) { return nil, true }

func newExecutor(postings uint64) *engine.Executor {
	last := engine.Entry{Format: format.Newest, Times: engine.Times{Time: engine.Time(1_800_000_000 * time.Second), Postings: postings}}
	return engine.NewExecutor(emptyStores{}, last, time.Hour, cluster.KnownSecret)
}

func run(t testing.TB, x *engine.Executor, pattern string, args ...any) {
	c, err := engine.Parse(bytes.Fields(fmt.Appendf(nil, pattern, args...)))
	if err != nil {
		t.Fatal(err)
	}
	x.Run(c)
}

// plainly gives the effects of an entry in some partitions, by the way that the package's invariant names.
func plainly(t *testing.T, data []byte, wanted cluster.PartitionSet, withPostings bool) (effects []engine.Effect) {
	entry, err := engine.DecodeEntry(data)
	add := func(e engine.Effect) {
		if wanted.Has(cluster.PartitionOf(cluster.KnownSecret, e.Key)) {
			effects = append(effects, e)
		}
	}
	hashAccount := func(name []byte) uint64 {
		return cluster.KnownSecret.Hash(append([]byte{engine.NamespaceAccount}, name...))
	}
	for _, e := range entry.Effects {
		if _, isBlock := posting.ParseKey(e.Key); !isBlock {
			add(e)
		} else if withPostings && err == nil {
			err = stored.Records(e.Value, time.Duration(entry.Uptime), hashAccount, func(key, value []byte) { add(engine.Effect{Key: key, Value: value}) })
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return sorted(effects)
}

func sorted(effects []engine.Effect) []engine.Effect {
	return slices.SortedFunc(slices.Values(effects), func(a, b engine.Effect) int { return bytes.Compare(a.Key, b.Key) })
}

func TestStoresAndMemoryGetWhatDecodeEntryGives(t *testing.T) {
	x, random := newExecutor(stored.StripePostings-500), rand.New(rand.NewPCG(1, 2)) // so that a block lies in two stripes
	patterns := []string{
		"OPEN a%[3]d 1000", "OPEN b%[4]d 0", "TRANSFER t%[1]d a%[3]d b%[4]d 1", "POST t%[1]d LEGS a%[3]d b%[4]d 2 b%[4]d a%[3]d 1",
		"HOLD h%[2]d a%[3]d b%[4]d 5 EX 60", "ADJUST t%[1]d h%[2]d 3", "CAPTURE h%[2]d 1", "RELEASE h%[2]d", "SET k%[3]d v EX 5", "DEL k%[3]d",
	}
	var records Records
	for round := range 300 {
		for i := range random.IntN(1 << random.IntN(9)) {
			run(t, x, patterns[random.IntN(len(patterns))], 1000*round+i, 3*round+random.IntN(9), random.IntN(20), random.IntN(20))
		}
		x.AddUptime(time.Minute)
		data, header := x.Seal()
		entry, err := Expand(data, cluster.KnownSecret)
		if err != nil {
			t.Fatal(err)
		}

		var wanted cluster.PartitionSet
		for range random.IntN(1000) {
			wanted.Add(cluster.Partition(random.IntN(cluster.Partitions)))
		}
		sent, err := wire.Decode(wire.Encode(&wire.Apply{Entries: []wire.Applied{entry.Cut(wanted)}}))
		if err != nil {
			t.Fatal(err)
		}
		fed := sent.(*wire.Apply).Entries[0]
		if got, want := sorted(fed.Effects), plainly(t, data, wanted, true); !reflect.DeepEqual(got, want) || fed.Times != header.Times || fed.Writes != header.Writes {
			t.Fatalf("round %d: a store gets\n%x\nand not\n%x", round, got, want)
		}

		entry.ReadRecords(&records)
		if got, want := sorted(records.Effects), plainly(t, data, cluster.AllPartitions(), false); !reflect.DeepEqual(got, want) || records.Times != header.Times {
			t.Fatalf("round %d: the memory gets\n%x\nand not\n%x", round, got, want)
		}
		for i, effect := range records.Effects {
			if records.Hashes[i] != cluster.KeyHash(cluster.KnownSecret, effect.Key) {
				t.Fatalf("round %d: %q has the wrong hash", round, effect.Key)
			}
		}
	}
}

// BenchmarkFeed times a log's work for one transfer, from its entry to the messages for two stores and the records for its memory.
func BenchmarkFeed(b *testing.B) {
	const transfers = 1000
	x := newExecutor(0)
	for i := range 2 * transfers {
		run(b, x, "OPEN bench:%d 1000000", 5_000_000+i)
	}
	x.Seal()
	for i := range transfers {
		run(b, x, "TRANSFER %016x%016x bench:%d bench:%d 5", rand.Uint64(), rand.Uint64(), 5_000_000+i, 5_000_000+transfers+i)
	}
	data, _ := x.Seal()
	var halves [2]cluster.PartitionSet
	for p := range cluster.AllPartitions().All() {
		halves[p/128].Add(p)
	}
	var records Records
	b.ReportAllocs()
	b.ResetTimer()
	for done := 0; done < b.N; done += transfers {
		entry, _ := Expand(data, cluster.KnownSecret)
		entry.ReadRecords(&records)
		for _, half := range halves {
			wire.Encode(&wire.Apply{Entries: []wire.Applied{entry.Cut(half)}})
		}
	}
}
