package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/lab/simtest"
	"holdout/internal/wire"
)

// Every write waits for a prefetch, so a flood of reads must not stand before one.
func TestAPrefetchPassesAFullQueueOfReads(t *testing.T) {
	simtest.Run(t, testAPrefetchPassesAFullQueueOfReads)
}

func testAPrefetchPassesAFullQueueOfReads(t *testing.T) {
	r := newRig(t)
	s := r.openOn("one/store-0", r.TempDir(), vfs.NewCrashableMem())
	for range maxQueuedFetches {
		s.admit(&wire.Fetch{ID: rand.Uint64(), Exact: true, ReplyTo: "two/log"})
	}
	prefetch := &wire.Fetch{ReplyTo: "two/log"}
	s.admit(prefetch)
	if next := s.nextFetch(t.Context()); next != prefetch || s.Status().Refusals != 0 {
		t.Errorf("the next to be answered is %+v, and %d were refused", next, s.Status().Refusals)
	}
	r.run(s)
}

func TestAGatewaysReadPassesAnothersFloodAndTheLeadersProbeDoesNot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		s := r.openOn("one/store-0", r.TempDir(), vfs.NewCrashableMem())
		const flood = 100
		keys := [][]byte{[]byte("kk")}
		for id := range uint64(flood) {
			s.admit(&wire.Fetch{ID: id, Exact: true, Keys: keys, ReplyTo: "near/gateway"})
		}
		probe, read := &wire.Fetch{Exact: true, ReplyTo: "two/log"}, &wire.Fetch{Exact: true, Keys: keys, ReplyTo: "far/gateway"}
		s.admit(probe)
		s.admit(read)
		for place := range flood + 2 {
			if f := s.nextFetch(t.Context()); f == read != (place == 1) || f == probe != (place == flood+1) {
				t.Errorf("at place %d is a fetch of %s", place, f.ReplyTo)
			}
		}
		r.run(s)
	})
}

func TestReadsKeepAThirdOfAStoreThatPrefetchesWouldFill(t *testing.T) {
	simtest.Run(t, testReadsKeepAThirdOfAStoreThatPrefetchesWouldFill)
}

func testReadsKeepAThirdOfAStoreThatPrefetchesWouldFill(t *testing.T) {
	r := newRig(t)
	s := r.openOn("one/store-0", r.TempDir(), vfs.NewCrashableMem())
	for _, readCost := range []time.Duration{100 * time.Microsecond, 10 * time.Millisecond} {
		for range 1000 { // a calm time earns neither side a long turn
			s.bookFetch(&wire.Fetch{Exact: true}, time.Second)
		}
		var reading, all time.Duration
		for all < 5*time.Second {
			for len(s.fetches) < 2 {
				s.admit(&wire.Fetch{ID: rand.Uint64(), Exact: true, ReplyTo: "two/log"})
			}
			if len(s.prefetches) == 0 {
				s.admit(&wire.Fetch{ID: rand.Uint64(), ReplyTo: "two/log"})
			}
			f, took := s.nextFetch(t.Context()), time.Millisecond
			if f.Exact {
				took, reading = readCost, reading+readCost
			}
			s.bookFetch(f, took)
			all += took
		}
		if share := float64(reading) / float64(all); share < 0.32 || share > 0.35 {
			t.Errorf("reads of %v each got %.2f of the time", readCost, share)
		}
	}
	r.run(s)
}

func TestAStoreIsFullOnlyWhileReadsQueueWithoutABreak(t *testing.T) {
	simtest.Run(t, testAStoreIsFullOnlyWhileReadsQueueWithoutABreak)
}

func testAStoreIsFullOnlyWhileReadsQueueWithoutABreak(t *testing.T) {
	r := newRig(t)
	s := r.openOn("one/store-0", r.TempDir(), vfs.NewCrashableMem())
	read := func() { s.admit(&wire.Fetch{ID: rand.Uint64(), Exact: true, ReplyTo: "two/log"}) }
	read()
	time.Sleep(fullAfter)
	read()
	if s.nextFetch(t.Context()); !s.report().Full {
		t.Error("a standing queue is not reported")
	}
	if s.nextFetch(t.Context()); s.report().Full {
		t.Error("an empty queue is reported")
	}
	before := s.Clock.Monotonic()
	if read(); s.report().Full && s.Clock.Monotonic()-before < fullAfter {
		t.Error("a new queue is reported")
	}
	r.run(s)
}

// A follower's log would then send each entry by itself, which costs both of them more than the entries do.
func TestALogsOwnCheckDoesNotAskForAFasterFeed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		s := r.start("one/store-0")
		for i, f := range []wire.Fetch{{Heavy: true, ReplyTo: "one/log"}, {ReplyTo: "one/log"}, {Heavy: true, ReplyTo: "two/log"}} {
			time.Sleep(2 * time.Second)
			f.ID, f.At = uint64(i), 100
			s.log.answers.Store(f.ID, make(chan *wire.Fetched, 1))
			s.admit(&f)
			if asked := s.report().Asked; asked != (i > 0) {
				t.Errorf("after %+v, its report asks for entries: %v", f, asked)
			}
		}
	})
}
