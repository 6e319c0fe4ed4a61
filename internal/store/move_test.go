package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/db"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/transfer"
	"holdout/internal/wire"
)

func partitionRange(from, to int) cluster.PartitionSet {
	return db.Filter(cluster.AllPartitions(), func(p cluster.Partition) bool { return from <= int(p) && int(p) < to })
}

// place makes a new layout that gives a store some partitions, and tells the stores listed.
func (r *rig) place(store cluster.Process, partitions cluster.PartitionSet, told ...*running) {
	r.Helper()
	r.cluster = r.cluster.Clone()
	r.cluster.Version++
	for _, site := range r.cluster.Sites {
		for i := range site.Stores {
			if cluster.StoreAt(site.Name, site.Stores[i].Number) == store {
				site.Stores[i].Partitions = partitions
			}
		}
	}
	for _, s := range told {
		if err := s.layout.Adopt(r.cluster); err != nil {
			r.Fatal(err)
		}
	}
}

// awaitPlaced waits until the store has, on its disk, what the layout gives it and nothing else.
func (s *running) awaitPlaced() {
	s.log.Helper()
	s.log.eventually(string(s.self)+" has its partitions", func() bool {
		report := s.report()
		return report.Layout == s.layout.Current().Version && report.Serves == s.owned() && report.Durable == s.owned() && s.Status().Leaving == 0
	})
}

func TestAMoveIsThrottledShowsProgressAndGoesOnAfterACrash(t *testing.T) {
	simtest.Run(t, testAMoveIsThrottledShowsProgressAndGoesOnAfterACrash)
}

func testAMoveIsThrottledShowsProgressAndGoesOnAfterACrash(t *testing.T) {
	l := newLedger(t, 0, time.Hour)
	const rate, moved = 400_000, cluster.Partition(0)
	l.cluster.MoveRate = rate
	for i := 0; len(l.keys) < 400; i++ {
		if key := fmt.Appendf(nil, "%c%01000d", engine.NamespaceID, i); cluster.PartitionOf(cluster.KnownSecret, key) == moved {
			l.keys = append(l.keys, key)
			l.Add(l.effect(key, "TRANSFER t a b 1"))
		}
	}
	for _, key := range storetest.KeysIn(db.Only(moved))[:4] {
		l.Add(engine.Effect{Key: key, Value: make([]byte, 25_000)})
	}
	const size = 400*1020 + 4*25_000
	far, stores := l.startSite("one")[0], l.startSite("two")
	to, before := stores[1], stores[1].owned()
	stores[0].awaitFlushed(l.Last())
	began := time.Now()
	l.place(to.self, before.Union(db.Only(moved)), stores...)

	l.eventually("most has come", func() bool {
		status := to.Status()
		if status.Missing == 0 && status.CopiedBytes > 0 || !status.Serving {
			t.Fatalf("%+v", status)
		}
		if a := status.Arrival; a.DoneBytes > size/2 {
			if a.Partitions != 1 || a.TotalBytes < a.DoneBytes || a.BytesPerSecond == 0 || !slices.Equal(status.Sources, []cluster.Process{stores[0].self}) {
				t.Fatalf("%+v, with %s to be had too", status, far.self)
			}
			return true
		}
		return false
	})
	if took := time.Since(began); took < time.Second*size/2/rate-2*transfer.ThrottleSlack {
		t.Fatalf("half came in %v", took)
	}
	if answer := to.fetch(wire.Fetch{Keys: l.keys}); answer.Failure == "" && to.report().Arrival.Partitions > 0 {
		t.Fatal("it answered for half a partition")
	}
	to.awaitFlushed(l.Add())
	to = to.restartOn(to.crash())
	to.awaitPlaced()
	to.expectAll()
	l.expect(to)
	if again := to.Status().CopiedBytes; again > size*3/4 {
		t.Fatalf("after the crash it fetched %d of %d bytes", again, size)
	}
}

