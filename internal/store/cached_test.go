package store

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// awaitCached waits until the cache alone answers for most keys, and checks those.
func (s *running) awaitCached() {
	s.log.Helper()
	s.await(s.log.last())
	s.log.eventually("the cache is warm", s.mostlyCached)
}

func (s *running) mostlyCached() bool {
	state, keys := s.log.stateAt(s.log.last()), keysIn(s.owned())
	v, err := s.databases.Current().view(latest)
	if err != nil {
		s.log.Fatal(err)
	}
	defer v.close()
	known := 0
	for _, key := range keys {
		if value, ok := v.DB.whitebox().cachedIn(v, key); ok {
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
	r.churnSmall(200)
	s := r.startSite("one")[0]
	s.awaitCached()

	s = s.restartOn(s.crashAfterFlush())
	r.churnSmall(20)
	s.awaitCached()

	r.log("two").base.Store(uint64(r.last()))
	copied := r.start("two/store-1")
	r.churnSmall(20)
	copied.awaitCached()
	if copied.Status().Copies == 0 {
		t.Error("the store was not copied")
	}
}

// The lead waits for this, so it must be neither early nor never.
// It runs on the real clock, because it spins to catch the first report that is not cold.
func TestAStoreReportsItselfColdUntilItsCacheIsFilled(t *testing.T) {
	r := newRig(t)
	r.churnSmall(200)
	s := r.startSite("one")[0]
	s.await(r.last())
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
	r.churnSmall(100)
	s := r.startSite("one")[0]
	s = s.restartOn(s.crashAfterFlush())
	var answered atomic.Int64
	var readers sync.WaitGroup
	done := func() bool { return answered.Load() >= 200 || t.Failed() }
	for range 4 {
		readers.Go(func() {
			for !done() {
				at := r.last() - rand.N[voting.Index](8)
				if answer := s.fetch(wire.Fetch{At: at, Exact: true, Keys: universe}); answer.Failure != "" {
					continue
				} else if err := r.mismatch(universe, answer); err != nil || answer.At != at {
					t.Errorf("asked at %d, answered at %d: %v", at, answer.At, err)
				}
				answered.Add(1)
			}
		})
	}
	r.workUntil("enough reads were answered", func() bool {
		s.send(r.apply(r.last(), r.churnSmall(2)))
		s.await(r.last())
		return done()
	})
	readers.Wait()
}

func TestWarmingDoesNotBringBackAKeyDeletedMeanwhile(t *testing.T) {
	simtest.Run(t, testWarmingDoesNotBringBackAKeyDeletedMeanwhile)
}

func testWarmingDoesNotBringBackAKeyDeletedMeanwhile(t *testing.T) {
	r := newRig(t)
	s, gone := r.start("one/store-0"), universe[0]
	s.await(r.add(engine.Effect{Key: gone, Value: []byte("old")}))
	v, err := s.databases.Current().view(latest)
	if err != nil {
		t.Fatal(err)
	}
	defer v.close()
	s.await(r.add(engine.Effect{Key: gone}))
	left := int64(1 << 20)
	v.DB.whitebox().warmFrom(v, cluster.PartitionOf(cluster.KnownSecret, gone), &left)
	s.expectAll()
}
