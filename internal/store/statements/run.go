package statements

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"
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

// compare orders entries by account, and those of one account newest first, as a statement has them.
func compare(a, b stored.Entry) int {
	if a.Account != b.Account {
		return cmp.Compare(a.Account, b.Account)
	}
	return cmp.Compare(b.Number, a.Number)
}

// A run is pages of entries in that order, each of which decodes by itself, and then the fences:
//
//	page  = count in two bytes, entry...
//	entry = 2 * hours + 1 if it begins an account, [account], number
//	fence = the account and the number that a page begins with, in eight bytes each, for every page but the first
//
// The parts of an entry are varints of differences. An account counts up from the one before. Hours
// and numbers count down from those of the account's previous entry, or else from the run's highest.
type run struct {
	*runData
	void cluster.PartitionSet // dropped since the run was made
}

// runData is the part of a run that a Drop leaves as it is.
type runData struct {
	pagefile.Extent
	count  uint64
	low    stored.Entry // no entry has a lower number or fewer hours
	top    stored.Entry // nor a higher number or more hours
	fences func() ([]fence, error)
}

// fence is what a page begins with. The fences stay in memory, where they take a 256th of the run's size.
type fence struct{ account, number uint64 }

const (
	fenceBytes    = 16
	countBytes    = 2
	maxEntryBytes = 3 * binary.MaxVarintLen64
)

// lapsedShare estimates how many of the entries have lapsed. It is 1 only if all have.
func (r *run) lapsedShare(horizon time.Duration) float64 {
	hours := float64(horizon/time.Hour) - float64(r.low.Hours) + 1
	return min(max(hours/float64(r.top.Hours-r.low.Hours+1), 0), 1)
}

// voidShare estimates how many of the entries are of dropped partitions.
func (r *run) voidShare() (float64, error) {
	if r.void.Len() == 0 {
		return 0, nil
	}
	fences, err := r.fences()
	void := 0
	for _, f := range fences {
		if r.void.Has(cluster.PartitionOfHash(f.account)) {
			void++
		}
	}
	return float64(void) / float64(r.Pages), err
}

// pageOf gives the page in which a search for the entries from one on must begin.
func pageOf(fences []fence, from stored.Entry) int64 {
	return int64(sort.Search(len(fences), func(i int) bool {
		return compare(stored.Entry{Account: fences[i].account, Number: fences[i].number}, from) > 0
	}))
}

// loadFences runs when a run of an earlier opening is first read. If they are damaged, it finds them in the pages.
func (r *runData) loadFences() ([]fence, error) {
	fences := make([]fence, r.Pages-1)
	if len(fences) == 0 {
		return nil, nil
	}
	var buffer []byte
	start := (r.First + r.Pages) * pagefile.PageRoom
	data, err := r.ReadStream(start, start+int64(len(fences))*fenceBytes, &buffer)
	if err == nil {
		for i := range fences {
			fences[i] = fence{binary.LittleEndian.Uint64(data[i*fenceBytes:]), binary.LittleEndian.Uint64(data[i*fenceBytes+8:])}
		}
		return fences, nil
	} else if !damage.Is(err) {
		return nil, err
	}
	c := cursor{run: r, end: r.Pages}
	for c.page = 1; c.page < c.end; {
		if err := c.nextPage(); err != nil {
			return nil, err
		}
		fences[c.page-2] = fence{c.entries[0].Account, c.entries[0].Number}
	}
	return fences, nil
}

// decodePage appends the entries of a page, of which there is at least one.
func (r *runData) decodePage(entries []stored.Entry, page []byte) ([]stored.Entry, error) {
	count := binary.LittleEndian.Uint16(page)
	rest, whole := page[countBytes:pagefile.PageRoom], count > 0
	next := func() uint64 {
		v, n := uvarint(rest)
		rest, whole = rest[max(n, 0):], whole && n > 0
		return v
	}
	var e stored.Entry
	for range count {
		head := next()
		if head&1 != 0 {
			e = stored.Entry{Account: e.Account + next(), Number: r.top.Number, Hours: r.top.Hours}
		}
		e.Hours -= uint32(head >> 1)
		e.Number -= next()
		entries = append(entries, e)
	}
	if !whole {
		return nil, damage.Errorf("a page of %s is malformed", r.Name)
	}
	return entries, nil
}

// runWriter takes entries in order, each only once.
type runWriter struct {
	out    *pagefile.Writer
	run    *runData
	page   []byte
	inPage uint16
	last   stored.Entry
	fences []fence
}

