package postings

import (
	"encoding/binary"
	"iter"
	"slices"
	"sort"
	"sync"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/posting/stored"
	"holdout/internal/store/damage"
	"holdout/internal/store/pagefile"
)

// A segment's file is a stream of pages:
//
//	data   = (length, value of a block's record)..., with zeros between two of them where a page was ended early
//	footer = count, mark...
//
// A mark gives the offset of a block, so that finding a posting takes one small read. Only a full segment has a footer.
// The marks of any other, and of one whose footer is damaged, are found again by reading its data.
type segment struct {
	pagefile.Extent
	first, end uint64        // the numbers of its postings
	lastTime   uint64        // as in its last block
	lapses     time.Duration // likewise
	used       int64         // the bytes of its data that are not padding
	marks      func() ([]mark, error)
}

// mark is where a block begins. Both numbers count from the start of the segment.
type mark struct{ number, offset uint32 }

const (
	// markEveryBytes makes the marks take under a thousandth of the data's size in memory.
	markEveryBytes = 8 << 10
	// readBytes is about the most that is read at once, unless one block is larger.
	readBytes = 256 << 10
)

func (s *segment) partition() cluster.Partition { return cluster.PartitionOfPosting(s.first) }

func (s *segment) dataBytes() int64 { return s.Pages * pagefile.PageRoom }

// segments are in the order of their numbers, and do not overlap.
type segments []*segment

// search gives the place of the first segment that ends after a number.
func (all segments) search(number uint64) int {
	return sort.Search(len(all), func(i int) bool { return all[i].end > number })
}

// find gives the segment that has a posting, or nil.
func (all segments) find(number uint64) *segment {
	if i := all.search(number); i < len(all) && all[i].first <= number {
		return all[i]
	}
	return nil
}

func (all segments) end() uint64 {
	if len(all) == 0 {
		return 0
	}
	return all[len(all)-1].end
}

func (all segments) Extents() iter.Seq[pagefile.Extent] {
	return func(yield func(pagefile.Extent) bool) {
		for _, s := range all {
			if !yield(s.Extent) {
				return
			}
		}
	}
}

// AppendManifest gives each segment's numbers and times as differences from those of the one before.
func (all segments) AppendManifest(b []byte) []byte {
	before := new(segment)
	for _, s := range all {
		b = codec.AppendUint(codec.AppendUint(s.Extent.Append(b), s.first-before.end), s.end-s.first)
		b = codec.AppendInt(codec.AppendUint(b, s.lastTime-before.lastTime), (s.lapses-before.lapses)/time.Second)
		b, before = codec.AppendInt(b, s.dataBytes()-s.used), s
	}
	return b
}

func readSegments(r pagefile.ManifestReader) (all segments) {
	for before := new(segment); r.Len() > 0 && r.Err() == nil; before = all[len(all)-1] {
		s := &segment{Extent: r.Extent(), first: before.end + r.Uint()}
		s.end, s.lastTime = s.first+r.Uint(), before.lastTime+r.Uint()
		s.lapses = before.lapses + time.Duration(r.Int())*time.Second
		if s.used = s.dataBytes() - r.Int(); s.first < before.end || s.end <= s.first || s.end > stored.StripeEnd(s.first) || s.First != 0 {
			r.Fail()
		}
		s.marks = sync.OnceValues(s.loadMarks)
		all = append(all, s)
	}
	return all
}

// loadMarks runs when a segment of an earlier opening is first read, so that a start reads only one page of each.
func (s *segment) loadMarks() ([]mark, error) {
	var buffer []byte
	if s.Derived > 0 {
		footer, err := s.ReadStream(s.dataBytes(), (s.Pages+s.Derived)*pagefile.PageRoom, &buffer)
		if err == nil {
			return s.parseFooter(footer)
		} else if !damage.Is(err) {
			return nil, err
		}
	}
	return s.scanMarks()
}

// scanMarks reads the data in steps, so that its memory does not grow with the segment.
func (s *segment) scanMarks() (marks []mark, err error) {
	var buffer []byte
	for offset, step, next := int64(0), int64(readBytes), s.first; offset < s.dataBytes(); {
		end := min(offset+step, s.dataBytes())
		data, err := s.ReadStream(offset, end, &buffer)
		if err != nil {
			return nil, err
		}
		if end < s.dataBytes() {
			data = wholeBlocks(data)
		}
		if len(data) == 0 {
			step *= 2
		}
		_, err = s.parse(data, next, func(b stored.Block, within int) bool {
			marks, next = addMark(marks, mark{uint32(b.First - s.first), uint32(offset) + uint32(within)}), b.End
			return true
		})
		if offset += int64(len(data)); err != nil {
			return nil, err
		}
	}
	return marks, nil
}

// wholeBlocks cuts off a last block that is incomplete. A byte of padding reads as an empty block.
func wholeBlocks(data []byte) []byte {
	whole := 0
	for r := codec.NewReader(data); r.Len() > 0; whole = len(data) - r.Len() {
		if r.Bytes(); r.Err() != nil {
			break
		}
	}
	return data[:whole]
}