func TestARecordMovesThoughItTakesLongerThanASilentSourceIsWaitedFor(t *testing.T) {
	simtest.Run(t, testARecordMovesThoughItTakesLongerThanASilentSourceIsWaitedFor)
}

func testARecordMovesThoughItTakesLongerThanASilentSourceIsWaitedFor(t *testing.T) {
	r := newRig(t)
	const moved = cluster.Partition(0)
	r.cluster.MoveRate, r.tuning.CopyStall = engine.MaxValueBytes, 700*time.Millisecond
	r.Add(engine.Effect{Key: storetest.KeysIn(db.Only(moved))[0], Value: make([]byte, engine.MaxValueBytes)})
	stores := r.startSite("two")
	to := stores[1]
	r.place(to.self, to.owned().Union(db.Only(moved)), stores...)
	to.awaitPlaced()
	to.expectAll()
}

func TestAFeedThatLacksAPartitionIsNotTaken(t *testing.T) {
	simtest.Run(t, testAFeedThatLacksAPartitionIsNotTaken)
}

func testAFeedThatLacksAPartitionIsNotTaken(t *testing.T) {
	r := newRig(t)
	r.Churn(5)
	stores := r.startSite("two")
	s, before := stores[1], stores[1].owned()
	r.place(s.self, cluster.AllPartitions(), s)
	s.awaitPlaced()
	s.log.silent.Store(true)
	last := r.Last()
	s.send(cutDown(r.Apply(last, r.Churn(5)), before))
	s.send(r.Apply(last, r.Last()))
	s.expectAll()
}

// It runs on the real clock, so that partitions are dropped while their filters of holds are being renewed.
func TestADroppedPartitionLingersIsThenRefusedAndFreesTheDisk(t *testing.T) {
	t.Parallel()
	l := newLedger(t, 12_000, time.Hour)
	l.tuning.Linger = time.Hour
	l.Churn(200)
	l.trade(24, 500)
	l.Add(engine.Effect{Key: storetest.KeysIn(db.Only(255))[0], Value: []byte("x"), Due: storetest.TimeAt(1e9)})
	s := l.start("one/store-0")
	s.awaitFlushed(l.Last())
	disk := func() uint64 { return s.Dir.Size(s.Dir.Current()) }
	full := disk()

	l.place(s.self, partitionRange(0, 16), s)
	l.eventually("it reports the rest alone", func() bool { r := s.report(); return r.Serves == s.owned() && r.Durable == s.owned() })
	if err := l.Mismatch(storetest.Universe, s.fetch(wire.Fetch{Keys: storetest.Universe})); err != nil {
		t.Fatalf("a read that was on its way: %v", err)
	}
	s.stop()
	l.startSite("two") // a last copy is never dropped
	s = s.restartOn(s.Dir.Files)
	s.awaitPlaced()
	if answer := s.fetch(wire.Fetch{Keys: storetest.KeysIn(db.Only(16))}); !strings.Contains(answer.Failure, "does not own") {
		t.Fatalf("%+v", answer)
	}
	l.eventually("the disk is free", func() bool { l.Add(); return disk() < full/2 && s.Status().IDs.Generations == 1 })
	if it, _ := s.databases.Current().Whitebox().Pebble().NewIter(nil); it.First() && it.Key()[0] == keyspace.ExpiryTag || it.Close() != nil {
		t.Fatal("the index of what is due has an entry left")
	}
	s = s.restartOn(s.crash())
	s.expectAll()
	l.expect(s)
}

func TestAnOlderLayoutTakesNothingAway(t *testing.T) {
	simtest.Run(t, testAnOlderLayoutTakesNothingAway)
}

