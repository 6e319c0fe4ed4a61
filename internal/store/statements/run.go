package statements

import (
	"encoding/binary"
	"fmt"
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

// A run is pages of entries in the order of compare. In a file, the fences follow them:
//
//	fence = the account and the number that a page begins with, in eight bytes each, for every page but the first
type run struct {
	*runData
	void cluster.PartitionSet // dropped since the run was made
}

// runData is the part of a run that a Drop leaves as it is.
type runData struct {
	pagefile.Extent // of a run in memory, only Pages is set
	count           uint64
	low             stored.Entry // no entry has a lower number or fewer hours
	top             stored.Entry // nor a higher number or more hours
	fences          func() ([]fence, error)
	varints         bool // see decodeVarintPage

	memory   [][]byte      // the pages of a run that has no file yet
	accounts accountFilter // likewise, since a statement may have hundreds of those to look in
}

func (r *runData) isInMemory() bool { return r.Member == nil }

// fence is what a page begins with. The fences stay in memory, where they take a 256th of the run's size.
type fence struct{ account, number uint64 }

const fenceBytes = 16

func (r *run) mayHave(account uint64) bool {
	return !r.void.Has(cluster.PartitionOfHash(account)) && r.accounts.mayHave(account)
}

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
	codec := pageCodecs.Get().(*pageCodec)
	defer pageCodecs.Put(codec)
	for c := (cursor{run: r, page: 1, end: r.Pages}); c.page < c.end; c.entries = nil {
		if err := c.fill(codec, 1); err != nil {
			return nil, err
		}
		fences[c.page-2] = fence{c.entries[0].Account, c.entries[0].Number}
	}
	return fences, nil
}

// decodePage appends the entries of a page, of which there is at least one.
func (r *runData) decodePage(codec *pageCodec, entries []stored.Entry, page []byte) (_ []stored.Entry, err error) {
	var ok bool
	if r.varints {
		entries, ok = decodeVarintPage(entries, page, r.top)
	} else {
		entries, ok = codec.decode(entries, page, r.top)
	}
	switch {
	case ok:
		return entries, nil
	case r.isInMemory():
		panic(fmt.Sprintf("statements: a page in memory is malformed: %x", page))
	}
	return entries, damage.Errorf("a page of %s is malformed", r.Name)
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

func (all runs) inMemory() runs {
	return slices.DeleteFunc(slices.Clone(all), func(r *run) bool { return !r.isInMemory() })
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
			if !r.isInMemory() && !yield(r.Extent) {
				return
			}
		}
	}
}

// AppendManifest needs every run to be on the disk. No count is zero, so a zero in front of one marks the pages that are not varints.
func (all runs) AppendManifest(b []byte) []byte {
	for _, r := range all {
		if b = r.Extent.Append(b); !r.varints {
			b = append(b, 0)
		}
		b = codec.AppendUint(b, r.count)
		b = codec.AppendUint(codec.AppendUint(b, r.low.Number), r.top.Number)
		b = r.void.Append(codec.AppendUint(codec.AppendUint(b, r.low.Hours), r.top.Hours))
	}
	return b
}

func readRuns(in pagefile.ManifestReader) (all runs) {
	for in.Len() > 0 && in.Err() == nil {
		r := &runData{Extent: in.Extent(), count: in.Uint()}
		if r.varints = r.count != 0; !r.varints {
			r.count = in.Uint()
		}
		if r.count == 0 {
			in.Fail()
		}
		r.low.Number, r.top.Number = in.Uint(), in.Uint()
		r.low.Hours, r.top.Hours = uint32(in.Uint()), uint32(in.Uint())
		r.fences = sync.OnceValues(r.loadFences)
		all = append(all, &run{r, cluster.ReadPartitionSet(in.Reader)})
	}
	return all
}
