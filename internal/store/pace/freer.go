package pace

import (
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	freeEvery = 50 * time.Millisecond
	// Each step frees a piece, or this share of all that waits if that is more. So a backlog shrinks to a third in ten seconds.
	stepsPerBacklog = 200
	// maxWaiting bounds the descriptors.
	maxWaiting = 256
	// maxWait is for a file that a long view still reads. Whoever closes it last then frees it at once.
	maxWait = 2 * time.Minute
)

// A freer keeps deleted files open, and truncates them step by step. Whatever fails here only has a file freed at once.
//
// Invariant: it truncates a file only once that has no name and no other descriptor, so that nothing can ever read it again.
// A checkpoint may have another name for a deleted file, and a view may still have it open.
type freer struct {
	room func() int64 // how many bytes may wait

	mu      sync.Mutex
	waiting []*deletedFile // a goroutine runs while there are any
}

type deletedFile struct {
	*os.File
	info    os.FileInfo
	deleted time.Time
	bytes   atomic.Int64 // that it still has
	unused  bool         // the goroutine's own
}

func links(info os.FileInfo) uint64 { return uint64(info.Sys().(*syscall.Stat_t).Nlink) }

// hold opens a large file that is about to lose its last name. The caller must call the result once it has tried to remove that.
func (f *freer) hold(name string) (removed func()) {
	info, err := os.Lstat(name)
	if err != nil || !info.Mode().IsRegular() || info.Size() <= pieceBytes || links(info) != 1 {
		return func() {}
	}
	file, err := os.OpenFile(name, os.O_WRONLY, 0)
	if err != nil {
		return func() {}
	}
	return func() {
		if !f.add(file) {
			_ = file.Close() // nothing was written
		}
	}
}

func (f *freer) add(file *os.File) bool {
	info, err := file.Stat()
	if err != nil || links(info) != 0 {
		return false
	}
	room := f.room()
	f.mu.Lock()
	defer f.mu.Unlock()
	isSame := func(d *deletedFile) bool { return os.SameFile(d.info, info) }
	if len(f.waiting) == maxWaiting || bytesOf(f.waiting)+info.Size() > room || slices.ContainsFunc(f.waiting, isSame) {
		return false
	}
	deleted := &deletedFile{File: file, info: info, deleted: time.Now()}
	deleted.bytes.Store(info.Size())
	if f.waiting = append(f.waiting, deleted); len(f.waiting) == 1 {
		go f.run()
	}
	return true
}

func bytesOf(files []*deletedFile) (sum int64) {
	for _, d := range files {
		sum += d.bytes.Load()
	}
	return sum
}

func (f *freer) run() {
	for more := true; more; {
		time.Sleep(freeEvery)
		f.mu.Lock()
		waiting := slices.Clone(f.waiting)
		f.mu.Unlock()
		backlog := bytesOf(waiting)
		step, needed := max(pieceBytes, backlog/stepsPerBacklog), backlog > f.room()
		for _, d := range waiting {
			if needed {
				d.close()
			} else if step > 0 {
				step -= d.shrink(step)
			}
		}
		f.mu.Lock()
		f.waiting = slices.DeleteFunc(f.waiting, func(d *deletedFile) bool { return d.bytes.Load() == 0 })
		more = len(f.waiting) > 0
		f.mu.Unlock()
	}
}

// shrink frees up to so many bytes, and returns how many it has.
func (d *deletedFile) shrink(most int64) (freed int64) {
	var err error
	if !d.unused {
		d.unused, err = isOnlyDescriptor(d.File)
	}
	if err == nil && !d.unused && time.Since(d.deleted) < maxWait {
		return 0
	}
	had := d.bytes.Load()
	if d.unused && had > most && d.Truncate(had-most) == nil {
		d.bytes.Store(had - most)
		return most
	}
	d.close()
	return had
}

func (d *deletedFile) close() {
	_ = d.Close() // nothing in it matters
	d.bytes.Store(0)
}
