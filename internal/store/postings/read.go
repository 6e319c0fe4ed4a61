package postings

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
	"holdout/internal/store/dataset"
	"holdout/internal/wire"
)

// Reader reads postings as of one position in the log, from the archive and from the records that have yet to reach it.
// A posting is kept if it has been made by that position, and its block has not lapsed. The caller
// must have all of each partition that it asks about.
type Reader struct {
	archived segments
	buffered dataset.Buffered
	last     uint64
	horizon  time.Duration
	buffer   []byte
	decoder  posting.Decoder
	encoder  *posting.Encoder
	citer    *stored.Citer
}

// Reader joins the snapshot with the later records. It is valid until the snapshot is closed.
func (s Snapshot) Reader(buffered dataset.Buffered, at engine.Times) *Reader {
	return &Reader{archived: s.version.State, buffered: buffered, last: at.Postings, horizon: time.Duration(at.PostingHorizon())}
}

// blocks visits in order the kept blocks that have any of the numbers from first up to, but
// without, end. Those must lie in one stripe. A block is valid only during its visit.
func (r *Reader) blocks(first, end uint64, visit func(stored.Block) bool) error {
	end = min(end, r.last+1)
	kept := func(b stored.Block) bool { return b.Lapses <= r.horizon || visit(b) }
	for first < end {
		i := r.archived.search(first)
		if i < len(r.archived) && r.archived[i].first <= first {
			if all, err := r.archived[i].blocks(first, end, &r.buffer, kept); !all || err != nil {
				return err
			}
			first = r.archived[i].end
			continue
		}
		gapEnd := end
		if i < len(r.archived) {
			gapEnd = min(end, r.archived[i].first)
		}
		for _, b := range r.bufferedBlocks(first, gapEnd) {
			if !kept(b) {
				return nil
			}
		}
		first = gapEnd
	}
	return nil
}

func (r *Reader) bufferedBlocks(first, end uint64) (found []stored.Block) {
	if first >= end {
		return nil
	}
	low, high := stored.AppendBlockKey(nil, stored.StripeStart(first)), stored.AppendBlockKey(nil, end)
	for key, value := range r.buffered(cluster.PartitionOfPosting(first), low, high, end) {
		b, ok := stored.ParseBlock(key, value)
		if !ok || b.End <= first {
			break
		}
		found = append(found, b)
	}
	slices.Reverse(found)
	return found
}

// Block gives a copy of the block that has a posting, or nil if that is not kept.
func (r *Reader) Block(number uint64) (data []byte, err error) {
	if number <= r.last {
		err = r.blocks(number, number+1, func(b stored.Block) bool { data = bytes.Clone(b.Data); return true })
	}
	return data, err
}

// Cite answers the key of a stored.Citation, and tells how many bytes of blocks it had to read for that.
// The numbers must not fall from one call to the next. A block is then read and decoded once for all who cite it.
func (r *Reader) Cite(key []byte) (value []byte, readBytes int, err error) {
	if r.citer == nil {
		r.citer = new(stored.Citer)
	}
	if number, _, _ := stored.ParseCitationKey(key); number <= r.last && !r.citer.Has(number) {
		var block stored.Block
		err = r.blocks(number, number+1, func(b stored.Block) bool {
			block = b
			block.Data = bytes.Clone(b.Data)
			return true
		})
		r.citer.Reset(block)
		readBytes = len(block.Data)
	}
	return r.citer.Cite(key, r.last), readBytes, err
}

// largeBlockBytes is the size above which a block is not sent whole for a part of its postings.
const largeBlockBytes = 64 << 10

// Range gives up to limit consecutive postings that begin with a number, and lie in its stripe. The page is empty if that posting is not kept.
func (r *Reader) Range(number uint64, backward bool, limit int) (*wire.PostingPage, error) {
	page := new(wire.PostingPage)
	if limit = min(limit, wire.MaxPagePostings); limit == 0 || number == 0 || number > r.last {
		return page, nil
	}
	first, end := number, min(number+uint64(limit), stored.StripeEnd(number))
	if backward {
		first, end = max(number-min(number, uint64(limit)-1), stored.StripeStart(number)), number+1
	}
	size := 0
	err := r.blocks(first, end, func(b stored.Block) bool {
		for _, span := range r.spansOf(b, max(first, b.First), min(end, b.End)-1) {
			page.Spans, size = append(page.Spans, span), size+len(span.Block)
		}
		return backward || size < wire.MaxPageBytes
	})
	if backward {
		slices.Reverse(page.Spans)
	}
	// The page ends at its size limit, or before postings that a forced recovery has lost.
	next, count, size := number, 0, 0
	for i, span := range page.Spans {
		if size >= wire.MaxPageBytes || backward && span.Last != next || !backward && span.First != next {
			page.Spans = page.Spans[:i]
			break
		}
		if next = span.Last + 1; backward {
			next = span.First - 1
		}
		count, size = count+int(span.Last-span.First+1), size+len(span.Block)
	}
	page.More = count > 0 && count < limit && next > 0 && next <= r.last
	return page, err
}

// spansOf copies some postings of a block. Those of a large block are encoded again, as several small ones.
func (r *Reader) spansOf(b stored.Block, first, last uint64) []wire.PostingSpan {
	if len(b.Data) <= largeBlockBytes {
		return []wire.PostingSpan{{Block: bytes.Clone(b.Data), First: first, Last: last}}
	}
	return r.encodeAgain(nil, b, func(number uint64) bool { return first <= number && number <= last }, last)
}

