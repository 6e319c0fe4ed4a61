package resident

import (
	"bytes"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/logclock"
	"holdout/internal/engine/schema"
)

func TestAnExpiredHoldIsKeptUntilItsRecordMayDiffer(t *testing.T) {
	w := newWorld(t, 1, ample)
	now := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	w.executor.Advance(logclock.TimeOf(now))
	w.run("OPEN alice 100")
	w.run("OPEN shop 0")
	expire := func(id string) {
		t.Helper()
		w.run("HOLD %s alice shop 5 EX 1", id)
		w.release(0)
		now = now.Add(time.Minute)
		w.executor.Advance(logclock.TimeOf(now))
		w.executor.Run(engine.Sweep([][]byte{[]byte("i" + id)}))
		if w.release(0); schema.State(w.state["i"+id][0]) != schema.StateExpired {
			t.Fatalf("%s has not expired", id)
		}
	}
	expect := func(id string, want bool) {
		t.Helper()
		record, known := answers(w.cache, 0, 1, "i"+id)["i"+id]
		if known != want || known && !bytes.Equal(record, w.state["i"+id]) {
			t.Errorf("the cache knows %x of %s: %v; the store has %x", record, id, known, w.state["i"+id])
		}
	}
	expire("asked")
	expect("asked", true)

	w.release(time.Hour)
	expect("asked", false) // it is forgotten
	w.run("TRANSFER asked alice shop 1")
	w.release(0)
	expect("asked", false)

	expire("rewritten")
	w.last.Position.Index++
	w.last.Effects = []engine.Effect{{Key: []byte("irewritten"), Value: w.state["iasked"]}}
	w.cache.Apply(&w.last, hashesOf(w.last.Effects))
	expect("rewritten", false)

	expire("disputed")
	w.cache.Exclude(cluster.AllPartitions())
	expect("disputed", false)
	expire("meanwhile")
	expect("meanwhile", false)
}
