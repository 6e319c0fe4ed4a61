package db

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/logpos"
	"holdout/internal/storage/backupfile"
	"holdout/internal/store/keyspace"
	"holdout/internal/wire"
)

// holdHistory is a log that a real executor has made.
type holdHistory struct {
	t       testing.TB
	x       *engine.Executor
	records engine.Records
	entries []wire.Applied // by index; the first is empty
	dice    *rand.Rand
}

var holdPayers = []string{"ann", "bob", "cy"}

func newHoldHistory(t testing.TB, seed uint64) *holdHistory {
	h := &holdHistory{t: t, records: engine.Records{}, entries: make([]wire.Applied, 1), dice: rand.New(rand.NewPCG(seed, 1))}
	h.x = engine.NewExecutor(h, engine.Entry{Format: format.Newest}, 2*time.Second, cluster.KnownSecret)
	h.add("OPEN shop 0", "OPEN ann 0 UNLIMITED", "OPEN bob 0 UNLIMITED", "OPEN cy 0 UNLIMITED")
	return h
}

func (h *holdHistory) Lookup(key []byte) ([]byte, bool) { return h.records[string(key)], true }

// add makes an entry, which has only the records of ids. It takes a second, so an id that has ended is soon used again.
func (h *holdHistory) add(lines ...string) {
	for _, line := range lines {
		c, err := engine.Parse(bytes.Fields([]byte(line)))
		must(h.t, err)
		h.x.Run(c)
	}
	h.x.AddUptime(time.Second)
	entry := h.x.Finish()
	applied := wire.Applied{Position: logpos.Position{Term: 1, Index: logpos.Index(len(h.entries))}, Times: entry.Times}
	for _, e := range entry.Effects {
		if h.records[string(e.Key)] = e.Value; keyspace.IsID(e.Key) {
			applied.Effects = append(applied.Effects, e)
		}
	}
	h.entries = append(h.entries, applied)
}

func (h *holdHistory) churn(entries int) *holdHistory {
	for range entries {
		var lines []string
		for range h.dice.IntN(30) {
			id, payer := fmt.Sprint("h", h.dice.IntN(400)), holdPayers[h.dice.IntN(1+h.dice.IntN(3))]
			hold := fmt.Sprint("HOLD ", id, " ", payer, " shop 9")
			lines = append(lines, []string{hold, hold, hold, "CAPTURE " + id, fmt.Sprint("ADJUST j", h.dice.Uint64(), " ", id, " BY 1")}[h.dice.IntN(5)])
		}
		h.add(lines...)
	}
	return h
}

// openAt gives the records of the holds that are open at an index.
func (h *holdHistory) openAt(index logpos.Index) map[string][]byte {
	open := map[string][]byte{}
	for _, entry := range h.entries[:index+1] {
		for _, e := range entry.Effects {
			if open[string(e.Key)] = e.Value; !schema.IsOpenHold(e.Key, e.Value) {
				delete(open, string(e.Key))
			}
		}
	}
	return open
}

func (h *holdHistory) feed(d *DB, through int) {
	for i := int(d.Applied().Index) + 1; i <= through; i++ {
		must(h.t, d.Apply(h.t.Context(), &h.entries[i]))
	}
}

func askHolds(d *DB, at logpos.Index, partitions cluster.PartitionSet, payer string, after []byte, limit int) (*wire.Fetched, error) {
	step := &wire.PostingStep{Kind: wire.StepHolds, Partitions: partitions, Account: []byte("a" + payer), After: after, Limit: limit}
	return d.Read(&wire.Fetch{At: at, Exact: true, Postings: step}, func() error { return nil })
}

// expectHolds reads all holds of each payer in some partitions, a page at a time.
func (h *holdHistory) expectHolds(d *DB, at logpos.Index, partitions cluster.PartitionSet) {
	h.t.Helper()
	open := h.openAt(at)
	for _, payer := range holdPayers {
		var got, want []string
		for _, key := range slices.Sorted(maps.Keys(open)) {
			if from := schema.PayerOfHold([]byte(key), open[key]); string(from[1:]) == payer && partitions.Has(cluster.PartitionOf(d.Secret, []byte(key))) {
				want = append(want, key+string(open[key]))
			}
		}
		for after, limit := []byte(nil), 1+h.dice.IntN(150); ; {
			page, err := askHolds(d, at, partitions, payer, after, limit)
			must(h.t, err)
			for i, key := range page.Keys {
				got, after = append(got, string(key)+string(page.Values[i])), key
			}
			if len(page.Keys) != limit {
				break
			}
		}
		if !slices.Equal(got, want) {
			h.t.Fatalf("at index %d, %s has %d holds, which are not the log's %d", at, payer, len(got), len(want))
		}
	}
}

