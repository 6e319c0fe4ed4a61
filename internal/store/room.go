package store

import (
	"context"
	"errors"
	"math"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/wire"
)

// A disk that fills up costs writes, and nothing else. The store reports its room, and the leader
// takes only deletions while every copy of some partition is cramped. Should the disk fill all the
// same, the store stops writing to it before a write fails, and serves from its window.

const (
	MeasureDiskEvery = time.Second / 2
)

var (
	// errNoSpaceToCompact fails a compaction, which loses nothing, before it takes the room that a flush needs.
	errNoSpaceToCompact = errors.New("no room to compact")
)

func (d *DB) diskBytes() uint64 {
	return d.tableBytes.Load() + d.archives.diskBytes()
}

// freeSpace is what the disk would have free if Pebble flushed now, less leastFree.
func (d *DB) freeSpace() int64 {
	usage, err := d.Dir.files.GetDiskUsage(d.Dir.root)
	if err != nil {
		return math.MaxInt64
	}
	return int64(min(usage.AvailBytes, math.MaxInt64)) - d.pendingBytes.Load() - leastFree
}

// isLowOnSpace reports whether a result of freeSpace may be too little for compactions.
func (d *DB) isLowOnSpace(space int64) bool {
	return space < int64(wire.Report{Bytes: d.tableBytes.Load()}.Headroom()/2)
}

// urgency is what the room on the disk says about the next flush.
type urgency int

const (
	flushInTime urgency = iota
	flushNow            // while what Pebble holds in memory still fits
	flushLate           // each adds a run, and there may be no room to compact those
)

// checkFreeSpace also notes whether the disk is too full for any more to be written.
func (d *DB) checkFreeSpace() urgency {
	space := d.freeSpace()
	short := d.isLowOnSpace(space)
	var runs int32 // counted only when it matters, because Metrics waits for any sync of the MANIFEST
	if short {
		runs = d.pebble.Metrics().Levels[0].Sublevels
	}
	full := space < 0 || runs >= yieldAtRuns
	if d.diskFull.Swap(full) != full {
		d.log.Warn("the disk has filled up, or has room again", "full", full)
	}
	switch {
	case space < 3*d.pendingBytes.Load():
		return flushNow
	case runs >= compactAtRuns/2: // the first few flushes start no compaction, and let the checkpoints move on
		return flushLate
	}
	return flushInTime
}

// outOfSpace reports whether the replica has had to stop following the log.
func (d *DB) outOfSpace() bool { return d.diskFull.Load() && d.buffer.bytes() >= d.buffer.maxBytes }

// compact goes partition by partition, since it needs room for a second copy of each step.
// It calls pause before each step, until that returns false. It gives up at an error, which Pebble reports in the background too.
func (d *DB) compact(ctx context.Context, pause func(context.Context) bool) (finished bool) {
	if !d.users.TryRLock() {
		return false
	}
	defer d.users.RUnlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(d.closing, cancel)()
	flushed, err := d.pebble.AsyncFlush() // or the first steps might copy what has been deleted
	if d.check(err) != nil {
		return false
	}
	select {
	case <-flushed:
	case <-ctx.Done():
	}
	pausing := true
	for p := range cluster.AllPartitions().All() {
		pausing = pausing && pause(ctx)
		if s := wholeSpan(p); ctx.Err() != nil || d.pebble.Compact(ctx, s.low, s.high, false) != nil {
			return false
		}
		d.tableBytes.Store(uint64(d.pebble.Metrics().Total().TablesSize))
	}
	return true
}