func testAnOlderLayoutTakesNothingAway(t *testing.T) {
	r := newRig(t)
	r.tuning.Linger = 0
	r.Churn(20)
	seed, s := r.cluster, r.startSite("two")[1]
	r.place(s.self, cluster.AllPartitions(), s)
	s.awaitPlaced()
	left := s.crash()
	r.cluster = seed
	kept, _ := filepath.Glob(filepath.Join(s.dir, "layout*"))
	if len(kept) != 1 || os.Remove(kept[0]) != nil {
		t.Fatalf("the layout is kept in %v", kept)
	}
	s = s.restartOn(left)
	s.await(r.Churn(5))
	if err := r.Mismatch(storetest.Universe, s.fetch(wire.Fetch{Keys: storetest.Universe})); err != nil || s.report().Serves != cluster.AllPartitions() {
		t.Fatalf("%+v: %v", s.report(), err)
	}
}

func TestAStoreWithNoPartitionsJoinsBehindATrimmedLog(t *testing.T) {
	simtest.Run(t, testAStoreWithNoPartitionsJoinsBehindATrimmedLog)
}

func testAStoreWithNoPartitionsJoinsBehindATrimmedLog(t *testing.T) {
	r := newRig(t)
	r.Churn(50)
	r.place("two/store-0", cluster.AllPartitions())
	r.place("two/store-1", cluster.PartitionSet{})
	r.start("two/store-0").await(r.Last())
	r.trim("two")
	s := r.start("two/store-1")
	s.await(r.Churn(5))
	r.place(s.self, partitionRange(100, 140), s)
	s.awaitPlaced()
	s.expectAll()
}

func TestACondemnedPartitionIsFetchedAfreshFromTheNamedPeer(t *testing.T) {
	simtest.Run(t, testACondemnedPartitionIsFetchedAfreshFromTheNamedPeer)
}

func testACondemnedPartitionIsFetchedAfreshFromTheNamedPeer(t *testing.T) {
	l := newLedger(t, 3000, time.Hour)
	l.tuning.FetchWait = 10 * time.Millisecond
	l.ChurnSmall(100)
	l.trade(10, 200)
	const bad = cluster.Partition(200)
	spoil := func(s *running) {
		s.awaitFlushed(l.Last())
		d := s.databases.Current()
		var wrong []engine.Effect
		for _, key := range storetest.KeysIn(db.Only(bad)) {
			wrong = append(wrong, engine.Effect{Key: key, Value: []byte("wrong")})
			d.Whitebox().PlantInCache(key, []byte("wrong"), l.Last())
		}
		for _, key := range l.keys {
			if cluster.PartitionOf(cluster.KnownSecret, key) == bad && l.now[string(key)] == nil {
				wrong = append(wrong, engine.Effect{Key: key, Value: l.effect(nil, "TRANSFER t a b 1").Value})
			}
		}
		if !slices.ContainsFunc(wrong, func(e engine.Effect) bool { return db.IsSettled(e.Key, e.Value) }) || d.Whitebox().Plant(wrong...) != nil {
			t.Fatal("no id was planted")
		}
	}
	s, why := l.start("one/store-0"), errors.New("it is outvoted")
	spoil(s)
	spoil(l.start("two/store-1"))
	if err := s.quarantinePartition(t.Context(), bad, why, "three/store-2"); err == nil || s.report().Serves != s.owned() {
		t.Fatalf("with nobody to supply it: %v", err)
	}
	l.start("three/store-2").await(l.Last())
	if err := s.quarantinePartition(t.Context(), bad, why, "three/store-2"); err != nil {
		t.Fatal(err)
	}
	if report := s.report(); !report.Serving || report.Serves.Len() < cluster.Partitions-1 {
		t.Fatalf("%+v", report)
	}
	for range 2 {
		s.awaitPlaced()
		s.awaitCached()
		s.expectAll()
		l.expect(s)
		s = s.restartOn(s.crash())
	}
}

func TestARebuildUsesEveryPeerAndLeavesASlowOneBehind(t *testing.T) {
	simtest.Run(t, testARebuildUsesEveryPeerAndLeavesASlowOneBehind)
}

