package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/sched"
)

// SyncData makes the same system call as the real file would, in the way that wakes fewest threads.
func (t tailFile) SyncData() error {
	if t.files.fs != vfs.Default {
		return t.File.SyncData()
	}
	return sched.SyncData(t.Fd())
}
