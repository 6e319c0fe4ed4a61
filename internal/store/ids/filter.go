package ids

import (
	"math"
	"math/bits"
	"slices"
)

// fullFilterBytes for each entry let one search in 250 through.
const fullFilterBytes = 2

// filter is a Bloom filter with all the bits of an entry in one word, so that a
// search is one load. The word follows the entry's rank, so it is built in one
// sweep, and is not stored: it is made from its run, in whatever size there is
// room for. The zero filter lets everything through.
type filter struct {
	*memory
	wordsPerRank uint64 // a fraction of 2^64
	bits         int
}

func scale(fraction, n uint64) uint64 {
	high, _ := bits.Mul64(fraction, n)
	return high
}

// worthwhile is whether a filter would stop a good part of the searches.
func worthwhile(bytes int64, entries uint64) bool { return bytes >= 8 && uint64(bytes)*16 >= entries }

func newFilter(bytes int64, entries uint64) filter {
	if !worthwhile(bytes, entries) {
		return filter{}
	}
	words := uint64(bytes / 8)
	wordsPerRank, _ := bits.Div64(words, 0, entries+1) // a rank may be as high as entries
	bitsPerEntry := float64(64*words) / float64(entries)
	return filter{allocate(int(words)), wordsPerRank, int(min(max(math.Round(bitsPerEntry*0.55), 1), 6))}
}

// bloomMask picks n bits, at most six, by a fingerprint.
func bloomMask(hash uint64, n int) (mask uint64) {
	mixed := (hash >> offsetBits) * 0x9e3779b97f4a7c15
	for range n {
		mask |= 1 << (mixed >> 58)
		mixed <<= 6
	}
	return mask
}

func (f filter) add(rank, hash uint64) {
	if f.memory != nil {
		f.words[scale(f.wordsPerRank, rank)] |= bloomMask(hash, f.bits)
	}
}

// word gives the bits among which an entry of this rank has set its own.
func (f filter) word(rank uint64) uint64 {
	if f.memory == nil {
		return math.MaxUint64
	}
	return f.words[scale(f.wordsPerRank, rank)]
}

// discard frees a filter that no snapshot has had.
func (f filter) discard() {
	if f.memory != nil {
		f.Free()
	}
}

func filterBytes(runs []run) (sum int64) {
	for _, r := range runs {
		sum += r.filter.bytes()
	}
	return sum
}

// Of the memory, the table takes an eighth while it spills, one filter in the
// making takes up to a quarter, and the filters in use take the rest. Of that,
// they leave a share free for the runs that are spilled during a long merge.
func (a *Archive) maxFilterBytes() int64 { return a.MemoryBytes / 4 }

func (a *Archive) filterRoom() int64 { return a.MemoryBytes * 5 / 8 }

func (a *Archive) filterAim() int64 { return a.filterRoom() * 7 / 8 }

func (a *Archive) filterForSpill(entries uint64) int64 {
	return min(int64(entries)*fullFilterBytes, a.filterRoom()-filterBytes(a.head().runs))
}

// fairShare is the size to which the filters of runs with these numbers of entries
// must be cut to fit. Small runs keep whole ones, which saves the most reads for the memory.
func (a *Archive) fairShare(entries []uint64) int64 {
	slices.Sort(entries)
	left := a.filterAim()
	for i, n := range entries {
		share := left / int64(len(entries)-i)
		if int64(n)*fullFilterBytes > share {
			return min(share, a.maxFilterBytes())
		}
		left -= int64(n) * fullFilterBytes
	}
	return a.maxFilterBytes()
}

func entriesOf(runs []run) (entries []uint64) {
	for _, r := range runs {
		entries = append(entries, r.entries())
	}
	return entries
}

// misfit finds a run whose filter should be made anew, and its new size. A
// filter shrinks by a quarter at least, and grows only to double, so that small
// runs coming and going do not have the large ones read again and again.
func (a *Archive) misfit(runs []run) (r run, bytes int64, found bool) {
	share, used := a.fairShare(entriesOf(runs)), filterBytes(runs)
	for _, r := range slices.Backward(runs) {
		want := min(int64(r.entries())*fullFilterBytes, share)
		if want > 2*r.filter.bytes() && worthwhile(want, r.entries()) && used-r.filter.bytes()+want <= a.filterRoom() {
			return r, want, true
		}
	}
	if used <= a.filterAim() {
		return run{}, 0, false
	}
	r = slices.MaxFunc(runs, func(a, b run) int { return int(a.filter.bytes() - b.filter.bytes()) })
	return r, min(share, r.filter.bytes()*3/4), true
}
