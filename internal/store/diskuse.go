package store

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"holdout/internal/clock"
)

// diskUse tells the leader whether a store can take more writes, or the partitions of one that has failed.
type diskUse struct{ bytes, room atomic.Uint64 }

// measureDisk has a goroutine of its own, so that a disk that hangs holds up no report.
func (s *Server) measureDisk(ctx context.Context) {
	for again := true; again; again = clock.Sleep(ctx, measureEvery) {
		room := s.shelf.room()
		r, err := s.databases.serving()
		if err == nil {
			room -= r.unflushedBytes()
		}
		s.diskUse.room.Store(uint64(max(0, room))) // first, or a store that has just started would look cramped
		if err == nil {
			s.diskUse.bytes.Store(r.diskBytes())
			s.shelf.keepBallast(r.diskBytes())
		}
	}
}

// reclaim gives a cramped disk back the space of what was deleted or has expired. Pebble would get
// to that only in the course of further writes, which are refused.
// After a failure it tries again, ever less often, since the room may have been taken only for a moment.
func (s *Server) reclaim(ctx context.Context) {
	var pause, failedAt time.Duration // the pause is zero unless the last attempt failed
	for clock.Sleep(ctx, s.tuning.flushEvery) {
		r, err := s.databases.serving()
		if err != nil || !s.report().Cramped() || r.isDiskFull() {
			continue
		}
		if r.takeFreedSpace() {
			pause = 0
		} else if pause == 0 || s.clock.Monotonic()-failedAt < pause {
			continue
		}
		if r.compact(ctx, pastOf(r).awaitSmallerPast) {
			pause = 0
		} else {
			pause, failedAt = max(2*pause, s.tuning.flushEvery), s.clock.Monotonic()
		}
	}
}

var errNoRoom = errors.New("its disk is full, and so is its memory; it goes on when there is room")

// patrolBytesPerSecond gets through 200 GB in seven hours.
const patrolBytesPerSecond = 8 << 20

// patrol checks every table, and every file of ids, against its checksums, slowly and for ever. Away from
// the leader's site nobody reads a store, so its damage would otherwise come to
// light just when the copies that could repair it are gone.
func (s *Server) patrol(ctx context.Context) {
	for clock.Sleep(ctx, s.tuning.patrolRest) {
		r, err := s.databases.serving()
		if err != nil {
			continue
		}
		pace := func(bytes int) bool { return clock.Sleep(ctx, time.Duration(bytes)*(time.Second/patrolBytesPerSecond)) }
		r.verifyAll(pace)
	}
}
