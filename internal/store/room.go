package store

import (
	"context"
	"sync/atomic"
	"time"

	"holdout/internal/clock"
	"holdout/internal/folder"
)

const measureEvery = time.Second

// diskUse tells the leader whether a store can take on the partitions of one that has failed.
type diskUse struct{ bytes, room atomic.Uint64 }

// measureDisk has a goroutine of its own, so that a disk that hangs holds up no report.
func (s *Server) measureDisk(ctx context.Context) {
	for again := true; again; again = clock.Sleep(ctx, measureEvery) {
		if r, err := s.serving(); err == nil {
			s.diskUse.bytes.Store(r.tableBytes.Load() + uint64(r.settled.Stats().DiskBytes))
		}
		s.diskUse.room.Store(uint64(max(0, folder.Room(s.shelf.files, s.shelf.root))))
	}
}
