package statements

import (
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/posting/stored"
	"holdout/internal/store/damage"
	"holdout/internal/store/pagefile"
)

// chunkPages is the most that a cursor reads at once.
const chunkPages = 16

// cursor reads some pages of a run in order.
type cursor struct {
	run       *runData
	page, end int64 // the next to decode, and the first that is not wanted
	void      cluster.PartitionSet
	// skipped, if set, is told of each damaged page, and the cursor goes on behind it.
	skipped func(page int64)

	buffer, chunk []byte         // chunk has the pages from page on that have been read
	space         []stored.Entry // the memory of entries
	entries       []stored.Entry // what is left of the page that was decoded last
}

// nextPage replaces the entries by those of the next page.
func (c *cursor) nextPage() (err error) {
	if len(c.chunk) == 0 {
		size := int(min(chunkPages, c.end-c.page)) * pagefile.PageBytes
		if c.skipped != nil {
			size = pagefile.PageBytes
		}
		c.buffer = slices.Grow(c.buffer[:0], size)[:size]
		c.chunk, err = c.buffer, c.run.Read(c.run.First+c.page, c.buffer)
	}
	if c.entries = nil; err == nil {
		c.space, err = c.run.decodePage(c.space[:0], c.chunk)
		c.entries = c.space
	}
	if c.skipped != nil && damage.Is(err) {
		c.skipped(c.page)
		err = nil
	}
	c.page, c.chunk = c.page+1, c.chunk[pagefile.PageBytes:]
	return err
}

// fill reads on until the cursor has an entry that is not void, or has ended.
func (c *cursor) fill() error {
	for len(c.entries) == 0 && c.page < c.end {
		if err := c.nextPage(); err != nil {
			return err
		}
		if c.void.Len() > 0 {
			c.entries = slices.DeleteFunc(c.entries, func(e stored.Entry) bool { return c.void.Has(cluster.PartitionOfHash(e.Account)) })
		}
	}
	return nil
}

// interleave visits the entries of some cursors in order, each only once, until visit returns false.
func interleave(cursors []*cursor, visit func(stored.Entry) bool) error {
	var heap cursorHeap
	for _, c := range cursors {
		if err := c.fill(); err != nil {
			return err
		}
		if len(c.entries) > 0 {
			heap = append(heap, heapItem{c.entries[0], c})
		}
	}
	slices.SortFunc(heap, func(a, b heapItem) int { return compare(a.head, b.head) })
	var last stored.Entry // no posting has the number zero
	for len(heap) > 0 {
		e, c := heap[0].head, heap[0].cursor
		if (e.Number != last.Number || e.Account != last.Account) && !visit(e) {
			return nil
		}
		if last, c.entries = e, c.entries[1:]; len(c.entries) == 0 {
			if err := c.fill(); err != nil {
				return err
			}
		}
		if len(c.entries) > 0 {
			heap[0].head = c.entries[0]
		} else {
			heap[0], heap = heap[len(heap)-1], heap[:len(heap)-1]
		}
		heap.fixTop()
	}
	return nil
}

// cursorHeap has the cursor with the first entry on top. Package container/heap would cost several calls through an interface for each entry.
type cursorHeap []heapItem

type heapItem struct {
	head   stored.Entry
	cursor *cursor
}

func (h cursorHeap) fixTop() {
	for parent, child := 0, 1; child < len(h); parent, child = child, 2*child+1 {
		if child+1 < len(h) && compare(h[child+1].head, h[child].head) < 0 {
			child++
		}
		if compare(h[parent].head, h[child].head) <= 0 {
			return
		}
		h[parent], h[child] = h[child], h[parent]
	}
}
