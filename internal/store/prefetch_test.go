package store

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/wire"
)

func TestAPrefetchedHoldComesWithTheAccountsThatTheStoreHas(t *testing.T) {
	simtest.Run(t, testAPrefetchedHoldComesWithTheAccountsThatTheStoreHas)
}

func testAPrefetchedHoldComesWithTheAccountsThatTheStoreHas(t *testing.T) {
	r := newRig(t)
	s := r.start("two/store-0")
	pick := func(namespace byte, here bool) []byte {
		for i := 0; ; i++ {
			if k := storetest.Key(namespace, i); s.owned().Has(cluster.PartitionOf(cluster.KnownSecret, k)) == here {
				return k
			}
		}
	}
	id, payer, payee := pick(engine.NamespaceID, true), pick(engine.NamespaceAccount, false), pick(engine.NamespaceAccount, true)
	from, to := string(payer[1:]), string(payee[1:])
	hold := storetest.LastIDEffect(0, time.Hour, "OPEN "+from+" 9", "OPEN "+to+" 0", "HOLD "+string(id[1:])+" "+from+" "+to+" 1")
	at := r.Add(hold, engine.Effect{Key: payee, Value: []byte("the payee")})
	s.await(at)

	got := s.fetch(wire.Fetch{At: at, Keys: [][]byte{id}})
	if !slices.EqualFunc(got.Keys, [][]byte{payee}, bytes.Equal) || !slices.EqualFunc(got.Values, [][]byte{hold.Value, []byte("the payee")}, bytes.Equal) {
		t.Errorf("a prefetch is answered %q, with %q added: %s", got.Values, got.Keys, got.Failure)
	}
	if got := s.fetch(wire.Fetch{At: at, Exact: true, Keys: [][]byte{id}}); len(got.Values) != 1 {
		t.Errorf("a read is answered %q", got.Values)
	}
}

func TestPartsOfOneQuestionAreNoRepeats(t *testing.T) {
	var w wanted
	own, hedge := &wire.Fetch{ID: 1, Slots: []uint32{0}}, &wire.Fetch{ID: 1, Slots: []uint32{1}}
	if !w.add(own, time.Second) || !w.add(hedge, time.Second) {
		t.Fatal("a hedge joined the store's own part of the read")
	}
	if w.finish(own); w.check(hedge, 0) != nil {
		t.Fatal("the end of one part cancelled the other")
	}
}
