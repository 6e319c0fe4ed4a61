package db

import (
	"context"
	"time"

	"holdout/internal/sched"
	"holdout/internal/store/mvcc"
)

// A RedoLog is given each segment before the write-back lists are. Only one goroutine calls it at a time.
type RedoLog interface {
	// Append makes some consecutive segments durable if it can. An error stops the store.
	Append([]*mvcc.Segment) error
	// IsOutOfSpace reports whether the redo log's room is needed for other things.
	IsOutOfSpace() bool
	// CloseFile closes the open file, so that it can be deleted.
	CloseFile()
}

// AttachedRedoLog returns what the database was opened with, or nil.
func (d *DB) AttachedRedoLog() RedoLog { return d.redo }

// bufferTime is what the buffer's segments age by. It goes by the process's timers, as the leader's wait for
// the redo log does. By a clock that stood still no segment would come due, and writes would stop for as long.
func (d *DB) bufferTime() time.Duration { return time.Since(d.openedAt) }

// logSegments gives the redo log each segment when its time has come, and then lets the writer have it.
//
// All segments that are due share one sync, so slow syncs do not add up. An entry may wait for the sync under way and
// then for its own, and it is due that much sooner. The redo log thus trails by half of KeepVersions, or else by two syncs.
// It never waits for the writer, since a write-back can take seconds on a slow disk, and a forced recovery would lose those too.
func (d *DB) logSegments(ctx context.Context) {
	ticker := sched.NewTicker(writerTick)
	defer ticker.Stop()
	var lastSync time.Duration
	for ctx.Err() == nil && d.Quarantined() == nil {
		if d.redo != nil && (d.diskFull.Load() || d.redo.IsOutOfSpace()) {
			d.redo.CloseFile() // so that its room can be had
		}
		if !d.diskFull.Load() {
			now := d.bufferTime()
			logged, err := d.logDue(now, d.Tuning.KeepVersions/2-2*lastSync, false)
			if d.Check(err) != nil {
				return
			} else if logged {
				lastSync = d.bufferTime() - now
				continue
			}
		}
		select {
		case <-ticker.C:
		case <-d.bufferFull:
			Signal(d.segmentLogged) // those that were logged early are now in the way
		case <-ctx.Done():
		}
	}
}

// logDue takes the arguments of mvcc.Buffer.Seal.
func (d *DB) logDue(now, trail time.Duration, everything bool) (logged bool, err error) {
	var due []*mvcc.Segment
	for seg := d.buffer.Seal(now, trail, everything); seg != nil; seg = d.buffer.Seal(now, trail, everything) {
		due = append(due, seg)
	}
	if len(due) == 0 {
		return false, nil
	}
	if d.redo != nil {
		if err := d.redo.Append(due); err != nil {
			return false, err
		}
	}
	d.logged.Store(uint64(due[len(due)-1].Last().Index))
	Signal(d.segmentLogged)
	return true, nil
}
