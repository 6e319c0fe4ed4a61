package checkpoint

import (
	"fmt"
	"holdout/internal/logpos"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/store/db"
)

// The declarations here let the tests of a whole store steer its checkpoints, and find what to damage. Nothing else may use them.

// MakeNow makes a checkpoint whether or not one is due, unless another goroutine is at work on them.
func (s *Set) MakeNow() {
	s.maintain(func() {
		s.makeCheckpoint()
		s.bound(s.db.FlushedIndex())
	})
}

// Freeze keeps checkpoints from being made or dropped, until thaw is called.
func (s *Set) Freeze() (thaw func()) {
	s.maintaining.Lock()
	return s.maintaining.Unlock
}

// FindRun says where on a copy of the disk the newest redo file has the entries of the run that follows an index.
func (s *Set) FindRun(disk vfs.FS, after logpos.Index) (path string, offset, bytes int64, err error) {
	path = s.Path(redoFileName(s.redoFiles[len(s.redoFiles)-1].after.Index))
	file, err := disk.Open(path)
	if err != nil {
		return "", 0, 0, err
	}
	defer file.Close()
	runs, _ := readRuns(file, db.Latest)
	for _, run := range runs {
		if run.after.Index == after {
			return path, run.offset, run.bytes, nil
		}
	}
	return "", 0, 0, fmt.Errorf("no run follows index %d", after)
}

// OfferedEnd is how far a database that had been opened at flushed, on a copy of the disk,
// would find the redo file after an index to lead. It is zero if that would be of no use.
func (set *Set) OfferedEnd(disk vfs.FS, flushed db.AppliedState, after logpos.Index) logpos.Position {
	if s := (&Set{files: disk, dir: set.dir, opened: &flushed}).readRedoFile(redoFileName(after), db.Latest); s != nil {
		return s.last.Position
	}
	return logpos.Position{}
}
