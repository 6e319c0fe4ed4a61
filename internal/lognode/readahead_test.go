package lognode

import (
	"testing"

	"holdout/internal/lab/simtest"
)

func TestASiteCatchesUpFromTheLeadersDisk(t *testing.T) {
	simtest.Run(t, testASiteCatchesUpFromTheLeadersDisk)
}

func testASiteCatchesUpFromTheLeadersDisk(t *testing.T) {
	r := newRig(t, 1<<30, "ash", "chi", "dal")
	r.start(r.cluster.Processes()...)
	stream := r.register(1)
	r.stop("dal/log")
	const writes = 20
	for number := range uint64(writes) {
		r.write(stream, 1+number, filler)
	}
	r.await("dal is voted out", func() bool { return len(r.logs["ash/log"].Status().Voters)+len(r.logs["chi/log"].Status().Voters) == 4 })
	r.stop("ash/log", "chi/log") // which empties their caches
	r.start(r.cluster.Logs()...)
	r.await("dal has caught up", func() bool { return r.logs["dal/log"].Status().Sites["dal"].Writes == writes })
}
