package wal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"holdout/internal/format"
	"holdout/internal/logpos"
	"holdout/internal/storage/blockio"
	"holdout/internal/voting/protocol"
)

// scanners is how many segments are read and checked at once.
const scanners = 4

// scanned is what one segment holds, without the entries' content.
type scanned struct {
	header
	headless  bool  // of the header, only the number and perhaps the salt are known
	damage    error // the first that was met
	endLost   bool  // no whole record follows the last damage
	changes   []change
	unread    int // how many entries it has, if only its header was read
	latest    *protocol.State
	lineage   logpos.Lineage // as far back as this segment tells
	end       int64          // of its last whole record, which may be the header
	alignment int64          // of the records that may follow that one
}

// recover rebuilds the index from the segments, and readies the tail.
func (l *Log) recover(checkBytes int64) error {
	numbers, err := l.files.prepare()
	if err != nil {
		return err
	}
	if len(numbers) == 0 {
		return l.begin(header{number: 1}, freshSpare)
	}
	if err := l.files.syncBeforeReading(numbers[len(numbers)-1]); err != nil {
		return err
	}
	skipped, err := l.files.skippable(numbers, checkBytes)
	if err != nil {
		return err
	}
	var last scanned
	var buffers [scanners][]byte
	for batch := range slices.Chunk(numbers, scanners) {
		var segments [scanners]scanned
		var errs [scanners]error
		var scanning sync.WaitGroup
		for n, number := range batch {
			if segments[n] = skipped[number]; segments[n].unread == 0 {
				scanning.Go(func() { segments[n], errs[n] = l.files.scan(number, &buffers[n]) })
			}
		}
		scanning.Wait()
		for n := range batch {
			if errs[n] != nil {
				return errs[n]
			}
			if err := l.replay(&segments[n], last); err != nil {
				return err
			}
			last = segments[n]
		}
	}
	// Without its header a segment is believed for the sake of its entries, and not otherwise.
	if l.damage != nil && (last.endLost || last.headless && len(l.index.spots) == 0 || l.state == nil || l.state.Applied < l.index.base.Index) {
		return l.damage
	}
	if l.state != nil && l.index.holds(l.state.Lineage.Unbroken()) { // no entry may lack its mark
		l.index.trim(l.state.Lineage.Unbroken())
	}
	return l.resume(last)
}

func (f *files) scan(number segmentNumber, buffer *[]byte) (scanned, error) {
	size, err := f.size(number)
	if err != nil {
		return scanned{}, err
	}
	*buffer = slices.Grow((*buffer)[:0], int(size))[:size]
	unreadable, err := f.readAt(number, *buffer, 0)
	if err != nil {
		return scanned{}, err
	}
	s, err := scanSegment(number, *buffer)
	if err == nil && !s.headless && f.isForeign(s.header) {
		return headless(number, "it is another log's"), nil
	}
	if err == nil && len(unreadable) > 0 {
		s.damage = damaged(number, "the disk cannot read %d of its blocks, the first at byte %d", len(unreadable), unreadable[0])
		s.endLost = s.endLost || s.mayHideRecords(*buffer, unreadable)
	}
	return s, err
}

// mayHideRecords reports whether synced records may lie in the unreadable blocks behind the last whole record.
// A power cut can leave the blocks of a torn record unreadable. That counts as a tear, like any other,
// only if every place where a later record or a receipt could start can be read, and has none.
func (s *scanned) mayHideRecords(segment []byte, unreadable []int64) bool {
	tornBytes := int64(prefixBytes)
	if sealedAt(segment, s.salt, s.end) {
		length := binary.LittleEndian.Uint32(segment[s.end:])
		if length == 0 {
			return false // this is the receipt, which the next record would have replaced
		}
		tornBytes += int64(length)
	}
	return unreadable[len(unreadable)-1]+blockBytes > roundUp(s.end+tornBytes, s.alignment)
}

// scanSegment reads every whole record. One that is not whole is a tear if none was begun after it.
func scanSegment(number segmentNumber, segment []byte) (scanned, error) {
	s, err := scanHeader(number, segment)
	if err != nil || s.end == 0 {
		return s, err
	}
	for at := s.end; at < int64(len(segment)); {
		payload, whole := payloadAt(segment, s.salt, at)
		if !whole {
			bad := at
			for at += sectorBytes; at < int64(len(segment)) && !sealedAt(segment, s.salt, at); {
				at += sectorBytes
			}
			if at < int64(len(segment)) {
				s.endLost = true
				s.damage = cmp.Or(s.damage, damaged(number, "the record at byte %d fails its checksum, yet another follows at byte %d", bad, at))
			}
			continue
		}
		first, before := len(s.changes), s.latest
		if s.changes, s.latest, err = decodeGroup(payload, spot{segment: number, offset: uint32(at + prefixBytes)}, s.changes); err != nil {
			return scanned{}, undecodable(number, at)
		}
		s.lineage = s.lineage.Then(appliedIn(before), s.latest.Lineage)
		if first < len(s.changes) {
			s.changes[first].resumes, s.endLost = s.endLost, false
		}
		s.endsWith(at, payload)
		at = s.end
	}
	return s, nil
}

