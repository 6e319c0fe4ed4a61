package store

import (
	"testing"

	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/db"
	"holdout/internal/store/lsm"
	"holdout/internal/wire"
)

func TestLongViewsLeaveRoomForBlocks(t *testing.T) {
	simtest.Run(t, testLongViewsLeaveRoomForBlocks)
}

func testLongViewsLeaveRoomForBlocks(t *testing.T) {
	r := newRig(t)
	s := r.start("one/store-0")
	d := s.databases.Current()
	pinned := func() int64 { return int64(d.Whitebox().Pebble().Metrics().MemTable.ZombieSize) }
	for pinned() < d.Budget.Cache {
		s.await(r.Churn(20))
		r.eventually("Pebble has it", func() bool { return d.CommittedIndex() == r.Last() })
		v, err := d.View(db.Latest)
		if err != nil {
			t.Fatal(err)
		}
		defer v.Close()
		s.awaitFlushed(r.Add(engine.Effect{Key: storetest.Universe[0], Value: make([]byte, d.Budget.Memtable/4)}))
	}
	r.eventually("blocks are cached", func() bool {
		r.Add()
		s.fetch(wire.Fetch{Keys: storetest.Universe[1:]})
		return d.Whitebox().Pebble().Metrics().BlockCache.Size > 100_000
	})
}

// Each compaction rewrites all the accounts, so one for every flush would be a third of a store's work.
func TestDeletionsBringNoCompactionForward(t *testing.T) {
	simtest.Run(t, testDeletionsBringNoCompactionForward)
}

func testDeletionsBringNoCompactionForward(t *testing.T) {
	r := newRig(t)
	s := r.start("one/store-0")
	for range lsm.CompactAtRuns / 2 {
		deletions := make([]engine.Effect, 1000)
		for i := range deletions {
			deletions[i].Key = storetest.Key(engine.NamespaceKey, i)
		}
		s.awaitFlushed(r.Add(deletions...))
	}
	if n := s.databases.Current().Whitebox().Pebble().Metrics().Compact.TombstoneDensityCount; n > 0 {
		t.Errorf("Pebble made %d compactions for the deletions", n)
	}
}
