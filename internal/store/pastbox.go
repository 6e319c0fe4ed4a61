package store

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/voting"
)

// The declarations here let the tests of a whole store steer its checkpoints, and find what to damage. Nothing else may use them.

// makeNow makes a checkpoint whether or not one is due, unless another goroutine is at work on them.
func (s *Set) makeNow() {
	s.maintain(func() {
		s.makeCheckpoint()
		s.bound(s.db.flushedIndex())
	})
}

// freeze keeps checkpoints from being made or dropped, until thaw is called.
func (s *Set) freeze() (thaw func()) {
	s.maintaining.Lock()
	return s.maintaining.Unlock
}

// findRun says where on a copy of the disk the newest segment has the entries of the run that follows an index.
func (s *Set) findRun(disk vfs.FS, after voting.Index) (path string, offset, bytes int64, err error) {
	path = s.path(redoFileName(s.redoFiles[len(s.redoFiles)-1].after.Index))
	file, err := disk.Open(path)
	if err != nil {
		return "", 0, 0, err
	}
	defer file.Close()
	runs, _ := readRuns(file, latest)
	for _, run := range runs {
		if run.after.Index == after {
			return path, run.offset, run.bytes, nil
		}
	}
	return "", 0, 0, fmt.Errorf("no run follows index %d", after)
}

// offeredEnd is how far a database that had been opened at flushed, on a copy of the disk,
// would find the segment after an index to lead. It is zero if that would be of no use.
func (set *Set) offeredEnd(disk vfs.FS, flushed AppliedState, after voting.Index) voting.Position {
	if s := (&Set{files: disk, dir: set.dir, opened: &flushed}).readRedoFile(redoFileName(after), latest); s != nil {
		return s.last.Position
	}
	return voting.Position{}
}
