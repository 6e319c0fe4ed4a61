package store

import (
	"context"
	"crypto/rand"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/store/lsm"
	"holdout/internal/store/storedir"
	"holdout/internal/wire"
)

// smallDisk has a capacity, of which the store's tables take their part.
type smallDisk struct {
	vfs.FS
	dir      string
	capacity atomic.Uint64
	failing  atomic.Bool
}

func newSmallDisk(dir string, capacity uint64) *smallDisk {
	d := &smallDisk{dir: dir}
	d.capacity.Store(capacity)
	d.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if d.failing.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	}))
	return d
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	on, total := storedir.Dir{Files: d.FS, Root: d.dir}, d.capacity.Load()
	return vfs.DiskUsage{TotalBytes: total, AvailBytes: total - min(total, on.Size(on.Current()))}, nil
}

func TestAStoreWhoseDiskIsFullServesOnAndResumes(t *testing.T) {
	simtest.Run(t, testAStoreWhoseDiskIsFullServesOnAndResumes)
}

func testAStoreWhoseDiskIsFullServesOnAndResumes(t *testing.T) {
	r, dir := newRig(t), t.TempDir()
	disk := newSmallDisk(dir, 1<<30)
	s := r.startOn("one/store-0", dir, disk)
	s.awaitFlushed(r.Churn(50))

	disk.capacity.Store(0)
	r.eventually("it knows", func() bool { return s.report().ShortOfSpace() && s.databases.Current().IsDiskFull() })
	r.eventually("Pebble is at rest", func() bool {
		m := s.databases.Current().Whitebox().Pebble().Metrics()
		return m.Flush.NumInProgress+m.Compact.NumInProgress == 0
	})
	disk.failing.Store(true)
	r.Churn(20)
	time.Sleep(3 * r.tuning.FlushEvery)
	s.expectAll()
	r.eventually("its memory is full too, and it says so", func() bool {
		if s.Status().Applied.Index == r.Last() {
			r.Churn(50)
		}
		return strings.Contains(s.Status().Problem, "disk is full")
	})

	disk.failing.Store(false)
	disk.capacity.Store(1 << 30)
	s.awaitFlushed(r.Last())
	s.expectAll()
	r.eventually("it has room", func() bool { return !s.report().ShortOfSpace() })
}

// usedDisk is large, and nearly full of other things.
type usedDisk struct {
	vfs.FS
	free atomic.Uint64
}

func (d *usedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 500 << 30, AvailBytes: d.free.Load()}, nil
}

func TestASmallStoreTakesWritesOnALargeDiskThatOthersHaveNearlyFilled(t *testing.T) {
	simtest.Run(t, testASmallStoreTakesWritesOnALargeDiskThatOthersHaveNearlyFilled)
}

func testASmallStoreTakesWritesOnALargeDiskThatOthersHaveNearlyFilled(t *testing.T) {
	r, disk := newRig(t), &usedDisk{FS: vfs.NewMem()}
	disk.free.Store(1 << 30)
	s := r.startOn("one/store-0", t.TempDir(), disk)
	s.awaitFlushed(r.Churn(20))
	r.eventually("it has measured its data", func() bool { return s.report().Bytes > 0 })
	if report := s.report(); report.ShortOfSpace() {
		t.Fatalf("it is short of space with %d bytes of data", report.Bytes)
	}
	disk.free.Store(storedir.SmallStoreBytes)
	r.eventually("it is short of space", func() bool { return s.report().ShortOfSpace() })
}

// brimfulDisk fails every write for which there is no room.
type brimfulDisk struct {
	vfs.FS
	on       storedir.Dir
	capacity atomic.Uint64
}

func (d *brimfulDisk) used() uint64 {
	_, ballast := d.on.Ballast()
	return d.on.Size(d.on.Current()) + ballast
}

func (d *brimfulDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	total := d.capacity.Load()
	return vfs.DiskUsage{TotalBytes: total, AvailBytes: total - min(total, d.used())}, nil
}

func TestAStoreStartsOnADiskWithNoByteFree(t *testing.T) {
	simtest.Run(t, testAStoreStartsOnADiskWithNoByteFree)
}

