package lognode

import (
	"testing"
	"time"

	"holdout/internal/lab/simtest"
	"holdout/internal/wire"
)

// The store gets its last entries when they are already too old to be missing from its redo log, so writes wait until that has them.
func TestWritesGoOnAsSoonAsAStoreOfTheLastSiteHasCaughtUp(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 1<<20, "ash")
		r.start(r.cluster.Processes()...)
		stream := r.register(1)
		r.write(stream, 1, "SET a 1")
		r.stop("ash/store-0")
		r.write(stream, 2, "SET a 2")
		time.Sleep(2 * wire.CrashLossBound)

		started := time.Now()
		r.start("ash/store-0")
		time.Sleep(300 * time.Millisecond) // until the leader counts on it again
		r.write(stream, 3, "SET a 3")
		if waited := time.Since(started); waited > time.Second {
			t.Errorf("a write was answered %v after the store's start", waited)
		}
	})
}
