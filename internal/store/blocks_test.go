package store

import (
	"testing"

	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/wire"
)

func TestLongViewsLeaveRoomForBlocks(t *testing.T) {
	simtest.Run(t, testLongViewsLeaveRoomForBlocks)
}

func testLongViewsLeaveRoomForBlocks(t *testing.T) {
	r := newRig(t)
	s := r.start("one/store-0")
	d := s.databases.Current()
	pinned := func() int64 { return int64(d.whitebox().Pebble().Metrics().MemTable.ZombieSize) }
	for pinned() < d.budget.cache {
		s.await(r.churn(20))
		r.eventually("Pebble has it", func() bool { return d.committedIndex() == r.last() })
		v, err := d.view(latest)
		if err != nil {
			t.Fatal(err)
		}
		defer v.close()
		s.awaitFlushed(r.add(engine.Effect{Key: universe[0], Value: make([]byte, d.budget.memtable/4)}))
	}
	r.eventually("blocks are cached", func() bool {
		r.add()
		s.fetch(wire.Fetch{Keys: universe[1:]})
		return d.whitebox().Pebble().Metrics().BlockCache.Size > 100_000
	})
}

// Each compaction rewrites all the accounts, so one for every flush would be a third of a store's work.
func TestDeletionsBringNoCompactionForward(t *testing.T) {
	simtest.Run(t, testDeletionsBringNoCompactionForward)
}

func testDeletionsBringNoCompactionForward(t *testing.T) {
	r := newRig(t)
	s := r.start("one/store-0")
	for range compactAtRuns / 2 {
		deletions := make([]engine.Effect, 1000)
		for i := range deletions {
			deletions[i].Key = key(engine.NamespaceKey, i)
		}
		s.awaitFlushed(r.add(deletions...))
	}
	if n := s.databases.Current().whitebox().Pebble().Metrics().Compact.TombstoneDensityCount; n > 0 {
		t.Errorf("Pebble made %d compactions for the deletions", n)
	}
}