// expectNoStaleEntry is for a database that has written all back.
func expectNoStaleEntry(t *testing.T, d *DB, holds int) {
	t.Helper()
	it, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: []byte{keyspace.HoldTag}, UpperBound: []byte{keyspace.HoldTag + 1}})
	must(t, err)
	entries := 0
	for ok := it.First(); ok; ok = it.Next() {
		entries++
	}
	if must(t, it.Close()); entries != holds || d.unwritten.records.Count() > 0 {
		t.Errorf("the index has %d entries in Pebble and the lists have %d writes, for %d holds", entries, d.unwritten.records.Count(), holds)
	}
}

func TestTheHoldsOfAPayerAreExactInEveryLayerAndAfterEveryCrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, disk := newHoldHistory(t, 1).churn(120), vfs.NewCrashableMem()
		d := openInUse(t, disk)
		d.Whitebox().StopWriter()
		for next := 1; next < len(h.entries); next++ {
			h.feed(d, next)
			time.Sleep(time.Duration(h.dice.IntN(2)) * time.Second) // which ends a segment
			if h.dice.IntN(2) == 0 {
				must(t, d.Whitebox().WriteOldest())
			}
			if h.dice.IntN(6) == 0 {
				must(t, d.writeBack(), d.pebble.Flush())
			}
			if next%20 == 0 { // what it has lost may never come again, as after a forced recovery
				disk = disk.CrashClone(vfs.CrashCloneCfg{})
				must(t, d.Close(false))
				d = openInUse(t, disk)
				d.Whitebox().StopWriter()
			}
			floor, applied := d.ReadableRange()
			h.expectHolds(d, floor.Index+logpos.Index(h.dice.IntN(int(applied.Index-floor.Index)+1)), cluster.AllPartitions())
		}
		h.feed(d, len(h.entries)-1)
		must(t, d.save())
		h.expectHolds(d, d.Applied().Index, Filter(cluster.AllPartitions(), func(p cluster.Partition) bool { return p%3 == 0 }))
		expectNoStaleEntry(t, d, len(h.openAt(d.Applied().Index)))
		must(t, d.Close(false))
	})
}

func TestPebbleGetsTheEntryOfAHoldWithItsFirstRecordAndNoSooner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, d := newHoldHistory(t, 1), openInUse(t, vfs.NewMem())
		d.Whitebox().StopWriter()
		h.add("HOLD early ann shop 9")
		h.feed(d, len(h.entries)-1)
		must(t, d.Whitebox().WriteOldest())
		h.add("ADJUST more early BY 1", "HOLD later ann shop 9", "HOLD alone bob shop 9")
		h.add("ADJUST again early BY 1")
		h.feed(d, len(h.entries)-1)
		must(t, d.writeBack())
		expectNoStaleEntry(t, d, 1) // after a crash, a forced recovery may give the last entries up
		it, err := d.pebble.NewIter(nil)
		must(t, err)
		if !it.SeekGE([]byte{keyspace.HoldTag}) || !bytes.HasSuffix(it.Key(), []byte("early")) {
			t.Error("Pebble has the entry of the wrong hold")
		}
		must(t, it.Close(), d.Close(false))
	})
}

func TestTheHoldsOfAnOlderReleaseAreIndexedWhileTheLogGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, disk := newHoldHistory(t, 2).churn(60), vfs.NewMem()
		const upgradedAt = 30
		d := openInUse(t, disk)
		d.Whitebox().StopWriter()
		b := d.newBatch(0)
		for key, record := range h.openAt(upgradedAt) {
			b.set(pathOf([]byte(key)), Record{Value: record}.Append(nil))
		}
		b.set(keyspace.AppliedKey, AppliedState{Position: h.entries[upgradedAt].Position, Times: h.entries[upgradedAt].Times}.Append(nil))
		must(t, d.writeBatch(b), d.pebble.Flush(), d.Close(false))

		d = openInUse(t, disk)
		for next := upgradedAt; next < len(h.entries); next++ {
			h.feed(d, next)
			if _, err := askHolds(d, d.Applied().Index, cluster.AllPartitions(), "ann", nil, 1); err != errHoldsNotIndexed {
				h.expectHolds(d, d.Applied().Index, cluster.AllPartitions())
			}
			time.Sleep(time.Second)
		}
		must(t, d.Close(true))
		d = openInUse(t, disk)
		h.expectHolds(d, d.Applied().Index, cluster.AllPartitions())
		expectNoStaleEntry(t, d, len(h.openAt(d.Applied().Index)))
		must(t, d.Close(false))
	})
}

