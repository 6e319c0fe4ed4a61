package expanded

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/logentry"
	"holdout/internal/format"
	"holdout/internal/lab/storetest"
	"holdout/internal/posting/stored"
	"holdout/internal/wire"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func sorted(effects []engine.Effect) []engine.Effect {
	return slices.SortedFunc(slices.Values(effects), func(a, b engine.Effect) int { return bytes.Compare(a.Key, b.Key) })
}

func within(wanted cluster.PartitionSet, effects []engine.Effect) []engine.Effect {
	return slices.DeleteFunc(effects, func(e engine.Effect) bool { return !wanted.KeysIn(cluster.KnownSecret)(e.Key) })
}

func frameFor(e *Entry, wanted cluster.PartitionSet, active format.Version) []byte {
	return wire.Encode(&wire.Apply{Entries: []wire.Applied{must(e.Cut(wanted, active))}})
}

func received(frame []byte) *wire.Applied { return &must(wire.Decode(frame)).(*wire.Apply).Entries[0] }

// dealt gives each of a site's stores its partitions.
func dealt(stores int) []cluster.PartitionSet {
	sets := make([]cluster.PartitionSet, stores)
	for p := range cluster.AllPartitions().All() {
		sets[p.StoreNumber(stores)].Add(p)
	}
	return sets
}

func expectRecords(t *testing.T, who string, got *Records, header engine.Entry, want []engine.Effect) {
	t.Helper()
	if got.Times != header.Times || got.Writes != header.Writes || !reflect.DeepEqual(sorted(got.AllEffects()), sorted(want)) {
		t.Fatalf("%s gets\n%x\nand not\n%x", who, sorted(got.AllEffects()), sorted(want))
	}
	for i, effect := range got.Effects {
		if got.Hashes[i] != cluster.KeyHash(cluster.KnownSecret, effect.Key) {
			t.Fatalf("%s has the wrong hash of %q", who, effect.Key)
		}
	}
}

func TestStoresAndMemoryGetWhatDecodeEntryGives(t *testing.T) {
	payments, random := storetest.NewPayments(1), rand.New(rand.NewPCG(1, 2))
	var records Records
	forms := map[string]int{}
	for round := range 400 {
		data := payments.Next(random.IntN(1 << random.IntN(9)))
		header, entry := must(logentry.DecodeEntryHeader(data)), must(Decode(data, cluster.KnownSecret))
		var wanted cluster.PartitionSet
		for range random.IntN(2 << random.IntN(11)) {
			wanted.Add(cluster.Partition(random.IntN(cluster.Partitions)))
		}
		if round%2 == 0 {
			wanted = wanted.Union(entry.stripes)
		}
		for _, active := range []format.Version{format.Fourth, format.Fifth} {
			fed := received(frameFor(entry, wanted, active))
			if err := records.Unfold(fed, wanted, cluster.KnownSecret); err != nil || active == format.Fourth && fed.Folded != nil {
				t.Fatalf("round %d, format %d: %x is folded: %v", round, active, fed.Folded, err)
			}
			expectRecords(t, fmt.Sprintf("in round %d and format %d, a store", round, active), &records, header, within(wanted, storetest.EffectsOf(data)))
			if fed.Folded != nil {
				forms[fmt.Sprint(fed.Folded[0], entry.stripes.Intersect(wanted).Len() > 0)]++
			}
		}

		if err := entry.ReadRecords(&records); err != nil {
			t.Fatal(err)
		}
		expectRecords(t, fmt.Sprintf("in round %d, the memory", round), &records, header, slices.DeleteFunc(storetest.EffectsOf(data), func(e engine.Effect) bool {
			_, ofPostings := stored.Hash(e.Key)
			return ofPostings
		}))
	}
	if len(forms) != 3 {
		t.Errorf("not all were tried of whole, packed with blocks and packed without: %v", forms)
	}
}

// No posting implies these today.
func TestPackingKeepsDeletionsAndDueTimes(t *testing.T) {
	var sent impliedEffects
	for i, e := range []engine.Effect{{Key: []byte("agone")}, {Key: []byte("adue"), Value: []byte{1}, Due: 7}, {Key: []byte("aempty"), Value: []byte{}}} {
		sent.data = append(sent.data, e.Key...)
		sent.add(cluster.KnownSecret.Hash(e.Key), len(sent.data)-len(e.Key), e.Value, e.Due, uint64(1+i))
	}
	var records, want Records
	if err := records.Unfold(&wire.Applied{Folded: sent.pack([]uint32{0, 1, 2}, 0)}, cluster.AllPartitions(), cluster.KnownSecret); err != nil {
		t.Fatal(err)
	}
	want.implied = sent
	want.addUnfolded(0)
	if !reflect.DeepEqual(records.AllEffects(), want.AllEffects()) || records.Effects[0].Value != nil || records.Effects[2].Value == nil {
		t.Errorf("it gives %v", records.Effects)
	}
}

