package folder

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// ErrInUse means that a running process holds the folder.
var ErrInUse = errors.New("in use by another process")

// Folder is a locked directory.
type Folder struct {
	path string
	lock *os.File
}

// Lock creates dir if need be and locks it, whatever it holds. The lock is on
// the directory itself: there is no lock file to delete by mistake, and the
// kernel lets go when the holder dies.
func Lock(dir string) (*Folder, error) {
	if err := makeDirs(dir); err != nil {
		return nil, err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		lock.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fmt.Errorf("folder %s is %w; stop that one, or give another folder", dir, ErrInUse)
		}
		return nil, fmt.Errorf("locking folder %s: %w", dir, err)
	}
	return &Folder{path: dir, lock: lock}, nil
}

// Path is the directory.
func (f *Folder) Path() string { return f.path }

// Close gives up the lock.
func (f *Folder) Close() error {
	// Closing alone would leave the lock with any child that is between fork and exec.
	return errors.Join(unix.Flock(int(f.lock.Fd()), unix.LOCK_UN), f.lock.Close())
}