func TestARestoreIndexesOnlyTheHoldsThatItLeavesOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, d := newHoldHistory(t, 3).churn(60), openInUse(t, vfs.NewMem())
		for entries := range slices.Chunk(h.entries, 10) { // so a hold may end in its own batch, or in a later one
			must(t, d.Restore(t.Context(), func(visit backupfile.Visitor) error {
				for _, entry := range entries {
					for _, e := range entry.Effects {
						if !schema.IsOpenHold(e.Key, e.Value) {
							e.Value = nil
						}
						must(t, visit(e.Key, e.Value))
					}
				}
				return nil
			}))
		}
		last := len(h.entries) - 1
		h.entries[0].Effects = nil
		for key, record := range h.openAt(logpos.Index(last)) {
			h.entries[0].Effects = append(h.entries[0].Effects, engine.Effect{Key: []byte(key), Value: record})
		}
		h.expectHolds(d, 0, cluster.AllPartitions())
		expectNoStaleEntry(t, d, len(h.entries[0].Effects))
		must(t, d.Close(false))
	})
}

func TestADroppedPartitionTakesItsHoldsOutOfTheIndexAndACopyBringsThemBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, d := newHoldHistory(t, 4).churn(40), openInUse(t, vfs.NewMem())
		h.feed(d, len(h.entries)-1)
		at, moved := d.Applied().Index, Filter(cluster.AllPartitions(), func(p cluster.Partition) bool { return p < 16 })
		d.Amend(func(parts *PartitionState) { parts.Drop(moved, at) })
		for d.Partitions().Stale.Len() > 0 {
			time.Sleep(time.Second)
		}
		open, chunks := h.openAt(at), [cluster.Partitions]Chunk{}
		kept := len(open)
		for _, key := range slices.Sorted(maps.Keys(open)) {
			if hash := cluster.KeyHash(d.Secret, []byte(key)); moved.Has(cluster.PartitionOfHash(hash)) {
				chunks[cluster.PartitionOfHash(hash)].Add([]byte(key), hash, Record{Value: open[key]})
				kept--
			}
		}
		expectNoStaleEntry(t, d, kept)
		if _, err := askHolds(d, at, cluster.AllPartitions(), "ann", nil, 1); err == nil || kept == len(open) {
			t.Fatalf("it answers for partitions that it lacks, or those had no hold: %v", err)
		}
		d.Amend(func(parts *PartitionState) { parts.BeginArrival(moved, at) })
		for p := range moved.All() {
			must(t, d.Ingest(p, 1, chunks[p], ArrivalProgress{Final: []byte{0}}, false))
		}
		h.expectHolds(d, at, cluster.AllPartitions())
		must(t, d.Close(false))
	})
}

func TestAPageOfHoldsEndsOnceItIsLarge(t *testing.T) {
	h, d := newHoldHistory(t, 5), openInUse(t, vfs.NewMem())
	defer d.Close(false)
	payee := strings.Repeat("p", engine.MaxNameBytes)
	lines := []string{"OPEN " + payee + " 0"}
	for i := range 2100 {
		lines = append(lines, fmt.Sprintf("HOLD %01024d ann %s 1", i, payee))
	}
	h.add(lines...)
	h.feed(d, len(h.entries)-1)
	page, err := askHolds(d, d.Applied().Index, cluster.AllPartitions(), "ann", nil, wire.MaxPagePostings)
	must(t, err)
	if size := len(page.Keys) * (len(page.Keys[0]) + len(page.Values[0])); !page.Postings.More || size < wire.MaxPageBytes*99/100 || len(page.Keys) == len(lines)-1 {
		t.Errorf("the page has %d holds of about %d bytes", len(page.Keys), size)
	}
}

// BenchmarkHolds times a page of 50, from a random place among the holds of one payer.
func BenchmarkHolds(b *testing.B) {
	for _, holds := range []int{1_000, 100_000, 1_000_000} {
		h := newHoldHistory(b, 1)
		d, err := openOnly(b, vfs.NewMem())
		must(b, err)
		for range holds / 1000 {
			lines := make([]string, 1000)
			for i := range lines {
				lines[i] = fmt.Sprintf("HOLD %016x%016x ann shop 1 EX 999999", h.dice.Uint64(), h.dice.Uint64())
			}
			h.add(lines...)
			h.feed(d, len(h.entries)-1)
			h.entries[len(h.entries)-1].Effects = nil
		}
		for _, layer := range []string{"as applied", "in Pebble"} {
			b.Run(fmt.Sprint(holds, " ", layer), func(b *testing.B) {
				for b.Loop() {
					page, err := askHolds(d, d.Applied().Index, cluster.AllPartitions(), "ann", fmt.Appendf(nil, "i%016x", h.dice.Uint64()>>1), 50)
					if err != nil || len(page.Keys) != 50 {
						b.Fatal(err)
					}
				}
			})
			if layer != "in Pebble" {
				d.Whitebox().StopWriter()
				must(b, d.save())
			}
		}
		must(b, d.Close(false))
	}
}
