// Package simdisk is a file system in memory that can lose power while a process is using it.
package simdisk

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS is a crashable vfs.MemFS whose CrashClone may be called at any moment.
//
// A MemFS read-locks one sync.RWMutex twice in Link, Lock and ReuseForWrite. If CrashClone
// asks for the write lock in between, both wait for ever. FS keeps clones out of those three.
type FS struct {
	*vfs.MemFS
	cloning sync.RWMutex
}

// New makes an empty file system.
func New() *FS { return Wrap(vfs.NewCrashableMem()) }

// Wrap puts files in use. For as long as a process runs on the result, clone that and not files.
func Wrap(files *vfs.MemFS) *FS { return &FS{MemFS: files} }

// CrashClone copies what a power cut would leave.
func (f *FS) CrashClone(config vfs.CrashCloneCfg) *vfs.MemFS {
	f.cloning.Lock()
	defer f.cloning.Unlock()
	return f.MemFS.CrashClone(config)
}

// Link implements vfs.FS.
func (f *FS) Link(from, to string) error {
	f.cloning.RLock()
	defer f.cloning.RUnlock()
	return f.MemFS.Link(from, to)
}

// Lock implements vfs.FS.
func (f *FS) Lock(name string) (io.Closer, error) {
	f.cloning.RLock()
	defer f.cloning.RUnlock()
	return f.MemFS.Lock(name)
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.cloning.RLock()
	defer f.cloning.RUnlock()
	return f.MemFS.ReuseForWrite(from, to, category)
}
