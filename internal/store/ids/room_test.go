package ids

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
)

func TestACompactionWaitsForRoom(t *testing.T) {
	p := newPair(t, vfs.NewCrashableMem(), tinyMemory)
	p.fill(2, forever)
	p.Drop(cluster.AllPartitions())
	p.seal()
	for _, free := range []int64{0, 1 << 30, 0, 1 << 30} {
		if wanted := (SettledArchive{p.Archive}).NeedsCompaction(func() int64 { return free }); wanted != (free > 0) {
			t.Errorf("with %d bytes free, it compacts: %v", free, wanted)
		}
	}
}

// roomlessDisk takes every write, but says that it is full until it has grown.
type roomlessDisk struct {
	vfs.FS
	grown atomic.Bool
}

func (d *roomlessDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.grown.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 20}, nil
}

func TestAMergeWaitsForRoom(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		disk := &roomlessDisk{FS: vfs.NewMem()}
		p := newPair(t, disk, tinyMemory)
		for p.Stats().Runs < fanIn {
			p.fill(1, forever)
			p.seal()
			if synctest.Wait(); slices.ContainsFunc(p.head().runs, func(r run) bool { return r.tier > 0 }) {
				t.Fatal("it has merged runs on a full disk")
			}
		}
		disk.grown.Store(true)
		p.fill(1, forever)
		p.seal()
		if synctest.Wait(); p.Stats().Runs >= fanIn {
			t.Fatal("it has not merged them now that there is room")
		}
	})
}
