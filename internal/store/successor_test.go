package store

import (
	"fmt"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/store/db"
	"holdout/internal/store/transfer"
)

// The planner took the partitions from one store on the other's word, and the other
// then lost its disk. No other site has them.
func TestTheLastCopyOutlivesALayoutThatTakesItAway(t *testing.T) {
	t.Parallel()
	for _, trimmed := range []bool{false, true} {
		t.Run(fmt.Sprint("the log is trimmed: ", trimmed), simtest.Subtest(func(t *testing.T) {
			r := newRig(t)
			r.tuning.Linger = 0
			r.Churn(50)
			stores := r.startSite("two")
			from, to, moved := stores[0], stores[1], partitionRange(0, 16)
			before := to.crashAfterFlush()
			r.place(to.self, to.owned().Union(moved), from)
			r.place(from.self, from.owned().Without(moved), from)
			r.eventually("it obeys", func() bool { return from.report().Layout == r.cluster.Version })
			from.awaitFlushed(r.Churn(5))
			if trimmed { // so the other must be rebuilt, and needs a source for all that it had
				r.place("three/store-2", partitionRange(128, 256), from)
				r.start("three/store-2").await(r.Last())
				r.trim("two")
			}
			to = to.restartOn(before)
			to.awaitPlaced()
			to.expectAll()
			from.awaitPlaced()
		}))
	}
}

// Every store is told to swap what it holds with another at once, as by a hand-made layout.
func TestALayoutThatSkipsTheMovesLosesNothing(t *testing.T) {
	simtest.Run(t, testALayoutThatSkipsTheMovesLosesNothing)
}

func testALayoutThatSkipsTheMovesLosesNothing(t *testing.T) {
	r := newRig(t)
	r.tuning.Linger = 0
	r.Churn(50)
	stores := r.startSite("two")
	first, second := stores[0].owned(), stores[1].owned()
	r.place(stores[0].self, second)
	r.place(stores[1].self, first, stores...)
	for _, s := range stores {
		s.awaitPlaced()
		s.expectAll()
	}
}

// With the log standing still, no layer comes to seal the ids of a pull that broke off.
func TestAResumedPullVouchesOnlyForIDsThatAreOnTheDisk(t *testing.T) {
	simtest.Run(t, testAResumedPullVouchesOnlyForIDsThatAreOnTheDisk)
}

func testAResumedPullVouchesOnlyForIDsThatAreOnTheDisk(t *testing.T) {
	l := newLedger(t, 0, time.Hour)
	const moved = cluster.Partition(0)
	for i := 0; len(l.keys) < 8*transfer.ChunkBytes/1000; i++ {
		if key := fmt.Appendf(nil, "%c%01000d", engine.NamespaceID, i); cluster.PartitionOf(cluster.KnownSecret, key) == moved {
			l.keys = append(l.keys, key)
			l.Add(l.effect(key, "TRANSFER t a b 1"))
		}
	}
	var m *meddler
	m = l.meddle(transfer.ChunkBytes*7/2, func([]byte) verdict {
		if m.hits.Load() == 1 {
			return hangUp
		}
		return swallow
	})
	l.place("one/store-0", cluster.AllPartitions().Without(db.Only(moved)))
	source := l.start("two/store-0")
	source.awaitFlushed(l.Last())
	s := l.start("one/store-0")
	left := s.crashAfterFlush()
	l.tuning.FlushEvery, l.tuning.CopyStall = time.Hour, time.Hour
	s = s.restartOn(left)
	l.place(s.self, cluster.AllPartitions(), s)
	l.eventually("the second pull has had a piece", func() bool { return m.hits.Load() > 1 && s.Status().CopiedBytes >= 6*transfer.ChunkBytes })
	if err := s.databases.Current().Whitebox().Pebble().Flush(); err != nil {
		t.Fatal(err)
	}
	left = s.crash()
	m.healed.Store(true)
	l.tuning.FlushEvery = 100 * time.Millisecond
	s = s.restartOn(left)
	s.awaitPlaced()
	l.expect(s)
}
