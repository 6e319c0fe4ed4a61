package db

import (
	"context"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/lsm"
	"holdout/internal/store/storedir"
	"holdout/internal/wire"
)

// A disk that fills up costs writes, and nothing else. The store reports its free space, and the leader takes only
// deletions while every copy of some partition is low on space. Should the disk fill all the same, the store stops
// writing to it before a write fails, and goes on in its MVCC buffer.
//
// Every write that is not the log's asks first. One that adds data, as a copy does, goes by Room, which leaves the
// disk's reserve alone. One that will give space back, as a compaction does, goes by FreeSpace, which includes it.

const (
	MeasureDiskEvery = time.Second / 2
)

// DiskBytes is the size of the tables, the files of accounts and the archives.
func (d *DB) DiskBytes() uint64 {
	return d.tableBytes.Load() + d.accounts.diskBytes() + d.archives.diskBytes()
}

// FreeSpace is what the disk would have free if Pebble flushed now, less LeastFree.
func (d *DB) FreeSpace() int64 {
	return d.Dir.FreeBytes() - d.pendingBytes.Load() - storedir.LeastFree
}

// Room is what the store may still plan to write, once all that it has in memory is on the disk.
func (d *DB) Room() int64 { return d.Dir.Room() - d.UnflushedBytes() }

// LacksRoom reports whether a copy must wait, so that the disk's reserve is left to the log.
func (d *DB) LacksRoom() bool { return d.diskFull.Load() || d.Room() < storedir.LeastFree }

// IsLowOnSpace reports whether a result of FreeSpace may be too little for compactions.
func (d *DB) IsLowOnSpace(space int64) bool {
	return space < int64(wire.Report{Bytes: d.tableBytes.Load()}.Headroom()/2)
}

// ViewsHoldNeededSpace reports whether the disk is low on space, and has less free than the files take that only old views still read.
func (d *DB) ViewsHoldNeededSpace() (hold bool) {
	if space := d.FreeSpace(); d.IsLowOnSpace(space) {
		d.WhileOpen(func() {
			pinned := int64(d.pebble.Metrics().Table.ZombieSize)
			for _, files := range d.accounts.each {
				pinned += files.PinnedBytes()
			}
			hold = pinned > max(space, storedir.LeastFree)
		})
	}
	return hold
}

// urgency is what the free space on the disk says about the next flush.
type urgency int

const (
	flushInTime urgency = iota
	flushNow            // while what Pebble holds in memory still fits
	flushLate           // each adds a run, and there may be no room to compact those
)

// checkFreeSpace also notes whether the disk is too full for any more to be written.
func (d *DB) checkFreeSpace() urgency {
	space := d.FreeSpace()
	short := d.IsLowOnSpace(space)
	var runs int32 // counted only when it matters, because Metrics waits for any sync of the MANIFEST
	if short {
		runs = d.pebble.Metrics().Levels[0].Sublevels
	}
	full := space < 0 || runs >= lsm.YieldAtRuns
	if d.diskFull.Swap(full) != full {
		d.Log.Warn("the disk has filled up, or has room again", "full", full)
	}
	switch {
	case space < 3*d.pendingBytes.Load():
		return flushNow
	case runs >= lsm.CompactAtRuns/2: // the first few flushes start no compaction, and let the checkpoints move on
		return flushLate
	}
	return flushInTime
}

// OutOfSpace reports whether the database has had to stop following the log.
func (d *DB) OutOfSpace() bool {
	return (d.diskFull.Load() || d.buffer.HasBarrier()) && d.buffer.IsFull()
}

// Compact goes partition by partition, since it needs room for a second copy of each step.
// It calls pause before each step, until that returns false. It gives up at an error, which Pebble reports in the background too.
func (d *DB) Compact(ctx context.Context, pause func(context.Context) bool) (finished bool) {
	if !d.users.TryRLock() {
		return false
	}
	defer d.users.RUnlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(d.closing, cancel)()
	if d.Check(d.writeBack()) != nil {
		return false
	}
	flushed, err := d.pebble.AsyncFlush() // or the first steps might copy what has been deleted
	if d.Check(err) != nil {
		return false
	}
	select {
	case <-flushed:
	case <-ctx.Done():
	}
	pausing := true
	for p := range cluster.AllPartitions().All() {
		pausing = pausing && pause(ctx)
		if s := keyspace.WholeSpan(p); ctx.Err() != nil || d.pebble.Compact(ctx, s.Low, s.High, false) != nil {
			return false
		}
		d.tableBytes.Store(uint64(d.pebble.Metrics().Total().TablesSize))
	}
	return true
}
