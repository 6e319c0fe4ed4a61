package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/wire"
)

// withoutWorkers has a store that has applied one entry and does not run, so that whatever it answers was answered directly.
func withoutWorkers(t *testing.T, test func(r *rig, s *Server, read func() *wire.Fetch)) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		s := r.openOn("one/store-0", r.TempDir(), vfs.NewCrashableMem())
		defer r.run(s)
		key := storetest.Universe[0]
		s.applier.follow(r.Context(), r.Apply(1, r.Add(engine.Effect{Key: key, Value: []byte("value")})))
		id := uint64(0)
		test(r, s, func() *wire.Fetch {
			id++
			return &wire.Fetch{ID: id, At: r.Last(), Exact: true, Keys: [][]byte{key}, ReplyTo: "two/log"}
		})
	})
}

func expectAnsweredAndQueued(t *testing.T, s *Server, answered uint64, queued int) {
	t.Helper()
	if s.Status().Fetches != answered || len(s.fetches) != queued {
		t.Fatalf("%d reads were answered and %d are queued, want %d and %d", s.Status().Fetches, len(s.fetches), answered, queued)
	}
}

func TestAReadFromMemoryNeedsNoWorkerButPassesNoQueue(t *testing.T) {
	withoutWorkers(t, func(r *rig, s *Server, read func() *wire.Fetch) {
		time.Sleep(time.Second)
		s.takeFetch(read())
		if expectAnsweredAndQueued(r.T, s, 1, 0); !s.report().Asked {
			r.Error("the store does not report that it is being read")
		}
		s.takeFetch(&wire.Fetch{ReplyTo: "two/log"}) // a prefetch
		s.takeFetch(read())
		expectAnsweredAndQueued(r.T, s, 1, 1)
		<-s.prefetches
		s.takeFetch(read())
		expectAnsweredAndQueued(r.T, s, 1, 2)
	})
}

func TestAReadThatWaitedIsAnsweredDirectlyUnlessItWasCancelled(t *testing.T) {
	withoutWorkers(t, func(r *rig, s *Server, read func() *wire.Fetch) {
		next := r.Add()
		wanted, cancelled := read(), read()
		s.takeFetch(wanted)
		s.takeFetch(cancelled)
		s.wanted.cancel(cancelled.ReplyTo, []uint64{cancelled.ID})
		expectAnsweredAndQueued(r.T, s, 0, 0)
		s.applier.follow(r.Context(), r.Apply(next-1, next))
		s.wakeFetches()
		if expectAnsweredAndQueued(r.T, s, 1, 1); !s.wanted.add(wanted, 0) {
			r.Error("a repeat of the answered read would be ignored")
		}
	})
}

// The workers would otherwise stay idle, and the store would never report that it is full.
func TestAFloodOfReadsFromMemoryGoesToTheWorkers(t *testing.T) {
	withoutWorkers(t, func(r *rig, s *Server, read func() *wire.Fetch) {
		var by directAnswers
		answered := 0
		for now := time.Duration(0); answered < 100 && by.mayBegin(now); now += directBurst / 10 {
			by.book(now, directBurst/10)
			answered++
		}
		if answered != 11 {
			r.Errorf("%d answers followed each other", answered)
		}
		s.byReceivers.book(s.Clock.Monotonic(), directBurst)
		s.takeFetch(read())
		expectAnsweredAndQueued(r.T, s, 0, 1)
		s.nextFetch(r.Context())
		time.Sleep(directBurst)
		s.takeFetch(read())
		expectAnsweredAndQueued(r.T, s, 1, 0)
	})
}
