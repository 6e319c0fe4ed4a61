package store

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/logentry"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/db"
	"holdout/internal/store/keyspace"
	"holdout/internal/wire"
)

// idEffect makes a record that the engine takes for an open hold, or for a settled id.
func idEffect(i int, due engine.Time, open bool) engine.Effect {
	e := engine.Effect{Key: storetest.Key(engine.NamespaceID, i), Value: []byte{0}, Due: due}
	for logentry.Urgent(e) != open {
		e.Value[0]++
	}
	return e
}

// nominate asks for the holds, and then for the rest.
func (s *running) nominate(partitions cluster.PartitionSet, until engine.Time, limit int) (keys [][]byte) {
	s.await(s.log.Last())
	s.fetch(wire.Fetch{}) // a frame sent before the connection is up again may be lost
	for _, holds := range []bool{true, false} {
		s.send(&wire.Nominate{Partitions: partitions, Until: until, Limit: limit, Holds: holds})
		for more := true; more; {
			select {
			case answer := <-s.log.nominees:
				keys, more = append(keys, answer.Keys...), answer.More
			case <-time.After(patience):
				s.log.Fatal("no nominees came")
			}
		}
	}
	return keys
}

func (s *Server) nominees(partitions cluster.PartitionSet, until engine.Time, limit int) [][]byte {
	d, err := s.databases.Serving()
	if err != nil {
		return nil
	}
	return allDue(d, partitions.Intersect(d.Served()), until, limit)
}

// allDue is what a replica nominates of either kind.
func allDue(d *db.DB, partitions cluster.PartitionSet, until engine.Time, limit int) (keys [][]byte) {
	for _, holds := range []bool{true, false} {
		ask := wire.Nominate{Partitions: partitions, Until: until, Limit: limit, Holds: holds}
		d.FindExpired(ask, func(slice [][]byte) { keys = append(keys, slice...) })
	}
	return keys
}

func (s *running) expectNominees(until engine.Time, want ...engine.Effect) {
	s.log.Helper()
	got := s.nominate(s.owned(), until, 100)
	if len(got) != len(want) || slices.ContainsFunc(want, func(e engine.Effect) bool { return !has(got, e.Key) }) {
		s.log.Fatalf("until %d: nominated %q, want %v", until, got, want)
	}
}

func has(keys [][]byte, key []byte) bool {
	return slices.ContainsFunc(keys, func(k []byte) bool { return bytes.Equal(k, key) })
}

func (s *running) indexEntries() (n int) {
	it, _ := s.databases.Current().Whitebox().Pebble().NewIter(&pebble.IterOptions{LowerBound: []byte{keyspace.ExpiryTag}, UpperBound: []byte{keyspace.ExpiryTag + 1}})
	defer it.Close()
	for it.First(); it.Valid(); it.Next() {
		n++
	}
	return n
}

func TestNomineesAreWhatIsDueNow(t *testing.T) {
	t.Parallel()
	for name, keep := range map[string]time.Duration{"in the window": time.Hour, "in the index": 0} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			r := newRig(t)
			r.tuning.KeepVersions = keep
			s := r.start("one/store-0")
			write := func(effects ...engine.Effect) {
				if last := r.Add(effects...); keep == 0 {
					s.awaitFlushed(last)
				}
			}
			hold, id := idEffect(1, 100, true), idEffect(2, 200, false)
			item := engine.Effect{Key: storetest.Universe[0], Value: []byte("v"), Due: 300}
			write(hold, id, item, engine.Effect{Key: storetest.Universe[1], Value: []byte("never due")})
			s.expectNominees(99)
			s.expectNominees(100, hold)
			s.expectNominees(300, hold, id, item)
			var only cluster.PartitionSet
			only.Add(cluster.PartitionOf(cluster.KnownSecret, id.Key))
			if got := s.nominate(only, 300, 100); len(got) != 1 || !has(got, id.Key) {
				t.Fatalf("of one partition, nominated %q", got)
			}

			settled := idEffect(1, 900, false)
			write(settled, engine.Effect{Key: id.Key}, engine.Effect{Key: item.Key, Value: item.Value})
			s.expectNominees(800)
			s.expectNominees(900, settled)

			write(item) // due before the time that the search has got to
			s.expectNominees(800, item)
		}))
	}
}

func TestAFloodStarvesNeitherHoldsNorEachOther(t *testing.T) {
	simtest.Run(t, testAFloodStarvesNeitherHoldsNorEachOther)
}

func testAFloodStarvesNeitherHoldsNorEachOther(t *testing.T) {
	r := newRig(t)
	s := r.start("one/store-0")
	var flood []engine.Effect
	for i := range 3000 {
		flood = append(flood, idEffect(i, 1, false), engine.Effect{Key: storetest.Key(engine.NamespaceKey, i), Value: []byte("v"), Due: 1})
	}
	hold := idEffect(-1, 500, true)
	r.Add(flood...)
	s.awaitFlushed(r.Add(hold))

	got, count := s.nominate(s.owned(), 1000, 20), map[byte]int{}
	for _, key := range got {
		count[key[0]]++
	}
	if !has(got, hold.Key) || count[engine.NamespaceKey] != 10 || count[engine.NamespaceID] != 11 {
		t.Fatalf("nominated %q", got)
	}
}

func TestStaleEntriesGoThoughNobodyAsks(t *testing.T) {
	simtest.Run(t, testStaleEntriesGoThoughNobodyAsks)
}

func testStaleEntriesGoThoughNobodyAsks(t *testing.T) {
	r := newRig(t)
	s := r.start("one/store-0")
	const n = 16*db.SliceEntries + 10
	var holds, deletions []engine.Effect
	for i := range n {
		holds = append(holds, idEffect(i, storetest.TimeAt(10), true))
		deletions = append(deletions, engine.Effect{Key: holds[i].Key})
	}
	s.awaitFlushed(r.Add(holds...))
	s.awaitFlushed(r.Add(deletions[1:]...))
	if got := s.indexEntries(); got != n {
		t.Fatalf("the index has %d entries, want %d", got, n)
	}
	r.Churn(10)
	r.eventually("one entry is left", func() bool { return s.indexEntries() == 1 })
	s.restartOn(s.crashAfterFlush()).expectNominees(storetest.TimeAt(10), holds[0])
}
