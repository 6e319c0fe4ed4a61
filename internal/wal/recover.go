package wal

import (
	"errors"
	"slices"
	"sync"

	"holdout/internal/format"
	"holdout/internal/voting"
)

// scanners is how many segments are read and checked at once.
const scanners = 4

// scanned is what one segment holds, without the entries' content.
type scanned struct {
	header
	changes []change
	latest  *voting.State
	// Its last whole record, which may be the header.
	lastStart, lastBytes, end int64
}

// recover rebuilds the index from the segments, and readies the tail.
func (l *Log) recover() error {
	numbers, err := l.files.prepare()
	if err != nil {
		return err
	}
	if len(numbers) == 0 {
		return l.begin(header{number: 1}, freshSpare)
	}
	var last scanned
	var buffers [scanners][]byte
	for batch := range slices.Chunk(numbers, scanners) {
		var segments [scanners]scanned
		var errs [scanners]error
		var scanning sync.WaitGroup
		for n, number := range batch {
			scanning.Go(func() { segments[n], errs[n] = l.files.scan(number, &buffers[n]) })
		}
		scanning.Wait()
		for n := range batch {
			if errs[n] != nil {
				return errs[n]
			}
			if err := l.replay(segments[n]); err != nil {
				return err
			}
			last = segments[n]
		}
	}
	return l.resume(last)
}

func (f *files) scan(number segmentNumber, buffer *[]byte) (scanned, error) {
	size, err := f.size(number)
	if err != nil {
		return scanned{}, err
	}
	*buffer = slices.Grow((*buffer)[:0], int(size))[:size]
	if err := f.readAt(number, *buffer, 0); err != nil {
		return scanned{}, err
	}
	return scanSegment(number, *buffer)
}

// scanSegment reads records up to the first that is not whole, and makes sure
// that none was begun after that one.
func scanSegment(number segmentNumber, segment []byte) (scanned, error) {
	payload, ok := payloadAt(segment, headerSalt, 0)
	h, err := decodeHeader(payload)
	if errors.Is(err, format.ErrUnsupported) {
		return scanned{}, err // not damage, for which the log would be set aside
	}
	if !ok || err != nil || h.number != number {
		return scanned{}, damaged(number, "its header is unreadable, or another segment's")
	}
	s := scanned{header: h, latest: h.state}
	for {
		s.lastStart, s.lastBytes = s.end, prefixBytes+int64(len(payload))
		s.end = roundUp(s.lastStart+s.lastBytes, sectorBytes)
		if payload, ok = payloadAt(segment, h.salt, s.end); !ok {
			break
		}
		start := spot{segment: number, offset: uint32(s.end + prefixBytes)}
		if s.changes, s.latest, err = decodeGroup(payload, start, s.changes); err != nil {
			return scanned{}, damaged(number, "the record at byte %d is malformed", s.end)
		}
	}
	for at := s.end + sectorBytes; at < int64(len(segment)); at += sectorBytes {
		if sealedAt(segment, h.salt, at) {
			return scanned{}, damaged(number, "the record at byte %d fails its checksum, yet another follows at byte %d", s.end, at)
		}
	}
	return s, nil
}

// replay adds a segment to the index, if it carries on from the one before.
func (l *Log) replay(s scanned) error {
	x := &l.index
	if len(l.segments) == 0 {
		x.base = s.last
	} else if prev := l.segments[len(l.segments)-1]; prev.number != s.number-1 {
		return damaged(prev.number+1, "it is missing")
	} else if prev.bytes != s.prevEnd || x.last() != s.last {
		return damaged(prev.number, "it is readable up to byte %d and position %v, but was written up to byte %d and position %v",
			prev.bytes, x.last(), s.prevEnd, s.last)
	}
	for _, c := range s.changes {
		// A change may reach back into segments that have since been trimmed.
		c.reset = c.reset || c.after.Index < x.base.Index
		if !c.reset && (!x.holds(c.after.Index) || x.position(c.after.Index) != c.after) {
			return damaged(s.number, "a write follows position %v, which the log does not have", c.after)
		}
		x.apply(c)
	}
	l.segments = append(l.segments, extent{s.number, s.end})
	l.state = s.latest
	return nil
}

// resume makes the last segment the tail. It writes the last record again,
// because only the kernel may have it: its process was killed before the sync,
// or the sync failed and the kernel now takes the pages for clean. It also wipes
// the start of any torn record, so that no later tear can complete that.
func (l *Log) resume(s scanned) error {
	name := s.number.fileName()
	again := make([]byte, s.end+sectorBytes-s.lastStart)
	if err := l.files.readAt(s.number, again[:s.lastBytes], s.lastStart); err != nil {
		return err
	}
	if err := l.files.overwrite(name, again, s.lastStart); err != nil {
		return err
	}
	file, err := l.files.openToWrite(name)
	if err != nil {
		return err
	}
	l.tail = &tail{file: file, number: s.number, salt: s.salt, end: s.end, empty: len(s.changes) == 0}
	return l.tail.leaveReceipt()
}
