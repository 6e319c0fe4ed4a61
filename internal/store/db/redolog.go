package db

import (
	"context"
	"time"

	"holdout/internal/sched"
	"holdout/internal/store/mvcc"
)

// A RedoLog is given each segment before the write-back lists are. Only one goroutine calls it at a time.
type RedoLog interface {
	// Append writes some consecutive segments if it can. An error stops the store.
	Append([]*mvcc.Segment) error
	// Sync makes durable what was appended before the call, if it can. While it waits it calls meanwhile at each tick, and that may append more.
	Sync(ticks <-chan time.Time, meanwhile func() error) error
	// IsOutOfSpace reports whether the redo log's room is needed for other things.
	IsOutOfSpace() bool
	// CloseFiles closes the open files, so that they can be deleted. It gives up what has not been synced.
	CloseFiles()
}

// AttachedRedoLog returns what the database was opened with, or nil.
func (d *DB) AttachedRedoLog() RedoLog { return d.redo }

// bufferTime is what the buffer's segments age by. It goes by the process's timers, as the leader's wait for
// the redo log does. By a clock that stood still no segment would come due, and writes would stop for as long.
func (d *DB) bufferTime() time.Duration { return time.Since(d.openedAt) }

// logSegments gives the redo log each segment when its time has come, and lets the writer have it once it is synced.
//
// All segments that are due share one sync, so slow syncs do not add up. An entry may wait for the sync under way and
// then for its own, and it is due that much sooner. The redo log thus trails by half of KeepVersions, or else by two syncs.
// It never waits for the writer, since a write-back can take seconds on a slow disk, and a forced recovery would lose those too.
func (d *DB) logSegments(ctx context.Context) {
	ticker := sched.NewTicker(writerTick)
	defer ticker.Stop()
	var lastSync time.Duration
	appendDue := func() error {
		if d.diskFull.Load() {
			return nil
		}
		return d.appendDue(d.bufferTime(), d.Tuning.KeepVersions/2-2*lastSync, false)
	}
	for ctx.Err() == nil && d.Quarantined() == nil {
		began := d.bufferTime()
		if d.Check(appendDue()) != nil {
			return
		}
		if d.appended > d.logged.Load() {
			syncBegan := d.bufferTime()
			meanwhile := func() error { // an append can block on a slow disk, and would delay the news of a sync that is about to end
				if d.bufferTime()-syncBegan < d.Tuning.KeepVersions/2 {
					return nil
				}
				return appendDue()
			}
			if d.Check(d.syncAppended(ticker.C, meanwhile)) != nil {
				return
			}
			lastSync = d.bufferTime() - began
			continue
		}
		if d.redo != nil && (d.diskFull.Load() || d.redo.IsOutOfSpace()) {
			d.redo.CloseFiles() // so that their room can be had
		}
		select {
		case <-ticker.C:
		case <-d.bufferFull:
			Signal(d.segmentLogged) // those that were logged early are now in the way
		case <-ctx.Done():
		}
	}
}

// appendDue takes the arguments of mvcc.Buffer.Seal.
func (d *DB) appendDue(now, trail time.Duration, everything bool) error {
	var due []*mvcc.Segment
	for seg := d.buffer.Seal(now, trail, everything); seg != nil; seg = d.buffer.Seal(now, trail, everything) {
		due = append(due, seg)
		d.redoSpeed.add(d.bufferTime(), seg.UsedBytes())
	}
	if len(due) == 0 {
		return nil
	}
	if d.redo != nil {
		if err := d.redo.Append(due); err != nil {
			return err
		}
	}
	d.appended = uint64(due[len(due)-1].Last().Index)
	return nil
}

// syncAppended takes the arguments of RedoLog.Sync.
func (d *DB) syncAppended(ticks <-chan time.Time, meanwhile func() error) error {
	through, bytes := d.appended, d.redoSpeed.unsynced()
	if d.redo != nil {
		if err := d.redo.Sync(ticks, meanwhile); err != nil {
			return err
		}
	}
	d.logged.Store(through)
	d.redoSpeed.synced(d.bufferTime(), bytes)
	Signal(d.segmentLogged)
	return nil
}