func addMark(marks []mark, next mark) []mark {
	if len(marks) > 0 && next.offset-marks[len(marks)-1].offset < markEveryBytes {
		return marks
	}
	return append(marks, next)
}

func appendFooter(b []byte, marks []mark) []byte {
	b = codec.AppendUint(b, len(marks))
	var before mark
	for _, m := range marks {
		b, before = codec.AppendUint(codec.AppendUint(b, m.number-before.number), m.offset-before.offset), m
	}
	return b
}

func (s *segment) parseFooter(footer []byte) ([]mark, error) {
	r := codec.NewReader(footer)
	marks := make([]mark, r.Count())
	var m mark
	for i := range marks {
		m = mark{m.number + uint32(r.Uint()), m.offset + uint32(r.Uint())}
		marks[i] = m
	}
	if r.Err() != nil || len(marks) == 0 || int64(m.offset) >= s.dataBytes() {
		return nil, damage.Errorf("the footer of %s is malformed", s.Name)
	}
	return marks, nil
}

// parse visits the blocks in some of the data, which must begin with that of a number. It reports whether visit took all.
func (s *segment) parse(data []byte, next uint64, visit func(b stored.Block, offset int) bool) (all bool, err error) {
	for offset := 0; offset < len(data); {
		if data[offset] == 0 {
			offset++
			continue
		}
		r := codec.NewReader(data[offset:])
		block, ok := stored.ParseBlockValue(s.first, r.Bytes())
		if !ok || block.First != next {
			return false, damage.Errorf("%s lacks the block of posting %d", s.Name, next)
		}
		if !visit(block, offset) {
			return false, nil
		}
		offset, next = len(data)-r.Len(), block.End
	}
	return true, nil
}

// markOf gives the place of the last mark that is not after a posting.
func (s *segment) markOf(marks []mark, number uint64) int {
	return sort.Search(len(marks), func(i int) bool { return s.first+uint64(marks[i].number) > number }) - 1
}

// offsetOf also takes the place after the last mark.
func (s *segment) offsetOf(marks []mark, i int) int64 {
	if i == len(marks) {
		return s.dataBytes()
	}
	return int64(marks[i].offset)
}

// blocks visits those that have any of the numbers from first up to, but without, end. Each is valid only
// during its visit, and lies in buffer. It reports whether visit took all.
func (s *segment) blocks(first, end uint64, buffer *[]byte, visit func(stored.Block) bool) (all bool, err error) {
	marks, err := s.marks()
	if err != nil {
		return false, err
	}
	from, to := s.markOf(marks, max(first, s.first)), s.markOf(marks, end-1)+1
	for all = true; from < to && all && err == nil; {
		next := from + 1
		for next < to && marks[next].offset-marks[from].offset < readBytes {
			next++
		}
		var data []byte
		if data, err = s.ReadStream(s.offsetOf(marks, from), s.offsetOf(marks, next), buffer); err == nil {
			all, err = s.parse(data, s.first+uint64(marks[from].number), func(b stored.Block, _ int) bool {
				return b.End <= first || b.First >= end || visit(b)
			})
		}
		from = next
	}
	return all, err
}

// announce has the disk begin to read what blocks would need for one posting.
func (s *segment) announce(number uint64) {
	if marks, err := s.marks(); err == nil { // the read will report the error
		i := s.markOf(marks, number)
		page := s.offsetOf(marks, i) / pagefile.PageRoom
		s.Announce(page, pagefile.PagesFor(s.offsetOf(marks, i+1))-page)
	}
}

// segmentWriter appends to a segment. Snapshots may have earlier versions of that, which it never changes.
type segmentWriter struct {
	*pagefile.Writer
	segment   *segment
	published bool // so segment must be copied before a change
	marks     []mark
	begun     time.Duration // when its first block lapses
	full      bool
}

func newSegmentWriter(file *pagefile.Writer, first stored.Block) *segmentWriter {
	return &segmentWriter{Writer: file, segment: &segment{Extent: pagefile.Extent{Member: file.Member}, first: first.First}, begun: first.Lapses}
}

// draft gives the version of the segment that add and publish will change.
func (w *segmentWriter) draft() *segment {
	if w.published {
		w.segment, w.published = new(*w.segment), false
	}
	return w.segment
}

func (w *segmentWriter) add(b stored.Block, value []byte) {
	s := w.segment
	w.marks = addMark(w.marks, mark{uint32(b.First - s.first), uint32(w.Offset())})
	var length [binary.MaxVarintLen64]byte
	s.used -= w.Offset()
	w.Append(codec.AppendUint(length[:0], len(value)))
	w.Append(value)
	s.used += w.Offset()
	s.end, s.lastTime, s.lapses = b.End, b.LastTime, b.Lapses
}

// publish completes the draft, and makes its data readable.
func (w *segmentWriter) publish() error {
	if w.published {
		return nil
	}
	s, marks := w.segment, w.marks
	w.EndPage()
	s.Pages, w.published = pagefile.PagesFor(w.Offset()), true
	if w.full {
		w.Append(appendFooter(nil, marks))
		s.Derived, marks = pagefile.PagesFor(w.Offset())-s.Pages, slices.Clone(marks)
	}
	s.marks = func() ([]mark, error) { return marks, nil }
	return w.Flush()
}
