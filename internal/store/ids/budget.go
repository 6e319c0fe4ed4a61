package ids

import (
	"math"
	"slices"
)

// This file divides the memory among the filters. A search for a new key reads a page of each run whose filter lets it through,
// and that share halves with every 1.6 bits for an entry. So once the filters are cut, each byte that they get saves reads.
// No answer depends on it. journal/cold-leader.md has the measurements.
//
// Invariant: the filters in use and those in the making fit in filterPool together.

// bitsPerLog is how many more bits for each entry cut by a factor of e what a filter lets through.
const bitsPerLog = 2.3

// filterPool is what a spill leaves, which has two tables, the sorted entries and their filter.
func (a *Archive) filterPool() int64 {
	return a.MemoryBytes - min(21*int64(a.tableSlots()), a.MemoryBytes/4)
}

// filterRoom is for the filters in use. The rest of the pool is for that of a merged run, which is made beside those of its parts.
func (a *Archive) filterRoom() int64 { return a.filterPool() * 7 / 8 }

// filterAim leaves a share of the room for the runs that are spilled during long work.
func (a *Archive) filterAim() int64 { return a.filterPool() * 13 / 16 }

// freeForFilter is the largest filter that can be made now.
func (a *Archive) freeForFilter(runs []run) int64 {
	return max(0, a.filterPool()-filterBytes(runs)-a.drafted.Load())
}

// draft counts a filter that is in the making, until done is called.
func (a *Archive) draft(bytes int64) (done func()) {
	a.drafted.Add(bytes)
	return func() { a.drafted.Add(-bytes) }
}

func (a *Archive) filterForSpill(entries uint64) int64 {
	runs := a.head().runs
	return min(int64(entries)*fullFilterBytes, a.filterRoom()-filterBytes(runs), a.freeForFilter(runs))
}

// filterForMerge may be less than is best, since the parts still have theirs. The filter then grows once they are gone.
func (a *Archive) filterForMerge(runs []run, from int, entries uint64) int64 {
	best := bestFilters(slices.Replace(entriesOf(runs), from, from+fanIn, entries), a.filterAim())[from]
	return min(best, a.filterPool()-a.filterRoom(), a.freeForFilter(runs))
}

// withSlack is for a filter that grows. One that is larger than the free memory will have to shrink by way of a small
// one, and then grow again. If that took it to its best size, it would be due to shrink after the next few spills.
func (a *Archive) withSlack(best int64) int64 {
	return best - max(0, best-(a.filterPool()-a.filterRoom()))/3
}

// bestFilters divides some bytes among runs with these numbers of entries, so that a search reads least. That is
// when each filter lets through a share in proportion to its run's size, so a small run has more bits for each entry.
func bestFilters(entries []uint64, bytes int64) []int64 {
	const fullBits = 8 * fullFilterBytes
	sizes, handicaps := make([]int64, len(entries)), make([]float64, len(entries))
	for i, n := range entries {
		handicaps[i] = bitsPerLog * math.Log1p(float64(n))
	}
	fits := func(level float64) bool {
		left := bytes
		for i, n := range entries {
			sizes[i] = int64(float64(n)*min(max(level-handicaps[i], 0), fullBits)/64) * 8 // whole words, as newFilter makes them
			left -= sizes[i]
		}
		return left >= 0
	}
	low, high := 0.0, 128.0 // at which no run has a filter, and all have whole ones
	if fits(high) {
		return sizes
	}
	for high-low > 1.0/64 {
		if middle := (low + high) / 2; fits(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	fits(low)
	return sizes
}

func entriesOf(runs []run) (entries []uint64) {
	for _, r := range runs {
		entries = append(entries, r.entries())
	}
	return entries
}

// misfit finds a run whose filter should be made anew, and its new size. A filter shrinks by a quarter at least, and grows
// by half at least, so that small runs coming and going do not have the large ones read again and again.
//
// The work ends, since only a filter that is over its best size shrinks, and none is made larger than that.
func (a *Archive) misfit(runs []run) (r run, bytes int64, found bool) {
	best, used, free := bestFilters(entriesOf(runs), a.filterAim()), filterBytes(runs), a.freeForFilter(runs)
	starved, fattest := false, 0
	excess := func(i int) int64 { return runs[i].filter.bytes() - best[i] }
	for i, r := range slices.Backward(runs) {
		has := r.filter.bytes()
		isGain := func(bytes int64) bool { return bytes > has+has/2 && worthwhile(bytes, r.entries()) }
		if bytes = min(a.withSlack(best[i]), free, a.filterRoom()-used+has) / 8 * 8; isGain(bytes) {
			return r, bytes, true
		}
		if starved = starved || isGain(a.withSlack(best[i])); excess(i) > excess(fattest) {
			fattest = i
		}
	}
	if used > a.filterAim() || starved && excess(fattest) > best[fattest]/3 {
		r = runs[fattest]
		return r, min(best[fattest], r.filter.bytes()*3/4, free), true
	}
	return run{}, 0, false
}
