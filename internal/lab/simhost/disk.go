package simhost

import (
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/lab/simdisk"
)

// disk is a file system in memory as one start of a process sees it. After a crash the
// next start gets a copy, so nothing that the old one does while it winds down counts.
type disk struct {
	*simdisk.FS
	capacity uint64
	syncTime time.Duration

	stalled atomic.Bool
	slowBy  atomic.Int64 // a time.Duration
	quota   atomic.Pointer[quota]
	// trap, if set, is called once, in the middle of the process's next sync.
	trap atomic.Pointer[func()]
	// renaming makes a rename one step. In a MemFS it is two, and a sync of the directory could come between.
	renaming sync.Mutex
}

// Image is what a disk holds while no process has it.
type Image struct{ files *simdisk.FS }

func emptyImage() Image { return Image{simdisk.New()} }

// afterCrash is what has been synced, and this share of the other blocks and names.
func (i Image) afterCrash(unsyncedPercent int, dice *rand.Rand) Image {
	return Image{simdisk.Wrap(i.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: dice}))}
}

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, category)
	return d.wrap(name, f, err)
}

func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, category, options...)
	return d.wrap(name, f, err)
}

func (d *disk) OpenDir(name string) (vfs.File, error) {
	f, err := d.FS.OpenDir(name)
	return d.wrap("", f, err)
}

func (d *disk) Rename(from, to string) error {
	d.renaming.Lock()
	defer d.renaming.Unlock()
	return d.FS.Rename(from, to)
}

// GetDiskUsage tells of a small disk. Nothing stops a process from writing past its end.
func (d *disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	used := min(d.bytesIn("/"), d.capacity)
	return vfs.DiskUsage{TotalBytes: d.capacity, UsedBytes: used, AvailBytes: d.capacity - used}, nil
}

func (d *disk) bytesIn(path string) (sum uint64) {
	if info, err := d.Stat(path); err == nil && !info.IsDir() {
		return uint64(info.Size())
	}
	names, _ := d.List(path) // it may have been removed meanwhile
	for _, name := range names {
		sum += d.bytesIn(d.PathJoin(path, name))
	}
	return sum
}

// wrap has syncs take time only for the log and a witness's state. For other files somebody
// may be waiting at a mutex, and a bubble's clock stands still for as long as anybody does.
func (d *disk) wrap(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &file{File: f, disk: d, slow: strings.Contains(name, "/wal/") || strings.HasSuffix(name, "/state")}, nil
}

type file struct {
	vfs.File
	disk *disk
	slow bool

	unsynced atomic.Int64 // bytes
}

func (f *file) WriteAt(b []byte, offset int64) (int, error) {
	f.unsynced.Add(int64(len(b)))
	return f.File.WriteAt(b, offset)
}

// A quota grants a disk its bytes in portions, as a cloud does. Syncs are quick until a portion is spent, and then wait for the next.
type quota struct {
	bytesPerSecond int64

	mu    sync.Mutex
	spent time.Time // up to when
}

const portionEvery = 100 * time.Millisecond

func (q *quota) spend(bytes int64) (wait time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if portion := time.Now().Truncate(portionEvery); q.spent.Before(portion) {
		q.spent = portion
	}
	q.spent = q.spent.Add(time.Duration(bytes) * time.Second / time.Duration(q.bytesPerSecond))
	return time.Until(q.spent.Truncate(portionEvery))
}

func (f *file) SyncData() error { return f.Sync() }

func (f *file) Sync() error {
	d := f.disk
	if trap := d.trap.Swap(nil); trap != nil {
		(*trap)()
	}
	if bytes, q := f.unsynced.Swap(0), d.quota.Load(); f.slow && q != nil {
		time.Sleep(q.spend(bytes))
	}
	if f.slow {
		for time.Sleep(d.syncTime + time.Duration(d.slowBy.Load())); d.stalled.Load(); {
			time.Sleep(50 * time.Millisecond)
		}
	}
	d.renaming.Lock()
	defer d.renaming.Unlock()
	return f.File.Sync()
}
