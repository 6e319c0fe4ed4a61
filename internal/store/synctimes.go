package store

import (
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// syncTimes has the latest syncs of directories, so that status can name a slow disk. A flush has several.
// It goes by the process's timers, since a wrong clock must not hide a wait.
type syncTimes struct {
	mu     sync.Mutex
	latest [3]time.Duration
}

func (s *syncTimes) add(took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	copy(s.latest[1:], s.latest[:])
	s.latest[0] = took
}

func (s *syncTimes) least() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Min(s.latest[:])
}

// timedFiles times only the syncs of directories. That of a file also takes as long as there is data to write.
type timedFiles struct {
	vfs.FS
	syncs *syncTimes
}

func (f timedFiles) Unwrap() vfs.FS { return f.FS }

func (f timedFiles) OpenDir(path string) (vfs.File, error) {
	dir, err := f.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return timedDir{dir, f.syncs}, nil
}

type timedDir struct {
	vfs.File
	syncs *syncTimes
}

func (d timedDir) Sync() error {
	began := time.Now()
	err := d.File.Sync()
	d.syncs.add(time.Since(began))
	return err
}
