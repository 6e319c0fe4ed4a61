package lognode

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
)

func TestWritesAreRefusedOnlyWhileNoCopyHasRoom(t *testing.T) {
	simtest.Run(t, testWritesAreRefusedOnlyWhileNoCopyHasRoom)
}

func testWritesAreRefusedOnlyWhileNoCopyHasRoom(t *testing.T) {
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
		_, ash := s.stores.Site("ash")
		_, chi := s.stores.Site("chi")
		return ash && chi
	}))

	ash.full.Store(true)
	r.await("the logs know", everyLog(func(s *Server) bool { report, _ := s.stores.Last("ash/store-0"); return report.ShortOfSpace() }))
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

// brimfulDisk can be filled to the last byte by another program. A file can then be overwritten, but cannot grow.
type brimfulDisk struct {
	crowdedDisk
	refusals atomic.Int64
}

type brimfulFile struct {
	vfs.File
	disk *brimfulDisk
}

func (d *brimfulDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	return brimfulFile{file, d}, err
}

func (f brimfulFile) WriteAt(data []byte, at int64) (int, error) {
	if info, err := f.Stat(); err == nil && f.disk.full.Load() && at+int64(len(data)) > info.Size() {
		f.disk.refusals.Add(1)
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, at)
}

func TestReadsGoOnWhenAnotherProgramFillsTheLastLogsDisk(t *testing.T) {
	simtest.Run(t, testReadsGoOnWhenAnotherProgramFillsTheLastLogsDisk)
}

func testReadsGoOnWhenAnotherProgramFillsTheLastLogsDisk(t *testing.T) {
	r := newRig(t, 1<<30, "ash")
	disk := &brimfulDisk{crowdedDisk: crowdedDisk{FS: vfs.Default}}
	r.disks = map[cluster.Process]vfs.FS{"ash/log": disk}
	r.logs["ash/log"] = must(Open(r.config("ash/log")))
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- r.logs["ash/log"].Run(ctx); close(ended) }()
	defer func() { stop(); <-ended }()
	r.start("ash/store-0", "ash/store-1", "nyc/witness")
	r.write(r.register(1), 1, "MSET a 1 b 2")

	disk.full.Store(true)
	r.await("the log wants to grow", func() bool { return disk.refusals.Load() > 0 })
	select {
	case err := <-ended:
		t.Fatalf("the log has stopped: %v", err)
	case <-time.After(10 * time.Second):
		if reply, _ := r.read("EXISTS a b"); reply.Int != 2 {
			t.Fatalf("a read gave %+v", reply)
		}
	}
}

func TestLogsOnFullDisksGoOnOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		sites      []string
		onlyLeader bool
	}{
		"the last site":       {[]string{"ash"}, false},
		"all of three sites":  {[]string{"ash", "chi", "dal"}, false},
		"the leader of three": {[]string{"ash", "chi", "dal"}, true},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			r := newRig(t, 1<<30, test.sites...)
			r.disks = map[cluster.Process]vfs.FS{}
			for _, site := range test.sites {
				r.disks[cluster.LogAt(site)] = &brimfulDisk{crowdedDisk: crowdedDisk{FS: vfs.Default}}
			}
			fill := func(full bool, sites ...string) {
				for _, site := range sites {
					r.disks[cluster.LogAt(site)].(*brimfulDisk).full.Store(full)
				}
			}
			defer fill(false, test.sites...)
			r.start(r.cluster.Processes()...)
			stream := r.register(1)
			r.write(stream, 1, "INCR n")
			anyStatus := func(holds func(logapi.Status) bool) func() bool {
				return func() bool {
					return slices.ContainsFunc(test.sites, func(site string) bool { return holds(r.logs[cluster.LogAt(site)].Status()) })
				}
			}
			var leader string
			r.await("all sites vote", anyStatus(func(s logapi.Status) bool { leader = s.Leader; return s.Writable && len(s.Voters) == len(test.sites) }))

			if test.onlyLeader {
				fill(true, leader)
				r.await("the others take writes", anyStatus(func(s logapi.Status) bool { return s.Writable && !slices.Contains(s.Voters, leader) }))
			} else {
				fill(true, test.sites...)
				time.Sleep(20 * time.Second)
				if reply, _ := r.read("EXISTS n"); reply.Int != 1 {
					t.Errorf("a read gave %+v", reply)
				}
			}
			if status := r.logs[cluster.LogAt(leader)].Status(); !status.Room.DiskFull || !strings.Contains(status.Refusal, leader+"/log is full") {
				t.Errorf("its room is %+v, and it says %q", status.Room, status.Refusal)
			}

			fill(false, test.sites...)
			r.await("all sites vote again", anyStatus(func(s logapi.Status) bool { return s.Writable && len(s.Voters) == len(test.sites) }))
			if reply := r.write(stream, 2, "INCR n"); reply.Int != 2 {
				t.Fatalf("the second increment gave %+v", reply)
			}
		}))
	}
}
