package store

import (
	"bytes"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/wire"
)

// lastSlice asks for holds, and returns the end of the answer.
func (s *running) lastSlice(ask wire.Nominate) *wire.Nominees {
	s.await(s.log.Last())
	s.fetch(wire.Fetch{}) // a frame sent before the connection is up may be lost
	s.send(&ask)
	for {
		select {
		case answer := <-s.log.nominees:
			if answer.ID != ask.ID {
				s.log.Fatalf("question %d got an answer to %d", ask.ID, answer.ID)
			}
			if !answer.More {
				return answer
			}
		case <-time.After(patience):
			s.log.Fatal("no nominees came")
		}
	}
}

func TestAStoreClaimsToHaveNamedEveryHoldOnlyIfItHas(t *testing.T) {
	for name, keep := range map[string]time.Duration{"in the window": time.Hour, "in the index": 0} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			r := newRig(t)
			r.tuning.KeepVersions = keep
			s := r.start("one/store-0")
			large := idEffect(3, 300, true)
			large.Value = append(large.Value, bytes.Repeat([]byte("n"), 1000)...)
			stream := engine.Effect{Key: storetest.Key(engine.NamespaceStream, 1), Value: []byte("s"), Due: 50}
			if last := r.Add(idEffect(1, 100, true), idEffect(2, 200, true), large, stream); keep == 0 {
				s.awaitFlushed(last)
			}
			for _, c := range []struct {
				what    string
				change  func(*wire.Nominate)
				total   uint64
				through engine.Time
			}{
				{"a whole answer", func(*wire.Nominate) {}, 2, 250},
				{"a large hold is due", func(n *wire.Nominate) { n.Until = 400 }, 2, 299},
				{"there are too many", func(n *wire.Nominate) { n.Limit = 1 }, 1, 0},
				{"it lacks an entry", func(n *wire.Nominate) { n.At++ }, 2, 0},
			} {
				ask := wire.Nominate{Partitions: s.owned(), Until: 250, Limit: 100, Holds: true, ID: 7, At: s.log.Last()}
				c.change(&ask)
				if got := s.lastSlice(ask); got.Total != c.total || got.Through != c.through {
					t.Errorf("%s: it names %d holds through %d, want %d through %d", c.what, got.Total, got.Through, c.total, c.through)
				}
			}
		}))
	}
}

func TestAStoreProvesNothingIfItLacksAPartition(t *testing.T) {
	simtest.Run(t, testAStoreProvesNothingIfItLacksAPartition)
}

func testAStoreProvesNothingIfItLacksAPartition(t *testing.T) {
	s := newRig(t).start("two/store-0")
	for partitions, want := range map[cluster.PartitionSet]engine.Time{s.owned(): 250, cluster.AllPartitions(): 0} {
		if got := s.lastSlice(wire.Nominate{Partitions: partitions, Until: 250, Limit: 100, Holds: true, ID: 7}); got.Through != want {
			t.Errorf("for %d partitions it answers through %d, want %d", partitions.Len(), got.Through, want)
		}
	}
}
