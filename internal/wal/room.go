package wal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"holdout/internal/voting"
)

// Another program can take the disk's last byte. The log then moves into its reserves, which are files that
// were written beforehand, and makes new ones of the segments that it trims. With none left it waits for room.
//
// Invariant: nothing is tried again after a failed sync of the log. A file is grown before a record is written
// into it, so a full disk refuses only zeros, or the header of a spare, and the log is as it was.

const (
	// maxReserves is two, so that one can be trimmed while the other is written.
	maxReserves     = 2
	maxReserveBytes = 2 << 20
	// roomyBytes is what the disk must have free to count as no longer full.
	roomyBytes = 2 * maxReserves * maxReserveBytes
	retryEvery = 100 * time.Millisecond
	// maxDoubts is how often in a row a disk may refuse what it says that it has room for. It is then failing.
	maxDoubts = 3
)

// errUngrown marks an error that has changed nothing in the log.
var errUngrown = errors.New("no file can be grown")

// fullness is how the log stands with a full disk.
type fullness struct {
	refused atomic.Bool // the disk has refused a write, and has not had room since
	waiting atomic.Bool
	ahead   atomic.Int64 // how much of the tail's file is unused

	// The writer's own.
	patience context.Context // nil unless it may wait
	doubts   int
}

// AppendOrWait is Append, but on a full disk it waits for room until ctx ends.
func (l *Log) AppendOrWait(ctx context.Context, writes []voting.Write) error {
	l.full.patience = ctx
	defer func() { l.full.patience = nil; l.full.waiting.Store(false) }()
	return l.Append(writes)
}

// DiskFull reports whether the disk has refused to let the log grow, and still has no room.
func (l *Log) DiskFull() bool {
	if l.full.refused.Load() && !l.full.waiting.Load() && l.files.hasRoom(roomyBytes) {
		l.full.refused.Store(false)
	}
	return l.full.refused.Load()
}

// Waiting reports whether a write waits for room.
func (l *Log) Waiting() bool { return l.full.waiting.Load() }

// Spent reports whether the disk is full, and the log is well into the last room that it has.
func (l *Log) Spent() bool {
	return l.DiskFull() && l.full.ahead.Load() < l.keeper.reserveBytes()/2 && !l.keeper.hasReserve()
}

// ReservePoint is the index that Trim must be given to make up for a reserve that a full disk has cost, or zero.
func (l *Log) ReservePoint() voting.Index {
	if !l.DiskFull() || !l.keeper.lacksReserve() && !l.Waiting() {
		return 0
	}
	return l.TrimPoint(l.Bytes() - 1)
}

func (f *files) hasRoom(bytes int64) bool {
	usage, err := f.fs.GetDiskUsage(f.dir)
	return err != nil || usage.AvailBytes >= uint64(bytes)
}

// appendWhereItFits is appendGroup, in another file or at another time if the disk is full.
func (l *Log) appendWhereItFits(writes []voting.Write, bytes int64) error {
	for l.full.doubts = 0; ; {
		err := l.appendGroup(writes, bytes)
		if !errors.Is(err, errUngrown) || !errors.Is(err, syscall.ENOSPC) {
			return err
		}
		l.full.refused.Store(true)
		if reserve := l.keeper.takeReserve(bytes + 2*pageBytes); reserve != "" {
			if err = l.rotate(reserve); err == nil {
				continue
			} else if !errors.Is(err, errUngrown) {
				return err
			}
		}
		if !l.awaitRoom(err, bytes) {
			return err
		}
	}
}

// awaitRoom reports, after a while, whether a write that has failed should be tried again.
func (l *Log) awaitRoom(err error, bytes int64) bool {
	if l.full.doubts++; !l.files.hasRoom(bytes + roomyBytes) {
		l.full.doubts = 0
	}
	if !errors.Is(err, syscall.ENOSPC) || l.full.patience == nil || l.full.doubts > maxDoubts {
		return false
	}
	l.full.waiting.Store(true)
	l.full.refused.Store(true)
	select {
	case <-time.After(retryEvery):
		return true
	case <-l.full.patience.Done():
		return false
	}
}

