package lognode

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
)

func TestWritesAreRefusedOnlyWhileNoCopyHasRoom(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1<<20, "ash", "chi")
	ash, chi := &crowdedDisk{FS: vfs.Default}, &crowdedDisk{FS: vfs.Default}
	r.disks = map[cluster.Process]vfs.FS{"ash/store-0": ash, "chi/store-0": chi}
	r.start(r.cluster.Processes()...)
	stream, batches := r.register(1), uint64(0)
	do := func(line string) engine.Reply { batches++; return r.write(stream, batches, line) }
	everyLog := func(holds func(*Server) bool) func() bool {
		return func() bool { return holds(r.logs["ash/log"]) && holds(r.logs["chi/log"]) }
	}
	r.await("all stores serve", everyLog(func(s *Server) bool {
		_, ash := s.stores.site("ash")
		_, chi := s.stores.site("chi")
		return ash && chi
	}))

	ash.full.Store(true)
	r.await("the logs know", everyLog(func(s *Server) bool { report, _ := s.stores.last("ash/store-0"); return report.Cramped() }))
	r.await("one full disk stops no write", func() bool { return do("MSET a 1 b 2").Kind != engine.KindError })

	chi.full.Store(true)
	r.await("a write is refused", func() bool { return do("SET a 1").Kind == engine.KindError })
	r.await("the status says why", func() bool {
		return !everyLog(func(s *Server) bool {
			status := s.Status()
			return status.Writable || !strings.Contains(status.Refusal, "nearly full")
		})()
	})
	if reply := do("DEL a"); reply.Int != 1 {
		t.Fatalf("a deletion gave %+v", reply)
	}
	if reply, _ := r.read("EXISTS a b"); reply.Int != 1 {
		t.Fatalf("a read gave %+v", reply)
	}

	chi.full.Store(false)
	r.await("writes resume", func() bool { return do("SET c 1").Kind != engine.KindError })
}
