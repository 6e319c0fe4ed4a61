package lognode

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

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

// brimfulDisk can be filled to the last byte by another program. A file can then be overwritten, but cannot grow.
type brimfulDisk struct {
	crowdedDisk
	refusals      atomic.Int64
	copiesOnWrite bool // so it cannot be overwritten either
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
	if info, err := f.Stat(); err == nil && f.disk.full.Load() && (f.disk.copiesOnWrite || at+int64(len(data)) > info.Size()) {
		f.disk.refusals.Add(1)
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, at)
}

func TestReadsGoOnWhenAnotherProgramFillsTheLastLogsDisk(t *testing.T) {
	t.Parallel()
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

// brimfulRig has each log on a disk of its own, with segments so small that the reserves are soon used up.
type brimfulRig struct {
	*rig
	logDisks map[string]*brimfulDisk
	stream   engine.StreamID
	batches  uint64
}

func newBrimfulRig(t *testing.T, sites ...string) *brimfulRig {
	t.Parallel()
	r := &brimfulRig{rig: newRig(t, 1<<20, sites...), logDisks: map[string]*brimfulDisk{}}
	r.disks = map[cluster.Process]vfs.FS{}
	for _, site := range sites {
		r.logDisks[site] = &brimfulDisk{crowdedDisk: crowdedDisk{FS: vfs.Default}}
		r.disks[cluster.LogAt(site)] = r.logDisks[site]
	}
	r.start(r.cluster.Processes()...)
	r.stream = r.register(1)
	r.do("MSET a 1 b 2 c 3")
	r.awaitReserves(64 << 10)
	t.Cleanup(func() { r.fill(false, sites...) }) // or the last record could not be written
	return r
}

func (r *brimfulRig) awaitReserves(bytes int64) {
	for log := range r.logs {
		r.await("the log has its reserves", func() bool {
			info, err := os.Stat(filepath.Join(r.dir, string(log), logFolder, "reserve-1.spare"))
			return err == nil && info.Size() == bytes
		})
	}
}

func (r *brimfulRig) anyLog(holds func(*Server) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(r.logs)), holds)
}

func (r *brimfulRig) do(line string) engine.Reply {
	r.batches++
	return r.write(r.stream, r.batches, line)
}

func (r *brimfulRig) fill(full bool, sites ...string) {
	for _, site := range sites {
		r.logDisks[site].full.Store(full)
	}
}

func (r *brimfulRig) awaitRefusal() {
	r.await("the status says why", func() bool {
		return r.anyLog(func(s *Server) bool {
			status := s.Status()
			return !status.Writable && strings.Contains(status.Refusal, "/log is full; writes resume")
		})
	})
}

func (r *brimfulRig) expectKeys(n int64) {
	if reply, _ := r.read("EXISTS a b c"); reply.Int != n {
		r.t.Fatalf("a read gave %+v", reply)
	}
}

func TestLogsOnFullDisksTakeDeletionsAndResume(t *testing.T) {
	t.Parallel()
	for _, sites := range [][]string{{"ash"}, {"ash", "chi", "dal"}} {
		t.Run("", func(t *testing.T) {
			r := newBrimfulRig(t, sites...)
			r.fill(true, sites...)
			r.awaitRefusal()
			r.await("a write is refused", func() bool { return r.do("SET a 1").Kind == engine.KindError })
			for range 3 * (64 << 10) / 512 { // more than the reserves hold
				if reply := r.do("DEL a"); reply.Kind == engine.KindError {
					t.Fatalf("a deletion gave %+v", reply)
				}
				if len(sites) > 1 {
					break
				}
			}
			r.expectKeys(2)
			r.fill(false, sites...)
			r.await("writes resume", func() bool { return r.do("SET a 1").Kind != engine.KindError })
			r.expectKeys(3)
		})
	}
}

func TestALeaderWhoseDiskIsFullMakesWay(t *testing.T) {
	r := newBrimfulRig(t, "ash", "chi", "dal")
	var leader string
	r.await("there is a leader", func() bool { leader = r.logs["ash/log"].Status().Leader; return leader != "" })
	r.fill(true, leader)
	r.await("another site takes writes", func() bool {
		return r.anyLog(func(s *Server) bool {
			status := s.Status()
			return status.Writable && !slices.Contains(status.Voters, leader)
		})
	})
	if reply := r.do("SET a 2"); reply.Kind == engine.KindError {
		t.Fatalf("a write gave %+v", reply)
	}
	r.fill(false, leader)
	r.await("it votes again", func() bool { return slices.Contains(r.logs[cluster.LogAt(leader)].Status().Voters, leader) })
}

// The stores are on the same disks, so they flush nothing, and nothing can be trimmed.
func TestReadsGoOnWhenTheLogsHaveUsedUpTheirReserves(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		sites         []string
		copiesOnWrite bool
	}{
		"the last site":            {[]string{"ash"}, false},
		"three sites":              {[]string{"ash", "chi", "dal"}, false},
		"no file can be rewritten": {[]string{"ash"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := &brimfulRig{rig: newRig(t, 512<<10, test.sites...)}
			disk := &brimfulDisk{crowdedDisk: crowdedDisk{FS: vfs.Default}, copiesOnWrite: test.copiesOnWrite}
			r.disks = map[cluster.Process]vfs.FS{}
			for _, site := range test.sites {
				r.disks[cluster.LogAt(site)] = disk
				for _, store := range r.cluster.Stores(site) {
					r.disks[store] = &disk.crowdedDisk
				}
			}
			r.start(r.cluster.Processes()...)
			defer disk.full.Store(false)
			r.stream = r.register(1)
			r.do("MSET a 1 b 2 c 3")
			r.awaitReserves(32 << 10)
			disk.full.Store(true)
			r.await("the leader has no room left", func() bool {
				return r.anyLog(func(s *Server) bool { p, _ := s.voter.watch(); return p.leading && s.isSpent(p.term) })
			})
			r.awaitRefusal()
			if len(test.sites) > 1 { // for longer than a leader whose disk has stalled would stay
				time.Sleep(r.cluster.Voting().Timing.LagBound + 2*time.Second)
			}
			r.expectKeys(3)
			disk.full.Store(false)
			r.await("writes resume", func() bool { return r.do("SET d 1").Kind != engine.KindError })
		})
	}
}