func testAStoreStartsOnADiskWithNoByteFree(t *testing.T) {
	r, disk := newRig(t), &brimfulDisk{on: storedir.Dir{Files: vfs.NewMem(), Root: t.TempDir()}}
	disk.capacity.Store(1 << 30)
	disk.FS = errorfs.Wrap(disk.on.Files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) && disk.used() >= disk.capacity.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	hasBallast := func() bool { _, bytes := disk.on.Ballast(); return bytes > 0 }
	s := r.startOn("one/store-0", disk.on.Root, disk)
	s.awaitFlushed(r.Churn(50))
	r.eventually("it has ballast", hasBallast)
	if err := s.stop(); err != nil {
		t.Fatal(err)
	}

	r.trim("one")
	r.Churn(5)
	for range 2 {
		disk.capacity.Store(disk.used() - 16<<10) // or the removal of Pebble's OPTIONS would make room
		s = s.restartOn(disk)
		s.expectAll()
		r.eventually("it keeps what is left for the next start", hasBallast)
		if err := s.stop(); err != nil {
			t.Fatal(err)
		}
	}
	s = s.restartOn(disk)
	disk.capacity.Store(1 << 30)
	s.awaitFlushed(r.Churn(5))
	r.eventually("it has all its ballast again", func() bool { _, bytes := disk.on.Ballast(); return bytes >= storedir.LeastBallast*3/4 })
}

func TestDeletionsGiveANearlyFullStoreItsRoomBack(t *testing.T) {
	simtest.Run(t, testDeletionsGiveANearlyFullStoreItsRoomBack)
}

func testDeletionsGiveANearlyFullStoreItsRoomBack(t *testing.T) {
	r, dir := newRig(t), t.TempDir()
	disk := newSmallDisk(dir, 1<<30)
	s := r.startOn("one/store-0", dir, disk)
	var deletions []engine.Effect
	for i := range 100 {
		value := make([]byte, 30_000)
		rand.Read(value)
		r.Add(engine.Effect{Key: storetest.Key(engine.NamespaceKey, i), Value: value})
		deletions = append(deletions, engine.Effect{Key: storetest.Key(engine.NamespaceKey, i)})
	}
	s.awaitFlushed(r.Last())
	disk.capacity.Store(11 << 19) // too little for a second copy of them
	r.eventually("it is short of space", func() bool { return s.report().ShortOfSpace() })
	for range 2 * lsm.CompactAtRuns { // the log's time goes on
		s.await(r.Add())
		time.Sleep(r.tuning.FlushEvery / 2)
	}
	r.Add(deletions...)
	r.eventually("it has room", func() bool { return !s.report().ShortOfSpace() })
}

func TestASourceThatRunsLowOnRoomKeepsNoReplacedFileForACopy(t *testing.T) {
	for name, low := range map[string]bool{"with room": false, "running low": true} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			r, disk := newRig(t), &usedDisk{FS: vfs.NewMem()}
			r.tuning.CopyRound, r.tuning.CopyStall, r.cluster.MoveRate = 15*time.Second, time.Hour, 1000 // a busy source keeps to that rate
			disk.free.Store(100 << 30)
			writeAll := func() logpos.Index {
				var effects []engine.Effect
				for i := range 20_000 {
					effects = append(effects, engine.Effect{Key: storetest.Key(engine.NamespaceKey, i), Value: []byte(strings.Repeat(rand.Text(), 8))})
				}
				return r.Add(effects...)
			}
			source, s := r.startOn("one/store-0", t.TempDir(), disk), r.start("two/store-1")
			source.awaitFlushed(writeAll())
			s.await(r.Last())
			readFor := func(d time.Duration) {
				for began := time.Now(); time.Since(began) < d; time.Sleep(10 * time.Millisecond) {
					source.fetch(wire.Fetch{})
				}
			}
			r.place(s.self, cluster.AllPartitions(), s)
			r.eventually("it copies", func() bool { readFor(10 * time.Millisecond); return s.Status().CopiedBytes > 0 })
			last, database := writeAll(), source.databases.Current()
			r.eventually("it has flushed", func() bool { readFor(10 * time.Millisecond); return database.FlushedIndex() >= last })
			database.Compact(t.Context(), func(context.Context) bool { return false })
			if low {
				disk.free.Store(storedir.SmallStoreBytes + 3*source.report().Bytes)
			}
			readFor(5 * time.Second)
			report, pinned := source.report(), database.Whitebox().Pebble().Metrics().Table.ZombieSize
			if report.RunningLow() != low || (pinned == 0) != low || s.Status().Missing == 0 {
				t.Errorf("with %d bytes of data and %d of room, %d are pinned, and %d partitions are missing", report.Bytes, report.Room, pinned, s.Status().Missing)
			}
		}))
	}
}
