package store

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/api/storeapi"
	"holdout/internal/clock"
)

// slowness measures what the machine gives the store, so that status can name the cause when it is slow. It decides nothing.
// It goes by the process's timers, since a wrong clock must not hide a wait.
type slowness struct {
	mu    sync.Mutex
	syncs [3]time.Duration  // the latest, of directories; a flush has several
	wakes [15]time.Duration // how late the latest timers were
}

func (s *slowness) note(latest []time.Duration, d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	copy(latest[1:], latest)
	latest[0] = d
}

func (s *slowness) status() storeapi.Slowness {
	s.mu.Lock()
	defer s.mu.Unlock()
	wakes := slices.Sorted(slices.Values(s.wakes[:]))
	return storeapi.Slowness{SyncSeconds: slices.Min(s.syncs[:]).Seconds(), CoreWaitSeconds: wakes[len(wakes)/2].Seconds()}
}

// timeWakes sleeps for random times, since a steady period could fall in step with a quota's.
func (s *slowness) timeWakes(ctx context.Context) {
	const usualSleep = 100 * time.Millisecond
	for {
		began, sleep := time.Now(), usualSleep/2+rand.N(usualSleep)
		if !clock.Sleep(ctx, sleep) {
			return
		}
		s.note(s.wakes[:], time.Since(began)-sleep)
	}
}

// timedFiles times only the syncs of directories. That of a file also takes as long as there is data to write.
type timedFiles struct {
	vfs.FS
	slowness *slowness
}

func (f timedFiles) Unwrap() vfs.FS { return f.FS }

func (f timedFiles) OpenDir(path string) (vfs.File, error) {
	dir, err := f.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return timedDir{dir, f.slowness}, nil
}

type timedDir struct {
	vfs.File
	slowness *slowness
}

func (d timedDir) Sync() error {
	began := time.Now()
	err := d.File.Sync()
	d.slowness.note(d.slowness.syncs[:], time.Since(began))
	return err
}
