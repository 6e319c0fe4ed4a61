package datadir

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"holdout/internal/clock"
)

// ErrInUse means that a running process holds the folder.
var ErrInUse = errors.New("in use by another process")

// Folder is a locked directory.
type Folder struct {
	files vfs.FS
	path  string
	dir   vfs.File
	owner identity // unless it was only locked
}

// Lock creates dir if need be, for its owner alone, and locks it, whatever it holds. The lock is on
// the directory itself: there is no lock file to delete by mistake, and the
// kernel lets go when the holder dies.
func Lock(dir string) (*Folder, error) { return lockOn(vfs.Default, dir) }

func lockOn(files vfs.FS, dir string) (*Folder, error) {
	if err := makeDirs(files, dir, 0o700); err != nil {
		return nil, err
	}
	opened, err := files.OpenDir(dir)
	if err != nil {
		return nil, err
	}
	f := &Folder{files: files, path: dir, dir: opened}
	if err := f.flock(unix.LOCK_EX | unix.LOCK_NB); err != nil {
		opened.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fmt.Errorf("folder %s is %w; stop that one, or give another folder", dir, ErrInUse)
		}
		return nil, fmt.Errorf("locking folder %s: %w", dir, err)
	}
	return f, nil
}

// AwaitRelease waits until no process holds dir, or ctx ends. It creates nothing, and leaves all errors to Open.
//
// A process that has been killed keeps its lock and its ports until the kernel has freed its memory, which takes seconds for a large one.
func AwaitRelease(ctx context.Context, dir string) {
	const lookEvery = 20 * time.Millisecond
	for isHeld(dir) && clock.Sleep(ctx, lookEvery) {
	}
}

func isHeld(dir string) bool {
	opened, err := vfs.Default.OpenDir(dir)
	if err != nil {
		return false
	}
	f := &Folder{dir: opened}
	defer f.Close()
	return errors.Is(f.flock(unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
}

// flock has nothing to do on a file system in memory, which no other process can reach.
func (f *Folder) flock(how int) error {
	if fd := f.dir.Fd(); fd != vfs.InvalidFd {
		return unix.Flock(int(fd), how)
	}
	return nil
}

// Files is the file system that the directory is on.
func (f *Folder) Files() vfs.FS { return f.files }

// Path is the directory.
func (f *Folder) Path() string { return f.path }

// Close gives up the lock.
func (f *Folder) Close() error {
	// Closing alone would leave the lock with any child that is between fork and exec.
	return errors.Join(f.flock(unix.LOCK_UN), f.dir.Close())
}