func transfers(count int) []byte {
	p := storetest.NewPayments(1)
	for i := range 2 * count {
		p.Run("OPEN bench:%d 1000000", 5_000_000+i)
	}
	p.Executor.Seal()
	for i := range count {
		p.Run("TRANSFER %016x%016x bench:%d bench:%d 5", rand.Uint64(), rand.Uint64(), 5_000_000+i, 5_000_000+count+i)
	}
	data, _ := p.Executor.Seal()
	return data
}

func TestWhatASitesStoresGetIsBoundedHoweverManyTheyAre(t *testing.T) {
	data := transfers(1000)
	for stores, mostPercent := range map[int]int{1: 102, 2: 180, 4: 220, 8: 240, 64: 240} {
		entry, sum := must(Decode(data, cluster.KnownSecret)), 0
		for _, wanted := range dealt(stores) {
			sum += len(frameFor(entry, wanted, format.Fifth))
		}
		if t.Logf("%d stores get %d bytes of an entry of %d", stores, sum, len(data)); 100*sum > mostPercent*len(data) {
			t.Error("that is too much")
		}
	}
}

func TestPackedRecordsOfAnotherPartitionAreRefused(t *testing.T) {
	other, wanted := cluster.KnownSecret, dealt(8)[3]
	other[0]++
	fed := received(frameFor(must(Decode(transfers(100), other)), wanted, format.Fifth))
	if err := new(Records).Unfold(fed, wanted, cluster.KnownSecret); err == nil || !strings.Contains(err.Error(), "in a message for partitions") {
		t.Errorf("a log with another secret: %v", err)
	}
}

// A store keeps such a value without copying it.
func TestALargeValueOutlastsTheNextEntry(t *testing.T) {
	for form, fold := range map[string]func(value []byte) []byte{
		"packed": func(value []byte) []byte {
			l := impliedEffects{data: []byte("kk")}
			l.add(0, 0, value, 0, 0)
			return l.pack([]uint32{0}, 0)
		},
		"whole": func(value []byte) []byte {
			return foldWhole(logentry.EntryPostings{Blocks: [][]byte{append([]byte{1, 1, 0, 0, 0}, value...)}}, 0)
		},
	} {
		var records Records
		var values [][]byte
		for fill := range byte(2) {
			e := &wire.Applied{Folded: fold(bytes.Repeat([]byte{fill}, LastingBytes))}
			if err := records.Unfold(e, cluster.AllPartitions(), cluster.KnownSecret); err != nil {
				t.Fatal(err)
			}
			values = append(values, records.Effects[0].Value)
		}
		if bytes.Equal(values[0], values[1]) {
			t.Errorf("%s: the second has overwritten the first", form)
		}
	}
}

func FuzzUnfold(f *testing.F) {
	entry := must(Decode(storetest.NewPayments(1).Next(200), cluster.KnownSecret))
	for _, wanted := range dealt(2) {
		folded := must(entry.Cut(wanted, format.Fifth)).Folded
		for end := 0; end <= len(folded); end += 7 {
			f.Add(folded[:len(folded)-end])
		}
	}
	f.Fuzz(func(t *testing.T, folded []byte) {
		var r Records
		if r.Unfold(&wire.Applied{Folded: folded}, cluster.AllPartitions(), cluster.KnownSecret) != nil {
			return
		}
		for i, effect := range r.Effects {
			if len(effect.Key) == 0 || r.Hashes[i] != cluster.KeyHash(cluster.KnownSecret, effect.Key) {
				t.Fatalf("it gives the key %q", effect.Key)
			}
		}
	})
}

// BenchmarkFeed times the work for one transfer: of a log, from its entry to the messages and the records for its memory, and of all its stores.
func BenchmarkFeed(b *testing.B) {
	const count = 25 // as in an entry at the peak
	data := transfers(count)
	for _, stores := range []int{1, 2, 8} {
		for _, active := range []format.Version{format.Fourth, format.Fifth} {
			var records Records
			sets, frames := dealt(stores), make([][]byte, stores)
			b.Run(fmt.Sprintf("stores=%d/format=%d/log", stores, active), func(b *testing.B) {
				b.ReportAllocs()
				for done := 0; done < b.N; done += count {
					entry := must(Decode(data, cluster.KnownSecret))
					_ = entry.ReadRecords(&records)
					for i, wanted := range sets {
						frames[i] = frameFor(entry, wanted, active)
					}
				}
				b.ReportMetric(float64(len(slices.Concat(frames...)))/count, "sent-B/op")
			})
			b.Run(fmt.Sprintf("stores=%d/format=%d/stores", stores, active), func(b *testing.B) {
				b.ReportAllocs()
				for done := 0; done < b.N; done += count {
					for i, frame := range frames {
						m := must(wire.Decode(frame)).(*wire.Apply)
						_ = records.Unfold(&m.Entries[0], sets[i], cluster.KnownSecret)
						m.Release()
					}
				}
			})
		}
	}
}
