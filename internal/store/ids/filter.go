package ids

import (
	"math"
	"math/bits"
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