// writeAt is for room that the tail has. A file system that copies on write can refuse even
// that. The same bytes then go to the same place again, so no attempt leaves a trace.
func (l *Log) writeAt(b []byte, at int64) error {
	for {
		if _, err := l.tail.file.WriteAt(b, at); err == nil || !l.awaitRoom(err, int64(len(b))) {
			return err
		}
	}
}

// grow writes zeros from the end of the file, until it has a size.
func (t *tail) grow(size int64) error {
	for t.size < size {
		n := min(size-t.size, fillStepBytes)
		if _, err := t.file.WriteAt(zeros[:n], t.size); err != nil {
			return fmt.Errorf("%w: %w", errUngrown, err)
		}
		t.size += n
	}
	return nil
}

// A reserve is a spare that a start leaves alone, since another program might take its room.
func reserveName(n int) string { return fmt.Sprint("reserve-", n, spareSuffix) }

func isReserve(name string) bool {
	for n := range maxReserves {
		if name == reserveName(n) {
			return true
		}
	}
	return false
}

// reserve is the keeper's record of one.
type reserve struct {
	bytes int64 // that have been written
	taken bool  // the writer may not have renamed it yet
}

func (k *keeper) findReserves() {
	for n := range k.reserves {
		if info, err := k.files.fs.Stat(k.files.path(reserveName(n))); err == nil {
			k.reserves[n].bytes = info.Size()
		}
	}
}

func (k *keeper) reserveBytes() int64 { return min(k.files.segmentBytes, maxReserveBytes) }

// wantedReserve finds one that is not whole, and can be worked on. It is -1 if there is none.
func (k *keeper) wantedReserve() (n int, has int64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if n = slices.IndexFunc(k.reserves, func(r reserve) bool { return !r.taken && r.bytes < k.reserveBytes() }); n >= 0 {
		has = k.reserves[n].bytes
	}
	return n, has
}

func (k *keeper) lacksReserve() bool { n, _ := k.wantedReserve(); return n >= 0 }

func (k *keeper) hasReserve() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return len(k.spares) > 0 || slices.ContainsFunc(k.reserves, func(r reserve) bool { return r.bytes >= k.reserveBytes() })
}

func (k *keeper) noteReserve(n int, bytes int64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.reserves[n] = reserve{bytes: bytes}
}

// takeReserve gives a file of at least a size that needs no new room, if there is one. Only a whole reserve
// is given, which the keeper no longer touches.
func (k *keeper) takeReserve(bytes int64) string {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.spares) > 0 && bytes <= k.files.segmentBytes*7/8 {
		name := k.spares[0]
		k.spares = k.spares[1:]
		return name
	}
	for n, r := range k.reserves {
		if !r.taken && r.bytes >= max(bytes, k.reserveBytes()) {
			k.reserves[n].taken = true
			return reserveName(n)
		}
	}
	return ""
}

// used tells the keeper that the writer is done with a spare's name.
func (k *keeper) used(spare string, gone bool) {
	k.tell(func() {
		for n := range k.reserves {
			if spare == reserveName(n) {
				if k.reserves[n].taken = false; gone {
					k.reserves[n].bytes = 0
				}
			}
		}
	})
}

// fillReserves gives up for now if the disk is full.
func (k *keeper) fillReserves() error {
	for n, has := k.wantedReserve(); n >= 0; n, has = k.wantedReserve() {
		step := min(fillStepBytes, k.reserveBytes()-has)
		if err := k.files.overwrite(reserveName(n), zeros[:step], has); errors.Is(err, syscall.ENOSPC) {
			return nil
		} else if err != nil {
			return err
		}
		k.noteReserve(n, has+step)
	}
	return nil
}
