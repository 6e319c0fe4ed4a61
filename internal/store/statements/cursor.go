package statements

import (
	"slices"
	"sort"
	"sync"

	"holdout/internal/cluster"
	"holdout/internal/posting/stored"
	"holdout/internal/store/damage"
	"holdout/internal/store/pagefile"
)

const (
	// chunkPages is the most that a cursor reads at once.
	chunkPages = 16
	// sliceEntries is about how many are sorted at once. They fit in the processor's cache.
	sliceEntries = 4096
)

// cursor reads some pages of a run in order.
type cursor struct {
	run       *runData
	page, end int64 // the next to decode, and the first that is not wanted
	void      cluster.PartitionSet
	accounts  *accountSpan // the only ones that are wanted, unless it is nil
	recent    *recency     // leaves out most of the older entries, unless it is nil
	// skipped, if set, is told of each damaged page, and the cursor goes on behind it.
	skipped func(page int64)

	buffer, chunk []byte         // chunk has the pages from page on that have been read
	space         []stored.Entry // the memory of entries
	entries       []stored.Entry // that have been decoded and not yet taken
}

// accountSpan goes from a place among the entries through the last entry of an account.
type accountSpan struct {
	from    stored.Entry
	through uint64
}

// of returns the part of some sorted entries that lies in the span.
func (s accountSpan) of(entries []stored.Entry) []stored.Entry {
	entries = entries[sort.Search(len(entries), func(i int) bool { return !precedes(&entries[i], &s.from) }):]
	return entries[:sort.Search(len(entries), func(i int) bool { return entries[i].Account > s.through })]
}

// readPage returns the next page, which is valid until the next call.
func (c *cursor) readPage() (page []byte, err error) {
	number := c.page
	if c.page++; c.run.isInMemory() {
		return c.run.memory[number], nil
	}
	if len(c.chunk) == 0 {
		size := int(min(chunkPages, c.end-number)) * pagefile.PageBytes
		if c.skipped != nil {
			size = pagefile.PageBytes
		}
		c.buffer = slices.Grow(c.buffer[:0], size)[:size]
		c.chunk, err = c.buffer, c.run.Read(c.run.First+number, c.buffer)
	}
	page, c.chunk = c.chunk[:pagefile.PageBytes], c.chunk[pagefile.PageBytes:]
	return page, err
}

func (c *cursor) skipTo(page int64) {
	c.page, c.chunk = page, c.chunk[min(int64(len(c.chunk)), (page-c.page)*pagefile.PageBytes):]
}

// fill reads on until the cursor has so many entries that are wanted, or has ended.
func (c *cursor) fill(codec *pageCodec, least int) error {
	for len(c.entries) < least && c.page < c.end {
		c.space = append(c.space[:0], c.entries...)
		earlier := len(c.space)
		page, err := c.readPage()
		if err == nil {
			c.space, err = c.run.decodePage(codec, c.space, page)
		}
		if err == nil && c.recent != nil {
			c.space = c.space[:earlier+c.recent.keep(c.space[earlier:])]
			c.skipTo(c.recent.nextPage(c.page))
		}
		if c.skipped != nil && damage.Is(err) {
			c.skipped(c.page - 1)
		} else if err != nil {
			return err
		}
		if c.entries = c.space; c.accounts != nil {
			c.entries = c.accounts.of(c.entries)
		}
		if c.void.Len() > 0 {
			c.entries = slices.DeleteFunc(c.entries, func(e stored.Entry) bool { return c.void.Has(cluster.PartitionOfHash(e.Account)) })
		}
	}
	return nil
}

// take removes the entries up to and including a bound.
func (c *cursor) take(bound *stored.Entry) (taken []stored.Entry) {
	n := sort.Search(len(c.entries), func(i int) bool { return precedes(bound, &c.entries[i]) })
	taken, c.entries = c.entries[:n], c.entries[n:]
	return taken
}

// interleave visits the entries of some cursors in order, each only once, until visit returns false. The newest run should come first.
//
// It works in slices, which visit may change. A slice ends at the first entry beyond which some cursor has not read. So
// the memory depends only on the number of cursors, even if a single account has all their entries.
func interleave(cursors []*cursor, visit func([]stored.Entry) bool) error {
	codec := pageCodecs.Get().(*pageCodec)
	defer pageCodecs.Put(codec)
	var slice []stored.Entry
	var order sorter
	for {
		var behind *cursor
		for _, c := range cursors {
			if err := c.fill(codec, 1+sliceEntries/len(cursors)); err != nil {
				return err
			}
			if c.page < c.end && (behind == nil || precedes(c.last(), behind.last())) {
				behind = c
			}
		}
		slice = slice[:0]
		for _, c := range cursors {
			if behind == nil || c == behind {
				slice = append(slice, c.entries...)
			} else {
				slice = append(slice, c.take(behind.last())...)
			}
		}
		if len(slice) > 0 && !visit(order.sorted(slice)) || behind == nil {
			return nil
		}
		behind.entries = nil
	}
}

func (c *cursor) last() *stored.Entry { return &c.entries[len(c.entries)-1] }

// A finder reads single pages for the entries of one account.
type finder struct {
	cursor
	codec *pageCodec
}

var finders = sync.Pool{New: func() any { return &finder{codec: new(pageCodec)} }}

// entriesOf returns what a page has of an account. That is valid until the next call.
func (f *finder) entriesOf(account uint64, r *run, number int64) ([]stored.Entry, error) {
	f.run, f.page, f.end = r.runData, number, number+1
	page, err := f.readPage()
	if f.run = nil; err != nil || !r.varints && pageLacks(page, account) {
		return nil, err
	}
	f.space, err = r.decodePage(f.codec, f.space[:0], page)
	return accountSpan{firstOf(account), account}.of(f.space), err
}
