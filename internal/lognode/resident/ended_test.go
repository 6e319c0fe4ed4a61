package resident

import (
	"encoding/binary"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/engine"
)

func TestOnlyAHoldThatTheCacheHasSeenBeginIsProvedToHaveNoLatePayment(t *testing.T) {
	w := newWorld(t, 1, ample)
	w.run("OPEN alice 100")
	w.run("OPEN shop 0")
	keys := map[string]string{}
	endHolds := func(ids ...string) {
		for _, id := range ids {
			w.run("HOLD %s alice shop 5", id)
			w.release(0)
			keys[id] = string(binary.BigEndian.AppendUint64([]byte{engine.NamespaceEnded}, w.last.Postings))
			w.run("RELEASE %s", id)
			w.release(0)
		}
	}
	payLate := func(id string) {
		w.run("POST late-%s HOLD %[1]s LATE LEGS alice shop 1", id)
		if w.release(0); w.state[keys[id]] == nil {
			t.Fatalf("%s has no second record", id)
		}
	}
	expect := func(id string, want bool) {
		t.Helper()
		if record, known := answers(w.cache, 0, 1, keys[id])[keys[id]]; known != want || record != nil {
			t.Errorf("the cache knows %x of %s: %v", record, id, known)
		}
	}
	endHolds("old")
	payLate("old")
	w.cache.Reset(w.last.Position)
	expect("old", false)
	w.release(0)
	endHolds("paid", "unpaid")
	expect("paid", true)
	payLate("paid")
	expect("old", false)
	expect("paid", false)
	expect("unpaid", true)
	w.cache.Exclude(cluster.AllPartitions())
	w.cache.Exclude(cluster.PartitionSet{})
	expect("unpaid", false)
}
