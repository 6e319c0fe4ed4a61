package store

import (
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/wire"
)

func TestStoresKeepIDsByTheHorizonAndNotByTheUptime(t *testing.T) {
	simtest.Run(t, testStoresKeepIDsByTheHorizonAndNotByTheUptime)
}

func testStoresKeepIDsByTheHorizonAndNotByTheUptime(t *testing.T) {
	r := newRig(t)
	ids := r.settleIDs("early", 10, engine.Uptime(-time.Hour)) // their records name the history's first second
	r.Churn(1200)
	ids = append(ids, r.settleIDs("late", 10, engine.Uptime(-time.Hour))...)
	for i := range r.Entries { // the horizon stands at zero
		r.Entries[i].IDWindow = time.Duration(r.Entries[i].Uptime)
	}
	original := r.startSite("one")[0]
	original.awaitFlushed(r.Last())
	original = original.restartOn(original.crash())
	r.log("three").base.Store(uint64(r.Last()))

	for _, s := range []*running{original, r.startSite("three")[0]} {
		s.await(r.Last())
		var keys [][]byte
		for _, id := range ids {
			if s.owned().Has(cluster.PartitionOf(cluster.KnownSecret, []byte(id))) {
				keys = append(keys, []byte(id))
			}
		}
		found, digested := 0, 0
		for _, value := range s.fetch(wire.Fetch{Keys: keys}).Values {
			if value != nil {
				found++
			}
		}
		digest, err := s.digest(t.Context(), &wire.Digest{At: r.Last(), Partitions: s.owned()})
		if err != nil {
			t.Fatal(err)
		}
		for _, sums := range digest.Sums {
			digested += int(sums[wire.SettledIDs].Count)
		}
		if found != len(keys) || digested != len(keys) {
			t.Errorf("of %d ids, %s finds %d, and its digest has %d", len(keys), s.self, found, digested)
		}
	}
}
