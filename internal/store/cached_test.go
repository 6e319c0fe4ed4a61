package store

import (
	"holdout/internal/logpos"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/db"
	"holdout/internal/wire"
)

// awaitCached waits until the cache alone answers for most keys, and checks those.
func (s *running) awaitCached() {
	s.log.Helper()
	s.await(s.log.Last())
	s.log.eventually("the cache is warm", s.mostlyCached)
}

func (s *running) mostlyCached() bool {
	state, keys := s.log.StateAt(s.log.Last()), storetest.KeysIn(s.owned())
	v, err := s.databases.Current().View(db.Latest)
	if err != nil {
		s.log.Fatal(err)
	}
	defer v.Close()
	known := 0
	for _, key := range keys {
		if value, ok := v.DB.Whitebox().CachedIn(v, key); ok {
			if known++; string(value) != string(state[string(key)]) {
				s.log.Fatalf("%q is cached as %q, want %q", key, value, state[string(key)])
			}
		}
	}
	return known > len(keys)*9/10
}

func TestTheCacheIsWarmBeforeAnyRead(t *testing.T) {
	simtest.Run(t, testTheCacheIsWarmBeforeAnyRead)
}

func testTheCacheIsWarmBeforeAnyRead(t *testing.T) {
	r := newRig(t)
	r.ChurnSmall(200)
	s := r.startSite("one")[0]
	s.awaitCached()

	s = s.restartOn(s.crashAfterFlush())
	r.ChurnSmall(20)
	s.awaitCached()

	r.log("two").base.Store(uint64(r.Last()))
	copied := r.start("two/store-1")
	r.ChurnSmall(20)
	copied.awaitCached()
	if copied.Status().Copies == 0 {
		t.Error("the store was not copied")
	}
}

// The lead waits for this, so it must be neither early nor never.
// It runs on the real clock, because it spins to catch the first report that is not cold.
func TestAStoreReportsItselfColdUntilItsCacheIsFilled(t *testing.T) {
	r := newRig(t)
	r.ChurnSmall(200)
	s := r.startSite("one")[0]
	s.await(r.Last())
	s = s.restartOn(s.crashAfterFlush())
	for deadline := time.Now().Add(time.Minute); ; runtime.Gosched() { // no sleep, or it would be warm by then
		if report := s.report(); report.Serving && !report.Cold {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("it still reports %+v", report)
		}
	}
	if !s.mostlyCached() {
		t.Error("it no longer calls itself cold, and its cache is not filled")
	}
}

// The store starts cold, so the warming and the readers' offers race the applier.
// It runs on the real clock, since in virtual time they would take turns.
func TestCachedReadsAreExactWhileEntriesAreApplied(t *testing.T) {
	r := newRig(t)
	r.ChurnSmall(100)
	s := r.startSite("one")[0]
	s = s.restartOn(s.crashAfterFlush())
	var answered atomic.Int64
	var readers sync.WaitGroup
	done := func() bool { return answered.Load() >= 200 || t.Failed() }
	for range 4 {
		readers.Go(func() {
			for !done() {
				at := r.Last() - rand.N[logpos.Index](8)
				if answer := s.fetch(wire.Fetch{At: at, Exact: true, Keys: storetest.Universe}); answer.Failure != "" {
					continue
				} else if err := r.Mismatch(storetest.Universe, answer); err != nil || answer.At != at {
					t.Errorf("asked at %d, answered at %d: %v", at, answer.At, err)
				}
				answered.Add(1)
			}
		})
	}
	r.workUntil("enough reads were answered", func() bool {
		s.send(r.Apply(r.Last(), r.ChurnSmall(2)))
		s.await(r.Last())
		return done()
	})
	readers.Wait()
}

func TestWarmingDoesNotBringBackAKeyDeletedMeanwhile(t *testing.T) {
	simtest.Run(t, testWarmingDoesNotBringBackAKeyDeletedMeanwhile)
}

func testWarmingDoesNotBringBackAKeyDeletedMeanwhile(t *testing.T) {
	r := newRig(t)
	s, gone := r.start("one/store-0"), storetest.Universe[0]
	s.await(r.Add(engine.Effect{Key: gone, Value: []byte("old")}))
	v, err := s.databases.Current().View(db.Latest)
	if err != nil {
		t.Fatal(err)
	}
	defer v.Close()
	s.await(r.Add(engine.Effect{Key: gone}))
	left := int64(1 << 20)
	v.DB.Whitebox().WarmFrom(v, cluster.PartitionOf(cluster.KnownSecret, gone), &left)
	s.expectAll()
}