// encodeAgain appends spans that have only the wanted postings of a block, of which none is after last.
func (r *Reader) encodeAgain(spans []wire.PostingSpan, b stored.Block, wanted func(number uint64) bool, last uint64) []wire.PostingSpan {
	if r.encoder == nil {
		r.encoder = new(posting.Encoder)
	}
	finish := func() {
		if h := r.encoder.Header(); h.Count > 0 {
			spans = append(spans, wire.PostingSpan{Block: r.encoder.Finish(), First: h.First, Last: h.Last().Number})
		}
	}
	d := &r.decoder
	r.encoder.Follow(d.Reset(b.Data).PreviousTime)
	for d.Posting.Cursor.Number < last && d.Next() {
		if !wanted(d.Posting.Cursor.Number) {
			finish()
			r.encoder.Follow(d.Posting.Cursor.Time)
			continue
		}
		p := d.Posting
		p.StartsCommand = p.StartsCommand || r.encoder.Header().Count == 0
		if r.encoder.Add(&p); r.encoder.Size() >= largeBlockBytes {
			finish()
		}
	}
	finish()
	return spans
}

// minAnnounced is the number of reads from which it pays to tell the kernel of them in advance.
const minAnnounced = 4

// Pick gives those of some postings that are kept, in blocks that have nothing else. The numbers must rise, and so do those of the result.
func (r *Reader) Pick(numbers []uint64) (spans []wire.PostingSpan, err error) {
	for _, number := range numbers {
		if s := r.archived.find(number); s != nil && len(numbers) >= minAnnounced {
			s.announce(number)
		}
	}
	for len(numbers) > 0 && numbers[0] <= r.last && err == nil {
		taken := 1
		err = r.blocks(numbers[0], numbers[0]+1, func(b stored.Block) bool {
			taken, _ = slices.BinarySearch(numbers, b.End)
			spans = r.encodeAgain(spans, b, func(number uint64) bool {
				_, found := slices.BinarySearch(numbers[:taken], number)
				return found
			}, numbers[taken-1])
			return true
		})
		numbers = numbers[taken:]
	}
	return spans, err
}

// Seek gives the lowest number among the kept postings of some partitions whose time is not before a given one, or zero if there is none.
func (r *Reader) Seek(time uint64, partitions cluster.PartitionSet) (number uint64, err error) {
	// Both conditions hold from some block on, so a binary search finds that block.
	wanted := func(b stored.Block) bool { return b.LastTime >= time && b.Lapses > r.horizon }
	take := func(b stored.Block) bool {
		if !wanted(b) {
			return true
		}
		d := &r.decoder
		for d.Reset(b.Data); d.Next() && d.Posting.Cursor.Time < time; {
		}
		if found := d.Posting.Cursor.Number; found <= r.last && (number == 0 || found < number) {
			number = found
		}
		return false
	}
	for _, s := range r.archived {
		if partitions.Has(s.partition()) && wanted(stored.Block{LastTime: s.lastTime, Lapses: s.lapses}) {
			if err := r.seekIn(s, wanted, take); err != nil {
				return 0, err
			}
			break
		}
	}
	// The buffer has only the newest stripes, and only those whose last posting the archive lacks.
	for last, left := r.last, cluster.Partitions; last >= max(number, 1) && left > 0; last, left = stored.StripeStart(last)-1, left-1 {
		if partitions.Has(cluster.PartitionOfPosting(last)) && r.archived.find(last) == nil {
			for _, b := range r.bufferedBlocks(stored.StripeStart(last), min(last, number-1)+1) {
				if !take(b) {
					break
				}
			}
		}
		if stored.StripeStart(last) == 0 {
			break
		}
	}
	return number, nil
}

// seekIn visits a segment's blocks from a little before the first that is wanted.
func (r *Reader) seekIn(s *segment, wanted, visit func(stored.Block) bool) error {
	marks, err := s.marks()
	numberAt := func(i int) uint64 { return s.first + uint64(marks[i].number) }
	after := searchAhead(len(marks), func(i int) { s.announce(numberAt(i)) }, func(i int) (found bool) {
		if err == nil {
			_, err = s.blocks(numberAt(i), numberAt(i)+1, &r.buffer, func(b stored.Block) bool { found = wanted(b); return true })
		}
		return found
	})
	if err != nil {
		return err
	}
	end := s.end
	if after < len(marks) {
		end = numberAt(after) + 1
	}
	_, err = s.blocks(numberAt(max(after-1, 0)), end, &r.buffer, visit)
	return err
}

// searchAhead is sort.Search for a condition that reads the disk. It announces all places that its next three probes
// may need, so that the disk reads them side by side. A cold search of a whole stripe then waits five times, and not thirteen.
func searchAhead(n int, announce func(int), found func(int) bool) int {
	const ways = 8
	low, high := 0, n // the result lies from one through the other
	for low < high {
		step := (high-low)/ways + 1
		places := (high - low) / step
		place := func(i int) int { return low + (i+1)*step - 1 }
		for i := range places {
			announce(place(i))
		}
		first := sort.Search(places, func(i int) bool { return found(place(i)) })
		if first < places {
			high = place(first)
		}
		low += first * step
	}
	return low
}
