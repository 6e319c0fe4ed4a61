package db

import (
	"time"

	"holdout/internal/logpos"
	"holdout/internal/store/mvcc"
)

// A redo log doubles what a store writes, and is of use only once every log is lost. So it is paused while at least three
// sites vote. The stores of a site then flush at the same positions of the log every so often instead. Checkpoints of those
// flushes give a forced recovery a position in common even if all logs are lost at once.
//
// Invariant: a store flushes as soon as it resumes its redo log, so that a checkpoint and the redo log together have no gap.

// A RedoLog is given each segment before the write-back table is. Only one goroutine calls it at a time.
type RedoLog interface {
	// Append makes the segment durable if it can, unless DB.IsRedoLogPaused. An error stops the store.
	Append(*mvcc.Segment) error
	// IsOutOfSpace reports whether the redo log's room is needed for other things.
	IsOutOfSpace() bool
	// MustAdvanceQuickly reports whether the disk is so short of space that a checkpoint is needed at every flush.
	MustAdvanceQuickly() bool
	// CloseFile closes the open file, so that it can be deleted.
	CloseFile()
}

// AttachedRedoLog returns what the database was opened with, or nil.
func (d *DB) AttachedRedoLog() RedoLog { return d.redo }

// SetRedundant takes the log's word, which came with new entries, that at least three sites vote, or that they do not.
// That word lapses if no further entries come, since the other sites may then be gone.
func (d *DB) SetRedundant(redundant bool) {
	until := time.Duration(0)
	if redundant {
		until = d.Clock.Monotonic() + redundantFor
	}
	d.redundantUntil.Store(int64(until))
	d.buffer.CutAtPeriods(redundant)
}

// redundantFor is longer than an election, so that a change of leader does not make every store flush.
const redundantFor = 2 * time.Second

// IsRedoLogPaused reports whether segments leave the buffer without being written to the redo log.
func (d *DB) IsRedoLogPaused() bool { return d.redoPaused.Load() }

// IsAtSharedFlush reports whether the last flush was at a position where the site's other stores flush too.
func (d *DB) IsAtSharedFlush() bool { return d.FlushedIndex() == logpos.Index(d.sharedFlush.Load()) }

// noteFullTable asks for a flush because the write-back table is full. If that happens twice within a second, a shared flush
// could be replaced before its checkpoint is made. The store then needs its redo log to reach its neighbours' checkpoints.
func (d *DB) noteFullTable(now time.Duration) {
	if now < d.fullTooSoonUntil {
		d.redoNeededUntil = now + 2*d.Tuning.FlushEvery
	}
	d.flushWanted, d.fullTooSoonUntil = true, now+d.Tuning.FlushEvery/5
}

func (d *DB) pauseOrResumeRedoLog(now time.Duration) {
	until := time.Duration(d.redundantUntil.Load())
	paused := d.redo != nil && until != 0 && now < until && now >= d.redoNeededUntil && !d.redo.MustAdvanceQuickly()
	if d.redoPaused.Swap(paused) && !paused {
		d.flushWanted = true
	}
}
