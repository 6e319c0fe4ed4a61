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
	measureEvery = time.Second / 2
)

var (
	// errStarved fails a compaction, which loses nothing, before it takes the room that a flush needs.
	errStarved = errors.New("no room to compact")
)

func (r *replica) diskBytes() uint64 {
	return r.tableBytes.Load() + r.archives.diskBytes()
}

// roomLeft is what the disk would have free if Pebble flushed now, less leastFree.
func (r *replica) roomLeft() int64 {
	usage, err := r.shelf.files.GetDiskUsage(r.shelf.root)
	if err != nil {
		return math.MaxInt64
	}
	return int64(min(usage.AvailBytes, math.MaxInt64)) - r.pendingBytes.Load() - leastFree
}

// isShort reports whether a result of roomLeft may be too little for compactions.
func (r *replica) isShort(room int64) bool {
	return room < int64(wire.Report{Bytes: r.tableBytes.Load()}.Headroom()/2)
}

// urgency is what the room on the disk says about the next flush.
type urgency int

const (
	flushInTime urgency = iota
	flushNow            // while what Pebble holds in memory still fits
	flushLate           // each adds a run, and there may be no room to compact those
)

// checkRoom also notes whether the disk is too full for any more to be written.
func (r *replica) checkRoom() urgency {
	room := r.roomLeft()
	short := r.isShort(room)
	var runs int32 // counted only when it matters, because Metrics waits for any sync of the MANIFEST
	if short {
		runs = r.db.Metrics().Levels[0].Sublevels
	}
	full := room < 0 || runs >= yieldAtRuns
	if r.diskFull.Swap(full) != full {
		r.log.Warn("the disk has filled up, or has room again", "full", full)
	}
	switch {
	case room < 3*r.pendingBytes.Load():
		return flushNow
	case runs >= compactAtRuns/2: // the first few flushes start no compaction, and let the checkpoints move on
		return flushLate
	}
	return flushInTime
}

// outOfRoom reports whether the replica has had to stop following the log.
func (r *replica) outOfRoom() bool { return r.diskFull.Load() && r.window.bytes() >= r.window.maxBytes }

// compact goes partition by partition, since it needs room for a second copy of each step.
// It calls pause before each step, until that returns false. It gives up at an error, which Pebble reports in the background too.
func (r *replica) compact(ctx context.Context, pause func(context.Context) bool) (finished bool) {
	if !r.users.TryRLock() {
		return false
	}
	defer r.users.RUnlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.closing, cancel)()
	flushed, err := r.db.AsyncFlush() // or the first steps might copy what has been deleted
	if r.check(err) != nil {
		return false
	}
	select {
	case <-flushed:
	case <-ctx.Done():
	}
	pausing := true
	for p := range cluster.AllPartitions().All() {
		pausing = pausing && pause(ctx)
		if s := wholeSpan(p); ctx.Err() != nil || r.db.Compact(ctx, s.low, s.high, false) != nil {
			return false
		}
		r.tableBytes.Store(uint64(r.db.Metrics().Total().TablesSize))
	}
	return true
}
