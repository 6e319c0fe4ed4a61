package store

import (
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/posting/stored"
	"holdout/internal/store/db"
)

func TestTheEstimateOfACopyCountsABusyAccount(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const busy = cluster.Partition(0)
		r := newPostingRig(t, 100)
		r.cluster.MoveRate = 2_000_000
		for range 400 {
			var effects []engine.Effect
			for range 1000 {
				r.postings.Times.Postings += 3
				e := stored.Entry{Account: busy.FirstHash() + 7, Number: r.postings.Times.Postings, Hours: 100}
				effects = append(effects, engine.Effect{Key: e.AppendKey(nil), Value: e.AppendValue(nil)})
			}
			r.add(effects)
		}
		stores := r.startSite("two")
		stores[0].awaitFlushed(r.Last())
		to := stores[1]
		r.place(to.self, to.owned().Union(db.Only(busy)), stores...)

		var estimate uint64
		r.eventually("the copy has begun", func() bool {
			a := to.Status().Arrival
			estimate = a.TotalBytes
			return a.DoneBytes > 0
		})
		to.awaitPlaced()
		if copied := to.Status().CopiedBytes; estimate < copied*8/10 || estimate > copied*12/10 {
			t.Fatalf("status expected %d bytes, and %d came", estimate, copied)
		}
	})
}
