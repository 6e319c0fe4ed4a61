package resident

import (
	"math/bits"
	"unsafe"

	"holdout/internal/engine"
	"holdout/internal/idceiling"
)

const (
	lineBytes = 64
	// bitsPerID makes a full generation take about one new id in 3,000 for an old one.
	bitsPerID = 20
	// Generations begin small, so that a quiet cluster needs little memory. They grow
	// fast, because each one costs every payment a cache miss.
	firstGenerationBytes = 32 << 10
	generationGrowth     = 8
)

// filter is a series of blocked Bloom filters. It may take a new id for an old one, which costs a fetch.
//
// Invariant: an id that was added is in some generation, or is forgotten, or else was lost for want
// of room. The time at which a lost id is forgotten is at or before lostUntil, and lostCeiling is not below it.
//
// It goes by each id's own time and by the log's horizon, which never goes back. So it does
// not depend on id_retention, and stays right when that is raised or lowered.
type filter struct {
	generations []generation // oldest first; only the last takes ids
	lostUntil   engine.Uptime
	lostCeiling idceiling.Ceiling // also of the ids that were loaded, which come without their keys

	next     memory // of the next generation, once that is being prepared
	prepared int    // how many of its bytes have their pages
}

// generation is closed by its count, and dropped whole.
type generation struct {
	memory
	lines   []line
	count   int
	until   engine.Uptime      // when the last of its ids is forgotten
	ceiling *idceiling.Ceiling // of those that came from the log
}

// line is one cache line, with one bit of each of its ids in each word.
type line [lineBytes / 8]uint64

// lineOf leaves out the partition, or the ids that are loaded from one store would crowd a few lines.
func (g *generation) lineOf(hash uint64) *line {
	i, _ := bits.Mul64(hash<<8, uint64(len(g.lines)))
	return &g.lines[i]
}

// bitsOf has six bits for each word of a line. It mixes the hash, whose top bits have chosen the line.
func bitsOf(hash uint64) uint64 {
	high, low := bits.Mul64(hash, 0x9e3779b97f4a7c15)
	return high ^ low
}

func (l *line) has(b uint64) bool {
	return l[0]>>(b&63)&(l[1]>>(b>>6&63))&(l[2]>>(b>>12&63))&(l[3]>>(b>>18&63))&1 != 0 &&
		l[4]>>(b>>24&63)&(l[5]>>(b>>30&63))&(l[6]>>(b>>36&63))&(l[7]>>(b>>42&63))&1 != 0
}

// intact reports whether every id that the filter has lost is forgotten at this horizon anyway.
func (f *filter) intact(horizon engine.Uptime) bool { return f.lostUntil <= horizon }

// covers reports whether the filter cannot have lost an id with this key, unless that is forgotten. If not, nobody
// need look for the id in the generations, each of which costs a cache miss: the leader asks a store in any case.
func (f *filter) covers(key []byte, horizon engine.Uptime) bool {
	return f.intact(horizon) || f.lostCeiling.IsBelow(key)
}

// provesNew reports whether no id with this key was added, or it is forgotten.
func (f *filter) provesNew(key []byte, hash uint64, horizon engine.Uptime) bool {
	return f.covers(key, horizon) && !f.mayHave(hash)
}

func (f *filter) mayHave(hash uint64) bool {
	b := bitsOf(hash)
	for i := range f.generations {
		if f.generations[i].lineOf(hash).has(b) {
			return true
		}
	}
	return false
}

// prefetch is for the hash's line in each generation.
func (f *filter) prefetch(hash uint64, p *prefetcher) { f.prefetchFrom(0, hash, p) }

// prefetchFrom leaves out so many of the oldest generations.
func (f *filter) prefetchFrom(first int, hash uint64, p *prefetcher) {
	for i := max(first, 0); i < len(f.generations); i++ {
		p.add((*byte)(unsafe.Pointer(f.generations[i].lineOf(hash))))
	}
}

func (f *filter) newest() *generation { return &f.generations[len(f.generations)-1] }

// full reports whether a generation must begin before the next add.
func (f *filter) full() bool {
	return len(f.generations) == 0 || f.newest().count >= f.newest().capacity()
}

func (g *generation) capacity() int { return 8 * len(g.memory.bytes) / bitsPerID }

// nextBytes is the size of the next generation.
func (f *filter) nextBytes(most int64) int {
	bytes := int64(firstGenerationBytes)
	if len(f.generations) > 0 {
		bytes = generationGrowth * int64(len(f.newest().memory.bytes))
	}
	return int(max(min(bytes, most)/lineBytes, 1) * lineBytes)
}

func (f *filter) begin(m memory) {
	f.generations = append(f.generations, generation{memory: m, ceiling: new(idceiling.Ceiling), lines: unsafe.Slice((*line)(unsafe.Pointer(&m.bytes[0])), len(m.bytes)/lineBytes)})
}

// add must not skip an id that an older generation seems to have: that one may be dropped first.
func (f *filter) add(hash uint64, forgetAt engine.Uptime) {
	g, b := f.newest(), bitsOf(hash)
	g.until = max(g.until, forgetAt)
	if l := g.lineOf(hash); !l.has(b) {
		for word := range l {
			l[word] |= 1 << (b >> (6 * word) & 63)
		}
		g.count++
	}
}

// dropOldest gives the memory for the caller to free.
func (f *filter) dropOldest(horizon engine.Uptime) memory {
	g := f.generations[0]
	f.generations[0], f.generations = generation{}, f.generations[1:]
	if g.until > horizon {
		f.lostUntil = max(f.lostUntil, g.until)
		f.lostCeiling.Merge(g.ceiling)
	}
	return g.memory
}

func (f *filter) bytes() (bytes int64) {
	bytes = int64(len(f.next.bytes))
	for i := range f.generations {
		bytes += int64(len(f.generations[i].memory.bytes))
	}
	return bytes
}

func (f *filter) count() (ids int64) {
	for i := range f.generations {
		ids += int64(f.generations[i].count)
	}
	return ids
}
