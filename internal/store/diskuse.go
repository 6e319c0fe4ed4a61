package store

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"holdout/internal/clock"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/db"
	"holdout/internal/store/repair"
)

// diskUse tells the leader whether a store can take more writes, or the partitions of one that has failed.
type diskUse struct{ bytes, space atomic.Uint64 }

// measureDisk has a goroutine of its own, so that a disk that hangs holds up no report.
func (s *Server) measureDisk(ctx context.Context) {
	for again := true; again; again = clock.Sleep(ctx, db.MeasureDiskEvery) {
		room := s.Dir.Room
		d, err := s.databases.Serving()
		if err == nil {
			room = d.Room
		}
		s.diskUse.space.Store(uint64(max(0, room()))) // first, or a store that has just started would look low on space
		if err == nil {
			s.diskUse.bytes.Store(d.DiskBytes())
		}
		if d != nil && (err == nil || err == repair.ErrRebuilding) {
			d.WhileOpen(func() { s.Dir.KeepBallast(d.DiskBytes()) })
		}
	}
}

// reclaim gives a nearly full disk back the space of what was deleted or has expired. Pebble would get
// to that only in the course of further writes, which are refused.
// After a failure it tries again, ever less often, since the room may have been taken only for a moment.
func (s *Server) reclaim(ctx context.Context) {
	var pause, failedAt time.Duration // the pause is zero unless the last attempt failed
	for clock.Sleep(ctx, s.Tuning.FlushEvery) {
		d, err := s.databases.Serving()
		if err != nil || !s.report().ShortOfSpace() || d.IsDiskFull() {
			continue
		}
		if d.TakeFreedSpace() {
			pause = 0
		} else if pause == 0 || s.Clock.Monotonic()-failedAt < pause {
			continue
		}
		if d.Compact(ctx, checkpoint.Of(d).AwaitSmaller) {
			pause = 0
		} else {
			pause, failedAt = max(2*pause, s.Tuning.FlushEvery), s.Clock.Monotonic()
		}
	}
}

var errDiskFull = errors.New("its disk is full, and so is its memory; it goes on when there is room")

const (
	// checksumScanBytesPerSecond gets through 200 GB in seven hours.
	checksumScanBytesPerSecond = 8 << 20
	// checksumScanRestPerWork leaves nine tenths of a disk that is too slow for that to the writes.
	checksumScanRestPerWork = 9
)

// scanChecksums checks every table, and every file of ids, against its checksums, slowly and for ever. Away from
// the leader's site nobody reads a store, so its damage would otherwise come to
// light just when the copies that could repair it are gone.
func (s *Server) scanChecksums(ctx context.Context) {
	for clock.Sleep(ctx, s.Tuning.ChecksumScanRest) {
		d, err := s.databases.Serving()
		if err != nil {
			continue
		}
		rested := time.Now()
		pace := func(bytes int) bool {
			defer func() { rested = time.Now() }()
			byWork := min(checksumScanRestPerWork*time.Since(rested), s.Tuning.ChecksumScanRest)
			return clock.Sleep(ctx, max(time.Duration(bytes)*(time.Second/checksumScanBytesPerSecond), byWork))
		}
		d.VerifyAll(pace)
	}
}
