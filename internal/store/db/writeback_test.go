package db

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/lsm"
	"holdout/internal/wire"
)

// Views stay open while later entries overwrite the table, it is written back, and the memory of both layers is used again.
func TestOldViewsStayExactWhileTheLayersBelowThemMoveOn(t *testing.T) {
	d, err := openOnly(t, vfs.NewMem())
	must(t, err)
	defer d.Close(false)
	d.Whitebox().StopWriter()
	h := storetest.NewHistory()
	h.Churn(150)
	var views []*View
	closeIf := func(goes func() bool) {
		views = slices.DeleteFunc(views, func(v *View) bool {
			if !goes() {
				return false
			}
			defer v.Close()
			expectView(t, v, h.StateAt(v.At.Index))
			return true
		})
	}
	defer closeIf(func() bool { return true })
	for i, e := range h.All()[1:] {
		d.Whitebox().AddToBuffer(time.Duration(i/2)*time.Hour, &e) // two entries to a segment
		floor, applied := d.ReadableRange()
		if i%3 == 0 {
			v, err := d.View(max(floor.Index, applied.Index-min(applied.Index, e.Position.Index%5)))
			must(t, err)
			views = append(views, v)
		}
		if applied.Index > floor.Index+6 {
			must(t, d.Whitebox().WriteOldest())
		}
		if i%40 == 39 {
			must(t, d.writeBack())
		}
		closeIf(func() bool { return h.Random.IntN(8) == 0 })
	}
}

func TestABusyKeyTakesRoomInTheListsAtMostTwiceForEachSegment(t *testing.T) {
	d, err := openOnly(t, vfs.NewMem())
	must(t, err)
	defer d.Close(false)
	d.Whitebox().StopWriter()
	h := storetest.NewHistory()
	for i := range 100 {
		h.Add(engine.Effect{Key: storetest.Universe[i%2], Value: []byte{byte(i)}}, engine.Effect{Key: storetest.Universe[2+i], Value: []byte("once")})
	}
	for _, e := range h.All()[1:] {
		d.Whitebox().AddToBuffer(0, &e)
	}
	if must(t, d.Whitebox().WriteOldest()); d.unwritten.records.Count() > 104 {
		t.Errorf("the lists have %d writes of 102 keys", d.unwritten.records.Count())
	}
	v, err := d.View(Latest)
	must(t, err)
	defer v.Close()
	expectView(t, v, h.StateAt(h.Last()))
}

// A wrong record in the table stands for a flipped bit. A restart must mend it.
func TestNothingReachesTheDiskFromTheTable(t *testing.T) {
	disk, h := vfs.NewMem(), storetest.NewHistory()
	d, err := openOnly(t, disk)
	must(t, err)
	for range 2 {
		h.ChurnSmall(20)
		follow(t, d, h)
		for _, key := range storetest.Universe {
			d.Whitebox().PlantInCache(key, []byte("wrong"), h.Last())
		}
	}
	must(t, d.Close(true))
	d, err = openOnly(t, disk)
	must(t, err)
	defer d.Close(false)
	answer, err := d.Read(&wire.Fetch{At: h.Last(), Exact: true, Keys: storetest.Universe}, func() error { return nil })
	must(t, err)
	must(t, h.Mismatch(storetest.Universe, answer))
}

func expectView(t *testing.T, v *View, want map[string][]byte) {
	maps.DeleteFunc(want, func(_ string, value []byte) bool { return value == nil })
	walked := map[string][]byte{}
	for p := range cluster.AllPartitions().All() {
		must(t, v.Walk(keyspace.PartitionSpan(p), func(path []byte, r Record) bool {
			walked[string(keyspace.KeyOfPath(path))] = bytes.Clone(r.Value)
			return true
		}))
	}
	if !maps.EqualFunc(walked, want, bytes.Equal) {
		t.Errorf("a walk at index %d has %d records, which are not the log's %d", v.At.Index, len(walked), len(want))
	}
	for _, key := range storetest.Universe {
		if r, err := v.Record(key); err != nil || !bytes.Equal(r.Value, want[string(key)]) {
			t.Errorf("%q at index %d is %q, %v, want %q", key, v.At.Index, r.Value, err, want[string(key)])
			return
		}
	}
}

func TestAStoreReportsDebtLongBeforeItSlowsDownAndThenSlowsGradually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &DB{closing: t.Context()}
		entry := &wire.Applied{Effects: []engine.Effect{{Value: make([]byte, 64<<10)}}}
		timeFor64MiB := func(runs int32) time.Duration {
			d.pebbleFS.Runs.Store(runs)
			began := time.Now()
			for range 1024 {
				d.pace(t.Context(), entry)
			}
			return time.Since(began).Round(100 * time.Millisecond)
		}
		if took := timeFor64MiB(lsm.CompactAtRuns); took != 0 || d.CompactionDebt() != 0 {
			t.Errorf("a store that keeps up took %v, and has a debt of %d", took, d.CompactionDebt())
		}
		if took := timeFor64MiB(lsm.PaceAtRuns - 1); took != 0 || d.CompactionDebt() < 27 {
			t.Errorf("just before it paces, a store took %v, and has a debt of %d", took, d.CompactionDebt())
		}
		if first, later := timeFor64MiB(lsm.PaceAtRuns), timeFor64MiB(lsm.PaceAtRuns+2*runsPerHalving); first != time.Second/2 || later != 2*time.Second {
			t.Errorf("a store that paces took %v, and later %v", first, later)
		}
	})
}

func TestPebbleFlushesALargeBatchUnasked(t *testing.T) {
	d, err := openOnly(t, vfs.NewMem())
	must(t, err)
	defer d.Close(false)
	d.Whitebox().StopWriter()
	must(t, d.Whitebox().Plant(engine.Effect{Key: storetest.Universe[0], Value: make([]byte, d.Budget.Memtable/2)}))
	if !d.flushesItself.Load() {
		t.Fatal("the batch does not count as large")
	}
	for deadline := time.Now().Add(time.Minute); d.pendingBytes.Load() > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("Pebble has not flushed it")
		}
	}
}
