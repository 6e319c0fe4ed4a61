package recorder

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/auth/users"
	"holdout/internal/clock"
	"holdout/internal/trail"
)

const (
	lookEvery = 200 * time.Millisecond
	// retryAfter and forwardTimeout leave room for a second attempt within the 5 s that are promised.
	retryAfter     = 500 * time.Millisecond
	forwardTimeout = 3 * time.Second
)

// Surroundings are what a recorder runs in.
type Surroundings struct {
	Files vfs.FS
	Dir   string // the process's folder, which it must have locked
	// Forward returns nil once the leader has released the entries.
	Forward func(context.Context, []trail.Entry) error
	// Users gives the process's file of users, and a channel that is closed when that changes. It is nil without keys.
	Users func() (*users.List, <-chan struct{})
}

// Run saves and forwards entries until ctx ends. It may then be called again.
func (r *Recorder) Run(ctx context.Context, s Surroundings) {
	path, stopped := filepath.Join(s.Dir, File), make(chan struct{})
	r.load(s.Files, path)
	go func() {
		defer close(stopped)
		r.keepSaving(ctx, s.Files, path)
	}()
	if s.Users != nil {
		go r.watchUsers(ctx, s.Users)
	}
	for pause := time.Duration(0); clock.Sleep(ctx, pause); {
		pause = lookEvery
		if batch := r.due(); len(batch) > 0 && !r.forward(ctx, s, batch) {
			pause = retryAfter
		} else if len(batch) == trail.MaxBatch {
			pause = 0
		}
	}
	select {
	case <-stopped:
	case <-time.After(diskTimeout):
	}
}

// due gives the oldest entries that are not held back.
func (r *Recorder) due() (batch []trail.Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.now()
	for _, p := range r.entries {
		if p.heldUntil <= now {
			batch = append(batch, p.Entry)
		}
	}
	slices.SortFunc(batch, func(a, b trail.Entry) int { return cmp.Compare(a.Millis, b.Millis) })
	return batch[:min(len(batch), trail.MaxBatch)]
}

func (r *Recorder) forward(ctx context.Context, s Surroundings, batch []trail.Entry) bool {
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	err := s.Forward(ctx, batch)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.failure = err; err != nil {
		return false
	}
	for _, e := range batch {
		if r.entries[e.ID].Entry == e { // or else its outcome has come meanwhile
			delete(r.entries, e.ID)
		}
	}
	r.changed()
	return true
}
