package store

import (
	"slices"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/db"
	"holdout/internal/wire"
)

func TestARepeatedFetchIsDoneOnceAndACancelledOneNever(t *testing.T) {
	simtest.Run(t, testARepeatedFetchIsDoneOnceAndACancelledOneNever)
}

func testARepeatedFetchIsDoneOnceAndACancelledOneNever(t *testing.T) {
	r := newRig(t)
	r.tuning.FetchWait = time.Hour
	s := r.start("one/store-0")
	at := r.Churn(5) + 1 // they wait for this
	repeated, cancelled := wire.Fetch{At: at, Keys: storetest.Universe}, wire.Fetch{At: at, Keys: storetest.Universe}
	answer := s.ask(repeated)
	repeated.ID, repeated.ReplyTo = s.log.ids.Load(), s.ownLog()
	s.send(&repeated)
	refusal := s.ask(cancelled)
	s.send(&wire.Cancel{Asker: s.ownLog(), IDs: []uint64{s.log.ids.Load()}})
	s.fetch(wire.Fetch{}) // it follows them on their connection
	before := s.counts.keysRead.Load()

	r.Churn(1)
	if m := <-answer; m.Failure != "" {
		t.Fatal(m.Failure)
	}
	if m := <-refusal; m.Failure == "" {
		t.Fatal("the cancelled fetch was answered")
	}
	s.stop()
	if read := s.counts.keysRead.Load() - before; read != uint64(len(storetest.Universe)) || len(s.wanted.fetches) > 0 {
		t.Fatalf("read %d keys for a fetch of %d, and %d fetches are left", read, len(storetest.Universe), len(s.wanted.fetches))
	}
}

func TestALongFetchStopsOnceItIsUnwanted(t *testing.T) {
	simtest.Run(t, testALongFetchStopsOnceItIsUnwanted)
}

func testALongFetchStopsOnceItIsUnwanted(t *testing.T) {
	r := newRig(t)
	s := r.start("one/store-0")
	s.await(r.Churn(1))
	for _, namespace := range []byte{engine.NamespaceID, engine.NamespaceStream} { // neither is cached
		var f wire.Fetch
		for i := range 4 * db.ReadsPerStep {
			f.Keys = append(f.Keys, storetest.Key(namespace, i))
		}
		if _, err := s.databases.Current().Read(&f, func() error { return errUnwanted }); err != errUnwanted {
			t.Errorf("namespace %c: %v", namespace, err)
		}
	}
}

func TestOneAskerCannotQueueWithoutLimit(t *testing.T) {
	var w wanted
	large := slices.Repeat([][]byte{make([]byte, engine.MaxNameBytes)}, engine.MaxWeight)
	var queued []*wire.Fetch
	offer := func(asker cluster.Process) bool {
		f := &wire.Fetch{ID: uint64(len(queued)), ReplyTo: asker, Keys: large}
		queued = append(queued, f)
		return w.add(f, time.Hour) && w.charge(f)
	}
	for offer("nyc/gateway") {
		if w.cancel("nyc/gateway", []uint64{uint64(len(queued) - 1)}); len(queued) > 20 { // it stays in its queue
			t.Fatal("200 MB of keys were taken")
		}
	}
	if !offer("den/gateway") {
		t.Error("another gateway was refused")
	}
	for _, f := range queued {
		w.finish(f)
	}
	if len(w.bytes) > 0 {
		t.Errorf("still charged: %v", w.bytes)
	}
}