func testARebuildUsesEveryPeerAndLeavesASlowOneBehind(t *testing.T) {
	r := newRig(t)
	r.tuning.CopyRound, r.tuning.CopyStall = 500*time.Millisecond, time.Hour
	m := r.meddle(10_000, func([]byte) verdict { return swallow })
	r.Churn(300)
	r.startSite("two")
	r.trim("one")
	s := r.start("one/store-0")
	r.eventually("both stores of two are sending", func() bool { return m.hits.Load() >= 2*transfer.StreamsPerSource })
	if sources := s.Status().Sources; len(sources) != 2 {
		t.Fatalf("its sources are %v", sources)
	}
	r.startSite("three")
	s.expectAll()
}

// The source's records are from before some entries that the receiver has long applied.
func TestALatePieceUndoesNothingThatTheLogHasDone(t *testing.T) {
	simtest.Run(t, testALatePieceUndoesNothingThatTheLogHasDone)
}

func testALatePieceUndoesNothingThatTheLogHasDone(t *testing.T) {
	l := newLedger(t, 3000, time.Hour)
	l.Churn(50)
	l.trade(10, 200)
	l.log("one").end.Store(uint64(l.Last()))
	s := l.start("two/store-1")
	s.await(l.Last())
	l.place(s.self, cluster.AllPartitions(), s)
	l.eventually("they are arriving", func() bool { return s.databases.Current().Partitions().Arriving.Len() > 0 })
	l.Churn(50)
	s.awaitFlushed(l.trade(10, 200))
	l.start("one/store-0")
	s.awaitPlaced()
	s.expectAll()
	l.expect(s)
}

// A source leaves out the ids that came after the receiver began to follow the log.
// Those that it has itself copied since then are not among them.
func TestASourceThatHasJustGotAPartitionSendsAllItsIDs(t *testing.T) {
	simtest.Run(t, testASourceThatHasJustGotAPartitionSendsAllItsIDs)
}

func testASourceThatHasJustGotAPartitionSendsAllItsIDs(t *testing.T) {
	l := newLedger(t, 3000, time.Hour)
	l.trade(10, 200)
	moved := partitionRange(0, 16)
	last, middle := l.start("two/store-1"), l.start("three/store-2")
	for p := range moved.All() {
		last.receiver.TrustOnly(p, []cluster.Process{middle.self})
	}
	last.await(l.Last())
	l.place(last.self, last.owned().Union(moved), last)
	l.eventually("they are arriving", func() bool { return last.databases.Current().Partitions().Arriving == moved })
	middle.awaitFlushed(l.trade(10, 20))
	l.start("one/store-0").await(l.Last())
	l.place(middle.self, middle.owned().Union(moved), last, middle)
	last.awaitPlaced()
	l.expect(last)
}

func TestACopyFromTheLeadersSiteMakesWayForTheLog(t *testing.T) {
	simtest.Run(t, testACopyFromTheLeadersSiteMakesWayForTheLog)
}

func testACopyFromTheLeadersSiteMakesWayForTheLog(t *testing.T) {
	r := newRig(t)
	r.tuning.CopyRound, r.cluster.MoveRate = 100*time.Millisecond, 1000 // a busy source keeps to that rate
	r.log("two").end.Store(uint64(r.Churn(20)))
	leaders, s := r.startSite("one")[0], r.start("two/store-1")
	s.await(r.Last())
	read := func() storeapi.Status { leaders.fetch(wire.Fetch{}); return s.Status() }
	read()
	r.place(s.self, cluster.AllPartitions(), s)
	r.eventually("it copies", func() bool { return read().CopiedBytes > 0 })
	for range 2 * transfer.MaxLagForBusy / storetest.TimeAt(1) {
		r.Add()
	}
	r.eventually("it has hung up", func() bool { return strings.Contains(read().HeldUp, transfer.ErrLogFirst.Error()) })
	s.log.end.Store(uint64(db.Latest))
	s.awaitPlaced()
	s.expectAll()
}
