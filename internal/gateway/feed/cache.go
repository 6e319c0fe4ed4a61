package feed

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"holdout/internal/posting"
	"holdout/internal/posting/stored"
	"holdout/internal/wire"
)

const (
	// cacheBytes bounds the pages that the cache holds. Those that came first go first, whoever may yet want them.
	cacheBytes = 64 << 20
	// cacheLife is how long it holds a page at most.
	cacheLife = 10 * time.Second
	// mostFetches bounds the pages that are on their way. The last quarter is kept for those that a reader waits for.
	mostFetches = 32
	// segmentBytes is what a segment and one of its spans cost beyond the block.
	segmentBytes = 256
)

// cache holds runs of consecutive postings by their numbers, and fetches each run once for all who want it.
type cache struct {
	// fetch returns the postings from a number on. It may return fewer than the limit, and returns none if it fails.
	fetch      func(first uint64, limit int) []wire.PostingSpan
	background *sync.WaitGroup

	mutex    sync.Mutex
	segments []*segment // in the order of their numbers, and without overlap
	fetches  int        // those of them that are on their way
	bytes    int        // of the others
	arrivals uint64
}

// segment is the postings of one page.
type segment struct {
	first, last uint64        // last falls if the page turns out shorter
	fetched     chan struct{} // closed once spans is final
	spans       []wire.PostingSpan
	bytes       int
	arrival     uint64 // its place in the order of eviction, or zero while it is on its way
	expiry      *time.Timer
}

// find gives the place of the first segment that ends at a number or after it.
func (c *cache) find(number uint64) int {
	i, _ := slices.BinarySearchFunc(c.segments, number, func(s *segment, number uint64) int { return cmp.Compare(s.last, number) })
	return i
}

// cover starts fetching what the cache lacks of the postings from first to last, in pages of a size. All of them must have been
// released. It fetches nothing after wanted unless it can ask for a whole page, and has fetches to spare.
func (c *cache) cover(first, wanted, last uint64, size int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i := c.find(first); first <= last; i++ {
		end := min(first+uint64(size), stored.StripeEnd(first)) - 1 // a page ends with its stripe
		if i < len(c.segments) {
			if next := c.segments[i]; next.first <= first {
				first = next.last + 1
				continue
			}
			end = min(end, c.segments[i].first-1)
		}
		if c.fetches >= mostFetches || first > wanted && (end > last || c.fetches >= mostFetches*3/4) {
			return
		}
		s := &segment{first: first, last: min(end, last), fetched: make(chan struct{})}
		c.segments, first = slices.Insert(c.segments, i, s), s.last+1
		c.fetches++
		limit := int(s.last - s.first + 1)
		c.background.Go(func() { c.fill(s, limit) })
	}
}

func (c *cache) fill(s *segment, limit int) {
	defer close(s.fetched)
	spans, next, bytes := c.fetch(s.first, limit), s.first, 0
	for i, span := range spans {
		if span.First != next || span.Last < next || span.Last-s.first >= uint64(limit) {
			spans = spans[:i]
			break
		}
		next, bytes = span.Last+1, bytes+segmentBytes+len(span.Block)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.fetches--; len(spans) == 0 {
		c.remove(s)
		return
	}
	c.arrivals++
	s.last, s.spans, s.bytes, s.arrival = next-1, spans, bytes, c.arrivals
	s.expiry = time.AfterFunc(cacheLife, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.remove(s)
	})
	for c.bytes += bytes; c.bytes > cacheBytes; {
		c.remove(slices.MinFunc(c.segments, func(a, b *segment) int { return cmp.Compare(a.arrival-1, b.arrival-1) })) // zero comes last
	}
}

func (c *cache) remove(s *segment) {
	if i := c.find(s.last); i < len(c.segments) && c.segments[i] == s {
		c.segments, c.bytes = slices.Delete(c.segments, i, i+1), c.bytes-s.bytes
		if s.expiry != nil {
			s.expiry.Stop()
		}
	}
}

// get returns the postings from first on that one segment has, up to last. It waits for a segment that is on
// its way, until the timeout. It reports false if the cache cannot help. With no spans, it is worth covering them again.
func (c *cache) get(first, last uint64, timeout <-chan time.Time) (spans []wire.PostingSpan, ok bool) {
	c.mutex.Lock()
	var s *segment
	if i := c.find(first); i < len(c.segments) && c.segments[i].first <= first {
		s = c.segments[i]
	}
	c.mutex.Unlock()
	if s == nil {
		return nil, false
	}
	select {
	case <-s.fetched:
	case <-timeout:
		return nil, false
	}
	i, _ := slices.BinarySearchFunc(s.spans, first, func(span wire.PostingSpan, number uint64) int { return cmp.Compare(span.Last, number) })
	for _, span := range s.spans[i:] {
		if span.First > last {
			break
		}
		spans = append(spans, wire.PostingSpan{Block: span.Block, First: max(span.First, first), Last: min(span.Last, last)})
	}
	return spans, len(s.spans) > 0
}

const (
	// recentLife is how soon a reader must come back for more to be worth reading ahead for.
	recentLife  = time.Second
	recentSlots = 4093 // a prime, since replies tend to end at multiples of their COUNT
)

// recentCursors remembers where replies have ended lately, and where the feed has. A command that starts from
// such a cursor is known to start from a real posting, and is likely to be followed by another. One that is forgotten goes the direct way.
type recentCursors struct {
	mutex sync.Mutex
	slots [recentSlots]struct {
		cursor posting.Cursor
		at     time.Duration
	}
}

func (r *recentCursors) add(c posting.Cursor, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	slot := &r.slots[c.Number%recentSlots]
	slot.cursor, slot.at = c, now
}

// has is false for the cursor 0, which stands for the oldest posting that is kept.
func (r *recentCursors) has(c posting.Cursor, now time.Duration) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	slot := &r.slots[c.Number%recentSlots]
	return c.Number != 0 && slot.cursor == c && now-slot.at <= recentLife
}