func newRunWriter(out *pagefile.Writer, top stored.Entry) *runWriter {
	r := &runData{Extent: pagefile.Extent{Member: out.Member, First: pagefile.PagesFor(out.Offset())}, low: top, top: top}
	return &runWriter{out: out, run: r, page: make([]byte, countBytes, pagefile.PageRoom)}
}

func (w *runWriter) add(e stored.Entry) {
	r := w.run
	if len(w.page)+maxEntryBytes > pagefile.PageRoom {
		w.endPage()
		w.fences = append(w.fences, fence{e.Account, e.Number})
	}
	page := w.page
	if w.inPage > 0 && e.Account == w.last.Account {
		page = appendUvarint(appendUvarint(page, uint64(w.last.Hours-e.Hours)<<1), w.last.Number-e.Number)
	} else {
		page = appendUvarint(appendUvarint(page, uint64(r.top.Hours-e.Hours)<<1|1), e.Account-w.last.Account)
		page = appendUvarint(page, r.top.Number-e.Number)
	}
	w.page, w.last = page, e
	w.inPage++
	r.count++
	r.low.Number, r.low.Hours = min(r.low.Number, e.Number), min(r.low.Hours, e.Hours)
}

func (w *runWriter) endPage() {
	binary.LittleEndian.PutUint16(w.page, w.inPage)
	w.out.Append(w.page)
	w.out.EndPage()
	w.page, w.inPage, w.last = w.page[:countBytes], 0, stored.Entry{}
	w.run.Pages++
}

// finish gives the run, or nil if it is empty. The file has yet to be flushed.
func (w *runWriter) finish() *run {
	r := w.run
	if r.count == 0 {
		return nil
	}
	w.endPage()
	for _, f := range w.fences {
		w.out.Append(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(w.page[:0], f.account), f.number))
	}
	w.out.EndPage()
	fences := slices.Clone(w.fences)
	r.Derived, r.fences = pagefile.PagesFor(int64(len(fences))*fenceBytes), func() ([]fence, error) { return fences, nil }
	return &run{runData: r}
}

// runs are ordered by their highest numbers, the highest first.
type runs []*run

// replace puts a merged run, which may be nil, in the place of its parts. Partitions that were dropped during the merge are void in it.
func (all runs) replace(parts runs, merged *run) runs {
	rest := make(runs, 0, len(all)+1)
	var dropped cluster.PartitionSet
	for _, r := range all {
		if i := slices.IndexFunc(parts, func(part *run) bool { return part.runData == r.runData }); i >= 0 {
			dropped = dropped.Union(r.void.Without(parts[i].void))
		} else {
			rest = append(rest, r)
		}
	}
	if merged == nil {
		return rest
	}
	place := sort.Search(len(rest), func(i int) bool { return rest[i].top.Number <= merged.top.Number })
	return slices.Insert(rest, place, &run{merged.runData, dropped})
}

// top has the highest number and the most hours of all the runs.
func (all runs) top() (top stored.Entry) {
	for _, r := range all {
		top.Number, top.Hours = max(top.Number, r.top.Number), max(top.Hours, r.top.Hours)
	}
	return top
}

// end is in the numbers of blocks that Walk gives: see blockOf.
func (all runs) end() uint64 {
	if len(all) == 0 {
		return 0
	}
	return blockOf(math.MaxUint64) + 1
}

func (all runs) Extents() iter.Seq[pagefile.Extent] {
	return func(yield func(pagefile.Extent) bool) {
		for _, r := range all {
			if !yield(r.Extent) {
				return
			}
		}
	}
}

func (all runs) AppendManifest(b []byte) []byte {
	for _, r := range all {
		b = codec.AppendUint(r.Extent.Append(b), r.count)
		b = codec.AppendUint(codec.AppendUint(b, r.low.Number), r.top.Number)
		b = r.void.Append(codec.AppendUint(codec.AppendUint(b, r.low.Hours), r.top.Hours))
	}
	return b
}

func readRuns(in pagefile.ManifestReader) (all runs) {
	for in.Len() > 0 && in.Err() == nil {
		r := &runData{Extent: in.Extent(), count: in.Uint()}
		r.low.Number, r.top.Number = in.Uint(), in.Uint()
		r.low.Hours, r.top.Hours = uint32(in.Uint()), uint32(in.Uint())
		r.fences = sync.OnceValues(r.loadFences)
		all = append(all, &run{r, cluster.ReadPartitionSet(in.Reader)})
	}
	return all
}
