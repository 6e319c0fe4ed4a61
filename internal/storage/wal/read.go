package wal

import (
	"errors"
	"fmt"
	"holdout/internal/logpos"
	"io"
	"io/fs"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/codec"
)

// entryOverheadBytes is added to each entry's size on disk when counting toward
// maxBytes, for what it takes in a message.
const entryOverheadBytes = 16

// Base is the position just before the first entry.
func (l *Log) Base() logpos.Position {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.marked(l.index.base)
}

// Last is the position of the last entry, or Base if there is none.
func (l *Log) Last() logpos.Position {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.marked(l.index.last())
}

// Marked gives a position of the log the mark of its term.
func (l *Log) Marked(p logpos.Position) logpos.Position {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.marked(p)
}

// Lineage is the log's terms. It is empty before format.Second.
func (l *Log) Lineage() logpos.Lineage {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.state == nil {
		return nil
	}
	return l.state.Lineage
}

// marked is needed since the index and the changes on disk have no marks.
func (l *Log) marked(p logpos.Position) logpos.Position {
	if l.state == nil {
		return p
	}
	return l.state.Lineage.Marked(p)
}

// Term is the term of the entry at i, from Base to Last.
func (l *Log) Term(i logpos.Index) (logpos.Term, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	switch {
	case i < l.index.base.Index:
		return 0, raft.ErrCompacted
	case i > l.index.lastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.index.position(i).Term, nil
}

// Entries returns [lo, hi) as they were at one instant, cut short at about
// maxBytes but never to nothing. The slice is the caller's; the entries are
// shared, and must not be changed. A damaged entry that was applied counts as
// trimmed, and Shed makes it so. Any other damage poisons the log.
func (l *Log) Entries(lo, hi logpos.Index, maxBytes uint64) ([]*pb.Entry, error) {
	for {
		cold, cached, err := l.locate(lo, hi, maxBytes)
		if err != nil || len(cold) == 0 {
			return cached, err
		}
		var entries []*pb.Entry
		var bad logpos.Index
		if n := slices.IndexFunc(cold, spot.isUnread); n >= 0 {
			if bad, err = l.readSkipped(cold[n].segment, lo+logpos.Index(n)); err == nil {
				continue
			}
		} else if entries, bad, err = l.readCold(lo, cold); err == nil {
			return append(entries, cached...), nil
		}
		// No lock keeps a segment from being trimmed and reused under a reader.
		// Segments go oldest first, so if the first is still there, all were.
		if l.hasSegment(cold[0].segment) {
			return nil, l.failToRead(bad, err)
		}
	}
}

func (l *Log) failToRead(i logpos.Index, err error) error {
	if state, _ := l.State(); !errors.Is(err, ErrDamaged) || i > state.Applied {
		return l.fail(err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if i > l.unreadable {
		l.unreadable, l.damage = i, err
	}
	return raft.ErrCompacted
}

// Cached reports whether the entries from i on can be read without the disk.
func (l *Log) Cached(i logpos.Index) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return i+logpos.Index(len(l.cache.entries)) > l.index.lastIndex()
}

// locate splits a range into the entries to read from disk and the cached ones after them.
func (l *Log) locate(lo, hi logpos.Index, maxBytes uint64) (cold []spot, cached []*pb.Entry, err error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	x := &l.index
	switch {
	case lo <= x.base.Index:
		return nil, nil, raft.ErrCompacted
	case hi > x.lastIndex()+1:
		return nil, nil, raft.ErrUnavailable
	case lo >= hi:
		return nil, nil, nil
	}
	from := int(lo - x.base.Index - 1)
	to := from + fitting(x.spots[from:from+int(hi-lo)], maxBytes)
	firstCached := len(x.spots) - len(l.cache.entries)
	if from < firstCached {
		cold = slices.Clone(x.spots[from:min(to, firstCached)])
	}
	if to > firstCached {
		cached = slices.Clone(l.cache.entries[max(from-firstCached, 0) : to-firstCached])
	}
	return cold, cached, nil
}

// fitting counts the leading entries that fit in maxBytes, but at least one.
func fitting(spots []spot, maxBytes uint64) int {
	var bytes uint64
	for n, p := range spots {
		if bytes += uint64(p.bytes) + entryOverheadBytes; bytes > maxBytes {
			return max(n, 1)
		}
	}
	return len(spots)
}

func (l *Log) hasSegment(s segmentNumber) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return s >= l.segments[0].number
}

// readCold reads entries from index lo on, with one read for each segment. With ErrDamaged it names an entry that is.
func (l *Log) readCold(lo logpos.Index, spots []spot) (entries []*pb.Entry, bad logpos.Index, err error) {
	entries = make([]*pb.Entry, 0, len(spots))
	for len(spots) > 0 {
		first, n := spots[0], 1
		for n < len(spots) && spots[n].segment == first.segment {
			n++
		}
		span := make([]byte, spots[n-1].offset+spots[n-1].bytes-first.offset)
		unreadable, err := l.files.readAt(first.segment, span, int64(first.offset))
		if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
			return nil, lo + logpos.Index(len(entries)+n-1), damaged(first.segment, "it is missing or cut short")
		} else if err != nil {
			return nil, 0, fmt.Errorf("reading the log: %w", err)
		}
		for k, p := range slices.Backward(spots[:n]) { // the last, so that one Shed gets past them all
			if p.overlaps(unreadable) {
				i := lo + logpos.Index(len(entries)+k)
				return nil, i, damaged(p.segment, "the disk cannot read entry %d, at byte %d", i, p.offset)
			}
		}
		for _, p := range spots[:n] {
			i := uint64(lo) + uint64(len(entries))
			encoded := span[p.offset-first.offset:][:p.bytes]
			if checksum(encoded) != p.checksum {
				return nil, logpos.Index(i), damaged(p.segment, "entry %d, at byte %d, fails its checksum", i, p.offset)
			}
			term, kind, data := readEntry(codec.NewReader(encoded))
			if len(data) == 0 {
				data = nil
			}
			entries = append(entries, &pb.Entry{Term: &term, Index: &i, Type: &kind, Data: data})
		}
		spots = spots[n:]
	}
	return entries, 0, nil
}
