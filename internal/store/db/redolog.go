package db

import (
	"context"
	"time"

	"holdout/internal/sched"
	"holdout/internal/store/mvcc"
)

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

// logSegments gives the redo log each segment when its time has come, and then lets the writer have it.
//
// It never waits for the writer, since a write-back can take seconds on a slow disk, and a forced recovery would lose those too.
func (d *DB) logSegments(ctx context.Context) {
	ticker := sched.NewTicker(writerTick)
	defer ticker.Stop()
	for ctx.Err() == nil && d.Quarantined() == nil {
		if d.redo != nil && (d.diskFull.Load() || d.redo.IsOutOfSpace()) {
			d.redo.CloseFile() // so that its room can be had
		}
		if !d.diskFull.Load() {
			logged, err := d.logNext(d.Clock.Monotonic(), false)
			if d.Check(err) != nil {
				return
			} else if logged {
				continue
			}
		}
		select {
		case <-ticker.C:
		case <-d.bufferFull:
		case <-ctx.Done():
		}
	}
}

func (d *DB) logNext(now time.Duration, everything bool) (logged bool, err error) {
	seg := d.buffer.Seal(now, everything)
	if seg == nil {
		return false, nil
	}
	if d.redo != nil {
		if err := d.redo.Append(seg); err != nil {
			return false, err
		}
	}
	d.logged.Store(uint64(seg.Last().Index))
	Signal(d.segmentLogged)
	return true, nil
}
