package lognode

import (
	"os"
	"slices"
	"testing"
	"time"

	"holdout/internal/lab/simtest"
)

// Ash's stores have all but the last writes, and chi's log has those. So nothing is lost, though each site has lost a disk.
func TestAnEmptiedLogLeadsUpToTheOnlyWholeCopy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 64<<20, "ash", "chi")
		r.start(r.cluster.Processes()...)
		stream := r.register(1)
		r.write(stream, 1, "INCR a")
		time.Sleep(10 * time.Second)

		r.stop("ash/log")
		r.await("chi votes alone", func() bool { return slices.Equal(r.logs["chi/log"].Status().Voters, []string{"chi"}) })
		r.write(stream, 2, "INCR a")
		r.stop("chi/store-0")
		time.Sleep(5 * time.Second)

		check(os.RemoveAll(r.config("ash/log").Dir))
		r.start("ash/log")
		r.await("ash votes again", func() bool { return slices.Contains(r.logs["chi/log"].Status().Voters, "ash") })
		if reply := r.write(r.register(2), 1, "INCR a"); reply.Int != 3 {
			t.Fatalf("the third INCR gives %+v", reply)
		}
	})
}
