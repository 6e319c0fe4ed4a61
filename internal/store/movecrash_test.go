package store

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/store/db"
	"holdout/internal/store/keyspace"
	"holdout/internal/wire"
)

var moveSeeds = flag.Uint64("move-seeds", 3, "how many histories TestMovesAreExactAtEveryPositionAndAfterEveryCrash plays")

// shuffled is how many partitions have keys in that test, so that each is written often.
const shuffled = 6

// shuffle is a site whose stores gain and lose partitions, and crash, under writes.
type shuffle struct {
	*ledger
	dice     *rand.Rand
	stores   []*running // the last is of another site, and has every partition
	plain    [][]byte
	answered int
	midWay   int // crashes in the middle of a delivery
}

func newShuffle(t *testing.T, seed uint64) *shuffle {
	s := &shuffle{ledger: newLedger(t, 0, time.Millisecond), dice: rand.New(rand.NewPCG(seed, 0)), plain: storetest.KeysIn(partitionRange(0, shuffled))}
	s.Random = rand.New(rand.NewPCG(seed, 1))
	s.cluster.MoveRate = 30_000 // a partition takes a few flushes, in pieces of a few records
	s.tuning.Linger, s.tuning.CopyRound = 20*time.Millisecond, 50*time.Millisecond
	s.tuning.KeepVersions, s.tuning.FlushEvery = 30*time.Millisecond, 40*time.Millisecond
	for i := 0; len(s.keys) < 60*shuffled; i++ {
		if key := storetest.Key(engine.NamespaceID, i); cluster.PartitionOf(cluster.KnownSecret, key) < shuffled {
			s.keys = append(s.keys, key)
		}
	}
	for _, p := range s.cluster.Stores("three") {
		s.place(p, s.somePartitions())
	}
	s.write()
	s.stores = append(s.startSite("three"), s.startSite("one")...)
	return s
}

func (s *shuffle) somePartitions() cluster.PartitionSet {
	return db.Filter(partitionRange(0, shuffled), func(cluster.Partition) bool { return s.dice.IntN(2) == 0 })
}

// write sets and deletes keys, some with a due time, and holds, settles and forgets ids.
func (s *shuffle) write() {
	for range 3 {
		e := engine.Effect{Key: s.plain[s.dice.IntN(len(s.plain))]}
		if s.dice.IntN(3) > 0 {
			e.Value = fmt.Appendf(nil, "%0*x", 1+s.dice.IntN(400), s.dice.Uint32())
			e.Due = engine.Time(s.dice.IntN(2)) * storetest.TimeAt(1e6+s.Last())
		}
		s.Add(e)
	}
	s.trade(1, 4)
}

// probe reads one partition at a recent position. The store may refuse, but never be wrong.
func (s *shuffle) probe(store *running, p cluster.Partition, back logpos.Index) (answered bool) {
	d, err := store.databases.Serving()
	if err != nil {
		return false
	}
	at := max(d.Applied().Index, back) - back
	keys := slices.DeleteFunc(slices.Concat(s.plain, s.keys), func(key []byte) bool { return cluster.PartitionOf(cluster.KnownSecret, key) != p })
	answer, err := d.Read(&wire.Fetch{At: at, Exact: back > 0, Keys: keys}, storetest.GoOn)
	if err != nil {
		return false
	}
	state := s.StateAt(answer.At)
	for i, key := range keys {
		got, want := answer.Values[i], state[string(key)]
		if keyspace.IsID(key) {
			got, want = counted(got, answer.Uptime), counted(want, answer.Uptime)
		}
		if !bytes.Equal(got, want) {
			s.Fatalf("%s has %q at index %d as %.40q, want %.40q", store.self, key, answer.At, got, want)
		}
	}
	s.answered++
	return true
}

func halfWay(r *wire.Report) bool { return r.Arrival.Partitions > 0 && r.Arrival.DoneBytes > 0 }

// crash also checks that whatever was reported durable is there before any peer could help.
func (s *shuffle) crash(i int) {
	store := s.stores[i]
	report := store.report()
	if halfWay(report) {
		s.midWay++
	}
	left := store.memoryDisk().CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: s.dice.IntN(2) * 50, RNG: s.dice})
	store.stop()
	server := s.openOn(store.self, store.dir, left)
	for p := range report.Durable.Intersect(store.owned()).Intersect(partitionRange(0, shuffled)).All() {
		if !s.probe(&running{Server: server}, p, 0) {
			s.Fatalf("%s lost partition %d, which it had reported durable", store.self, p)
		}
	}
	s.stores[i] = s.run(server)
}

func (s *shuffle) expectDues(store *running) {
	var want []string
	dues := map[string]engine.Time{}
	for _, entry := range s.All() {
		for _, e := range entry.Effects {
			dues[string(e.Key)] = e.Due
		}
	}
	for key, due := range dues {
		if due != 0 && store.owned().Has(cluster.PartitionOf(cluster.KnownSecret, []byte(key))) {
			want = append(want, key)
		}
	}
	var got []string
	for _, key := range store.nominees(cluster.AllPartitions(), math.MaxInt64, db.MaxExpiredKeys) {
		got = append(got, string(key))
	}
	slices.Sort(got)
	if slices.Sort(want); !slices.Equal(got, want) {
		s.Fatalf("%s nominates %q, want %q", store.self, got, want)
	}
}

// It runs on the real clock, so that reads and crashes can come in the middle of a write or a flush.
func TestMovesAreExactAtEveryPositionAndAfterEveryCrash(t *testing.T) {
	t.Parallel()
	for seed := range *moveSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newShuffle(t, seed)
			for step := 0; step < 600 || s.midWay < 3; step++ {
				s.write()
				switch i := s.dice.IntN(len(s.stores)); {
				case step%40 == 0:
					s.place(s.stores[i%3].self, s.somePartitions(), s.stores...)
				case s.dice.IntN(50) == 0, s.dice.IntN(4) == 0 && halfWay(s.stores[i].report()):
					s.crash(i)
				}
				for _, store := range s.stores[:3] {
					s.probe(store, cluster.Partition(s.dice.IntN(shuffled)), logpos.Index(s.dice.IntN(3)*10))
				}
				time.Sleep(5 * time.Millisecond)
			}
			for _, store := range s.stores[:3] {
				store.awaitPlaced()
				store.await(s.Last())
				for p := range cluster.Partition(shuffled) {
					if s.probe(store, p, 0) != store.owned().Has(p) {
						t.Fatalf("%s is to hold %v, and is wrong about %d", store.self, store.owned(), p)
					}
				}
				s.expectDues(store)
			}
			t.Logf("%d reads answered; %d crashes in the middle of a delivery", s.answered, s.midWay)
		})
	}
}
