package wal

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"

	"holdout/internal/logpos"
)

// A log can have thousands of segments, and at the last site the time to open it is an outage.
// So Open leaves most segments unread. If two neighbouring headers name positions of the same term, then
// all entries between them have that term, and lie in the first of the two segments. That is all that the
// index needs until somebody reads one of those entries.
//
// Invariant: every entry of an unread segment has been applied. Damage to it therefore costs
// what a trim would, whether Open finds it or a later read does.

const (
	defaultCheckBytes = 256 << 20
	// headerReaders is how many headers are read at once. Each read waits for the disk, and takes little CPU.
	headerReaders = 16
)

// skippable describes, from their headers alone, the segments that Open need not read.
// The newest checkBytes of entries are never among them.
func (f *files) skippable(numbers []segmentNumber, checkBytes int64) (map[segmentNumber]scanned, error) {
	if int64(len(numbers))*f.segmentBytes <= checkBytes {
		return nil, nil
	}
	headers, err := f.readHeaders(numbers)
	if err != nil {
		return nil, err
	}
	skipped := map[segmentNumber]scanned{}
	var applied logpos.Index
	// The oldest segment is always read, because after a reset the log begins somewhere inside it.
	for n := len(numbers) - 2; n > 0; n-- {
		h, next := headers[n], headers[n+1]
		if h == nil || next == nil || next.number != h.number+1 || next.last.Index <= h.last.Index {
			continue
		}
		applied = max(applied, appliedIn(next.state))
		if checkBytes > 0 {
			checkBytes -= next.prevEnd
		} else if next.last.Term == h.last.Term && next.last.Index <= applied && fits(next.last.Index-h.last.Index, next.prevEnd) {
			skipped[h.number] = scanned{header: *h, end: next.prevEnd, unread: int(next.last.Index - h.last.Index)}
		}
	}
	return skipped, nil
}

// fits reports whether a segment can have so many entries. If not, a reset has jumped over some.
func fits(entries logpos.Index, segmentBytes int64) bool {
	const leastEntryBytes = 3
	return entries <= logpos.Index(segmentBytes/leastEntryBytes)
}

// readHeaders gives nil for a header that is damaged or another log's. Reading that segment will tell which.
func (f *files) readHeaders(numbers []segmentNumber) ([]*header, error) {
	headers := make([]*header, len(numbers))
	var errs [headerReaders]error
	var reading sync.WaitGroup
	for reader := range headerReaders {
		reading.Go(func() {
			for n := reader; n < len(numbers) && errs[reader] == nil; n += headerReaders {
				headers[n], errs[reader] = f.readHeader(numbers[n])
			}
		})
	}
	reading.Wait()
	return headers, errors.Join(errs[:]...)
}

func (f *files) readHeader(number segmentNumber) (*header, error) {
	block := make([]byte, blockBytes)
	if _, err := f.readAt(number, block, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	s, err := scanHeader(number, block)
	if err != nil || s.headless || f.isForeign(s.header) {
		return nil, err
	}
	return &s.header, nil
}

// isUnread reports whether only the entry's segment is known. No entry is empty on disk.
func (p spot) isUnread() bool { return p.bytes == 0 }

// addUnread appends the entries of an unread segment, which have the term of the last one.
func (x *index) addUnread(segment segmentNumber, entries int) {
	if last := x.last(); entries > 0 && (len(x.terms) == 0 || x.terms[len(x.terms)-1].Term != last.Term) {
		x.terms = append(x.terms, logpos.Position{Term: last.Term, Index: last.Index + 1})
	}
	for range entries {
		x.spots = append(x.spots, spot{segment: segment})
	}
}

// isUnread reports whether the index has the entry at i, and does not know its place yet.
func (x *index) isUnread(i logpos.Index) bool {
	return i > x.base.Index && x.holds(i) && x.spots[i-x.base.Index-1].isUnread()
}

// readSkipped finds the places of the entries in an unread segment. If the wanted one is
// lost, the error is ErrDamaged, and bad is the last of the segment's entries that is.
func (l *Log) readSkipped(segment segmentNumber, wanted logpos.Index) (bad logpos.Index, err error) {
	l.skippedReader.Lock()
	defer l.skippedReader.Unlock()
	l.mu.RLock()
	needed := l.index.isUnread(wanted)
	l.mu.RUnlock()
	if !needed {
		return 0, nil
	}
	s, err := l.files.scan(segment, new([]byte))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	var found index
	for _, c := range s.changes {
		found.apply(found.resuming(c))
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	x := &l.index
	before := x.lastUpTo(segment - 1)
	spots := x.spots[before-x.base.Index : x.lastUpTo(segment)-x.base.Index]
	for n := range slices.Backward(spots) {
		i := before + 1 + logpos.Index(n)
		if i > found.base.Index && found.has(x.position(i)) {
			spots[n] = found.spots[i-found.base.Index-1]
		} else if i >= wanted {
			return i, damaged(segment, "entry %d cannot be found in it", i)
		}
	}
	return 0, nil
}
