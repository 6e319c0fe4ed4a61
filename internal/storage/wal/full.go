package wal

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/sched"
	"holdout/internal/storage/blockio"
	"holdout/internal/storage/datadir"
	"holdout/internal/voting/protocol"
)

// Another program can take the last byte of the disk. The writer then waits for room, so to the rest
// of the cluster a full disk is a stalled one.
//
// Invariant: a write is repeated with the same bytes at the same place, which holds nothing that was
// acknowledged, so a failed attempt is at most a tear. A failed sync of a record is never repeated.

const (
	retryEvery = 100 * time.Millisecond
	// A disk is failing, and not full, if it refuses a write more than maxDoubts
	// times in a row while it claims to have ampleBytes more than that needs.
	maxDoubts  = 3
	ampleBytes = 8 << 20
)

// fullDisk is what the writer needs to wait for room.
type fullDisk struct {
	ctx     context.Context // the writer's own; nil unless it may wait
	waiting atomic.Bool
}

// AppendOrWait is Append, but on a full disk it waits for room until ctx ends.
func (l *Log) AppendOrWait(ctx context.Context, writes []protocol.Write) error {
	full := &l.files.full
	full.ctx = ctx
	defer func() { full.ctx = nil; full.waiting.Store(false) }()
	return l.Append(writes)
}

// WaitsForRoom reports whether a write is waiting because the disk is full.
func (l *Log) WaitsForRoom() bool { return l.files.full.waiting.Load() }

// retryWhileFull calls write, which needs about so many bytes, until the disk has room for it.
func (f *files) retryWhileFull(bytes int, write func() error) error {
	for doubts := 0; ; {
		err := write()
		if !blockio.Full(err) || f.full.ctx == nil {
			return err
		}
		usage, unknown := f.fs.GetDiskUsage(f.dir)
		overQuota := errors.Is(err, syscall.EDQUOT) // which the free space does not show
		if overQuota || unknown == nil && usage.AvailBytes < uint64(bytes+ampleBytes) {
			doubts = 0
		} else if doubts++; doubts > maxDoubts {
			return err
		}
		f.full.waiting.Store(true)
		select {
		case <-time.After(retryEvery):
		case <-f.full.ctx.Done():
			return err
		}
	}
}

// tailFile is a segment whose writes wait for room.
type tailFile struct {
	vfs.File
	files *files
	path  string
}

func (f *files) openTail(s segmentNumber) (tailFile, error) {
	file, err := f.openToWrite(s.fileName())
	return tailFile{file, f, f.path(s.fileName())}, err
}

func (t tailFile) WriteAt(b []byte, offset int64) (n int, err error) {
	err = t.files.retryWhileFull(len(b), func() (err error) {
		n, err = t.File.WriteAt(b, offset)
		return err
	})
	return n, err
}

// writeAndSync makes the same two system calls on a real disk as WriteAt and SyncData would, in the way that wakes fewest threads.
func (t tailFile) writeAndSync(b []byte, offset int64) error {
	if datadir.IsReal(t.files.fs) {
		if written, err := sched.WriteAndSync(t.Fd(), b, offset); written {
			return err
		}
	}
	if _, err := t.WriteAt(b, offset); err != nil {
		return err
	}
	return t.SyncData()
}
