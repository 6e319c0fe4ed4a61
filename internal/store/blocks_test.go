package store

import (
	"testing"

	"holdout/internal/engine"
	"holdout/internal/wire"
)

func TestLongViewsLeaveRoomForBlocks(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	s := r.start("one/store-0")
	db := s.replica.Load()
	pinned := func() int64 { return int64(db.db.Metrics().MemTable.ZombieSize) }
	for pinned() < db.budget.cache {
		s.await(r.churn(20))
		r.eventually("Pebble has it", func() bool { return db.committed.Load() == uint64(r.last()) })
		v, err := db.view(latest)
		if err != nil {
			t.Fatal(err)
		}
		defer v.close()
		s.awaitFlushed(r.add(engine.Effect{Key: universe[0], Value: make([]byte, db.budget.memtable/4)}))
	}
	r.eventually("blocks are cached", func() bool {
		r.add()
		s.fetch(wire.Fetch{Keys: universe[1:]})
		return db.db.Metrics().BlockCache.Size > 100_000
	})
}
