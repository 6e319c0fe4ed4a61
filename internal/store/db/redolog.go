package db

import "holdout/internal/store/mvcc"

// A RedoLog is given each segment before the write-back lists are. Only one goroutine calls it at a time.
type RedoLog interface {
	// Append makes the segment durable if it can. An error stops the store.
	Append(*mvcc.Segment) error
	// IsOutOfSpace reports whether the redo log's room is needed for other things.
	IsOutOfSpace() bool
	// CloseFile closes the open file, so that it can be deleted.
	CloseFile()
}

// AttachedRedoLog returns what the database was opened with, or nil.
func (d *DB) AttachedRedoLog() RedoLog { return d.redo }
