package db

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/keyspace"
	"holdout/internal/wire"
)

// A refund that its store overlooked could be paid again.
func TestTheFiltersOfRefundsMissNoneAndDenyTheRest(t *testing.T) {
	simtest.Run(t, testTheFiltersOfRefundsMissNoneAndDenyTheRest)
}

func testTheFiltersOfRefundsMissNoneAndDenyTheRest(t *testing.T) {
	r, err := openOnly(t, vfs.NewMem())
	must(t, err)
	defer r.Close(false)
	await := func(done func() bool) {
		for !done() {
			time.Sleep(writerTick)
		}
	}
	var stored [][]byte
	next := 0
	fresh := func() (effects []engine.Effect) {
		for range 50 {
			next++
			for _, namespace := range []byte{engine.NamespaceRefunds, engine.NamespaceRepaid, engine.NamespaceEnded} {
				key := storetest.Key(namespace, next)
				effects = append(effects, engine.Effect{Key: key, Value: key})
			}
		}
		return effects
	}
	expect := func(step string, added []engine.Effect) {
		t.Helper()
		for _, e := range added {
			stored = append(stored, e.Key)
		}
		answer, err := r.Read(&wire.Fetch{Keys: stored}, storetest.GoOn)
		must(t, err)
		for i, key := range stored {
			if !bytes.Equal(answer.Values[i], key) {
				t.Fatalf("%s, %q is %q", step, key, answer.Values[i])
			}
		}
	}
	awaitFilters := func() {
		await(func() bool { _, due := r.filtersToRenew(); return due.Len() == 0 })
	}
	pathOf := func(key []byte) ([]byte, uint64) {
		hash := cluster.KeyHash(r.Secret, key)
		return keyspace.AppendPath(nil, key, hash), hash
	}
	awaitFilters()

	history, logged := storetest.NewHistory(), fresh()
	last := history.Add(logged...)
	for _, e := range history.All()[1:] {
		must(t, r.Apply(t.Context(), &e))
	}
	await(func() bool { return r.CommittedIndex() == last })
	expect("below the buffer", logged)
	must(t, r.writeBack())
	expect("after a write-back", nil)

	b, repaired := r.newBatch(0), fresh()
	for _, e := range repaired {
		path, _ := pathOf(e.Key)
		b.put(path, Record{Value: e.Value})
	}
	must(t, r.commit(b, false))
	expect("after a batch of a peer's", repaired)
	r.keyFilters.Store(new(keyFilters))
	awaitFilters()
	expect("in new filters", nil)

	v, err := r.View(Latest)
	must(t, err)
	defer v.Close()
	for _, e := range fresh() {
		if v.mayHaveStored(pathOf(e.Key)) {
			t.Errorf("%q would be looked for in Pebble", e.Key)
		}
	}
}