// scanHeader leaves the end at zero if no record of the segment can be trusted.
func scanHeader(number segmentNumber, segment []byte) (scanned, error) {
	payload, whole := payloadAt(segment, headerSalt, 0)
	h, err := decodeHeader(payload)
	switch {
	case errors.Is(err, format.ErrUnsupported):
		return scanned{}, err
	case whole && err != nil:
		return scanned{}, undecodable(number, 0)
	case whole && h.number == number:
		s := scanned{header: h, latest: h.state}
		if h.state != nil {
			s.lineage = h.state.Lineage
		}
		s.endsWith(0, payload)
		return s, nil
	}
	s := headless(number, "its header is unreadable, or another segment's")
	for _, firstRecord := range []int64{sectorBytes, blockBytes} { // without padding, and with it
		if salt, ok := saltOf(segment, firstRecord); ok && !whole {
			s.salt, s.end = salt, firstRecord
			break
		}
	}
	return s, nil
}

func headless(number segmentNumber, why string) scanned {
	return scanned{header: header{number: number}, headless: true, endLost: true, damage: damaged(number, "%s", why)}
}

func appliedIn(s *protocol.State) logpos.Index {
	if s == nil {
		return 0
	}
	return s.Applied
}

func (s *scanned) endsWith(start int64, payload []byte) {
	s.end = roundUp(start+prefixBytes+int64(len(payload)), sectorBytes)
	// Behind a record without padding, one block may hold several more.
	if s.alignment = sectorBytes; start%blockBytes == 0 && s.end%blockBytes == 0 {
		s.alignment = blockBytes
	}
}

// replay adds a segment to the index. A damaged one stays among the segments, though it may
// have no entry that counts: only a trim removes it, and until then a good copy can be put back.
func (l *Log) replay(s *scanned, prev scanned) error {
	x := &l.index
	switch {
	case s.headless:
		if s.latest != nil && l.state != nil && (s.latest.Commit < l.state.Commit || s.latest.Term < l.state.Term) {
			s.changes, s.latest, s.endLost = nil, nil, true // they are what the file held before it was reused
		}
	case len(l.segments) == 0:
		x.base = s.last
	case prev.number != s.number-1:
		l.damage = cmp.Or(l.damage, damaged(prev.number+1, "it is missing"))
		x.apply(x.resuming(change{after: s.last}))
	case prev.endLost || prev.end != s.prevEnd || x.last() != s.last:
		l.damage = cmp.Or(l.damage, damaged(prev.number, "it is readable up to byte %d and position %v, but was written up to byte %d and position %v",
			prev.end, x.last(), s.prevEnd, s.last))
		x.apply(x.resuming(change{after: s.last}))
	}
	for _, c := range s.changes {
		if c.reset {
			l.resetIn = s.number
		}
		if c.resumes {
			c = x.resuming(c)
		}
		// A change may reach back into segments that have since been trimmed.
		c.reset = c.reset || c.after.Index < x.base.Index
		if !c.reset && !x.has(c.after) {
			return damaged(s.number, "a write follows position %v, which the log does not have", c.after)
		}
		x.apply(c)
	}
	x.addUnread(s.number, s.unread)
	l.segments = append(l.segments, extent{number: s.number, bytes: s.end, empty: len(s.changes)+s.unread == 0})
	if s.latest != nil {
		if l.state != nil {
			s.lineage = l.state.Lineage.Then(l.state.Applied, s.lineage)
		}
		s.latest.Lineage = s.lineage
	}
	l.state, l.damage = cmp.Or(s.latest, l.state), cmp.Or(l.damage, s.damage)
	return nil
}

// resume makes the last segment the tail. It begins another if that one is damaged, if it may lack
// a stamp, or if its last record was not padded, and so shares a block with the place of the next.
func (l *Log) resume(s scanned) error {
	file, err := l.files.openTail(s.number)
	if err != nil {
		return err
	}
	t := &tail{file: file, number: s.number, salt: s.salt, end: s.end, empty: len(s.changes) == 0}
	l.tail, t.retired = t, s.damage != nil || s.end%blockBytes != 0 || l.files.stamp != 0 && l.files.stampedFrom == 0
	// On a full disk the log opens all the same, and its first write waits for room.
	if t.retired {
		if err = l.rotate(freshSpare); errors.Is(err, errNotBegun) && blockio.Full(err) {
			return nil
		}
	} else if err = t.leaveReceipt(); blockio.Full(err) {
		t.retired = true
		return nil
	} else if err == nil {
		err = file.SyncData() // the receipt wipes the start of any torn record, so that no later tear can complete that
	}
	if err != nil {
		return errors.Join(err, l.tail.file.Close())
	}
	return nil
}
