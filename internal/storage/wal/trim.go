package wal

import (
	"holdout/internal/logpos"
	"slices"

	"holdout/internal/storage/datadir"
)

// Bytes is the size of the log. The disk also holds the unused end of the tail,
// and up to two spare segments.
func (l *Log) Bytes() int64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.bytes()
}

func (l *Log) bytes() (total int64) {
	for _, s := range l.segments {
		total += s.bytes
	}
	return total
}

// Room is how much the log can grow before its disk is nearly full: see datadir.Room.
func (l *Log) Room() int64 { return datadir.Room(l.files.fs, l.files.dir) }

// TrimPoint is the lowest index that Trim must be given to bring the log within
// keepBytes, or as near as it can come while keeping the tail.
func (l *Log) TrimPoint(keepBytes int64) logpos.Index {
	l.mu.RLock()
	defer l.mu.RUnlock()
	point, bytes := l.index.base.Index, l.bytes()
	for _, s := range l.segments[:len(l.segments)-1] {
		if bytes <= keepBytes {
			break
		}
		point, bytes = l.index.lastUpTo(s.number), bytes-s.bytes
	}
	return point
}

// Trim drops the oldest segments that hold no entry after upTo, which must be
// one that no write will replace. It does not wait for the disk, so a crash may
// bring some of the entries back. The last segment that has the whole lineage stays.
// Those before a reset go whatever upTo is, since they hold no entry and would hide the reset from Open.
func (l *Log) Trim(upTo logpos.Index) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.segments) > 1 {
		oldest := l.segments[0].number
		last := l.index.lastUpTo(oldest)
		restIsEmpty := !slices.ContainsFunc(l.segments[1:len(l.segments)-1], func(s extent) bool { return !s.empty })
		if last > upTo && oldest >= l.resetIn || restIsEmpty && !l.anchored && l.state != nil && len(l.state.Lineage) > 0 {
			break
		}
		l.index.trim(last)
		l.cache.keep(len(l.index.spots))
		l.segments = l.segments[1:]
		l.keeper.retire(oldest)
	}
}

// Shed has the log begin behind any entry that a read has found damaged, as far as Trim could
// be given upTo. It removes no file. It returns, once, the damage that it or Open has got past.
func (l *Log) Shed(upTo logpos.Index) (damage error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unreadable > l.index.base.Index {
		if l.unreadable > upTo {
			return nil
		}
		l.index.trim(l.unreadable)
		l.cache.keep(len(l.index.spots))
	}
	damage, l.damage = l.damage, nil
	return damage
}
