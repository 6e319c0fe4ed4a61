package store

import (
	"slices"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/wire"
)

func TestARepeatedFetchIsDoneOnceAndACancelledOneNever(t *testing.T) {
	simtest.Run(t, testARepeatedFetchIsDoneOnceAndACancelledOneNever)
}

func testARepeatedFetchIsDoneOnceAndACancelledOneNever(t *testing.T) {
	r := newRig(t)
	r.tuning.fetchWait = time.Hour
	s := r.start("one/store-0")
	at := r.churn(5) + 1 // they wait for this
	repeated, cancelled := wire.Fetch{At: at, Keys: universe}, wire.Fetch{At: at, Keys: universe}
	answer := s.ask(repeated)
	repeated.ID, repeated.ReplyTo = s.log.ids.Load(), s.ownLog()
	s.send(&repeated)
	refusal := s.ask(cancelled)
	s.send(&wire.Cancel{Asker: s.ownLog(), IDs: []uint64{s.log.ids.Load()}})
	s.fetch(wire.Fetch{}) // it follows them on their connection
	before := s.counts.keysRead.Load()

	r.churn(1)
	if m := <-answer; m.Failure != "" {
		t.Fatal(m.Failure)
	}
	if m := <-refusal; m.Failure == "" {
		t.Fatal("the cancelled fetch was answered")
	}
	s.stop()
	if read := s.counts.keysRead.Load() - before; read != uint64(len(universe)) || len(s.wanted.fetches) > 0 {
		t.Fatalf("read %d keys for a fetch of %d, and %d fetches are left", read, len(universe), len(s.wanted.fetches))
	}
}

func TestALongFetchStopsOnceItIsUnwanted(t *testing.T) {
	simtest.Run(t, testALongFetchStopsOnceItIsUnwanted)
}

func testALongFetchStopsOnceItIsUnwanted(t *testing.T) {
	r := newRig(t)
	s := r.start("one/store-0")
	s.await(r.churn(1))
	for _, namespace := range []byte{engine.NamespaceID, engine.NamespaceStream} { // neither is cached
		var f wire.Fetch
		for i := range 4 * readsPerStep {
			f.Keys = append(f.Keys, key(namespace, i))
		}
		if _, err := s.databases.Current().read(&f, func() error { return errUnwanted }); err != errUnwanted {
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
