package store

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/storage/datadir"
	"holdout/internal/wire"
)

// A disk that fills up costs writes, and nothing else. The store reports its room, and the leader
// takes only deletions while every copy of some partition is cramped. Should the disk fill all the
// same, the store stops writing to it before a write fails, and serves from its window.

const (
	measureEvery = time.Second / 2
	// leastFree is what a flush of nothing may take, with the files that Pebble keeps about it.
	leastFree = 1 << 20
	// smallRoom is what a small store may use of the disk's reserve, if as much again stays free.
	smallRoom = 256 << 20
)

var (
	errNoRoom = errors.New("its disk is full, and so is its memory; it goes on when there is room")
	// errStarved fails a compaction, which loses nothing, before it takes the room that a flush needs.
	errStarved = errors.New("no room to compact")
)

// diskUse tells the leader whether a store can take more writes, or the partitions of one that has failed.
type diskUse struct{ bytes, room atomic.Uint64 }

// measureDisk has a goroutine of its own, so that a disk that hangs holds up no report.
func (s *Server) measureDisk(ctx context.Context) {
	for again := true; again; again = clock.Sleep(ctx, measureEvery) {
		room := s.shelf.room()
		r, err := s.serving()
		if err == nil {
			room -= r.window.bytes() + r.pendingBytes.Load()
		}
		s.diskUse.room.Store(uint64(max(0, room))) // first, or a store that has just started would look cramped
		if err == nil {
			s.diskUse.bytes.Store(r.diskBytes())
			s.shelf.keepBallast(r.diskBytes())
		}
	}
}

// room is datadir.Room, but lets a small store break into the reserve. That is sized for a
// disk that the cluster fills, and not for a few megabytes on one that is full of other things.
func (s shelf) room() int64 {
	room := datadir.Room(s.files, s.root)
	if usage, err := s.files.GetDiskUsage(s.root); err == nil && room < smallRoom {
		return max(room, int64(min(usage.AvailBytes, 2*smallRoom))-smallRoom)
	}
	return room
}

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

// reclaim gives a cramped disk back the space of what was deleted or has expired. Pebble would get
// to that only in the course of further writes, which are refused.
// After a failure it tries again, ever less often, since the room may have been taken only for a moment.
func (s *Server) reclaim(ctx context.Context) {
	var pause, failedAt time.Duration // the pause is zero unless the last attempt failed
	for clock.Sleep(ctx, s.tuning.flushEvery) {
		r, err := s.serving()
		if err != nil || !s.report().Cramped() || r.diskFull.Load() {
			continue
		}
		if r.deleted.Swap(false) {
			pause = 0
		} else if pause == 0 || s.clock.Monotonic()-failedAt < pause {
			continue
		}
		if r.compact(ctx) {
			pause = 0
		} else {
			pause, failedAt = max(2*pause, s.tuning.flushEvery), s.clock.Monotonic()
		}
	}
}

// compact goes partition by partition, since it needs room for a second copy of each step.
// It gives up at an error, which Pebble reports in the background too.
func (r *replica) compact(ctx context.Context) (finished bool) {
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
	pastMovesOn := true
	for p := range cluster.AllPartitions().All() {
		pastMovesOn = pastMovesOn && r.awaitSmallerPast(ctx)
		if s := wholeSpan(p); ctx.Err() != nil || r.db.Compact(ctx, s.low, s.high, false) != nil {
			return false
		}
		r.tableBytes.Store(uint64(r.db.Metrics().Total().TablesSize))
	}
	return true
}
