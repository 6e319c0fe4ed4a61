package resident

import (
	"math/bits"
	"slices"
	"unsafe"

	"golang.org/x/sys/cpu"

	"holdout/internal/cluster"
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

// filter is several series of blocked Bloom filters. It may take a new id for an old one, which costs a fetch.
//
// Invariant: an id that was added is in some generation, or is forgotten, or else was lost for want
// of room. The time at which a lost id is forgotten is at or before lostUntil, and lostCeiling is not below it.
//
// It goes by each id's own time and by the log's horizon, which never goes back. So it does
// not depend on id_retention, and stays right when that is raised or lowered.
//
// The ids that were loaded are kept apart from those of the log. One new id would keep a generation
// of old ones for a whole retention more, and the filter would need twice the room.
type filter struct {
	series                               // of the ids that came from the log; only the last generation takes ids
	loaded   []*series                   // one for each scan that has loaded ids, or is loading them
	loadedOf [cluster.Partitions]*series // nil, or one of loaded

	lostUntil   engine.Uptime
	lostCeiling idceiling.Ceiling // also of the ids that were loaded, which come without their keys

	next     memory // of the log's next generation, once that is being prepared
	prepared int    // how many of its bytes have their pages
}

// series has its generations from the oldest on.
type series struct{ generations []generation }

// generation is closed by its count, and dropped whole.
type generation struct {
	memory
	lines   []line
	ceiling *idceiling.Ceiling // of those that came from the log

	// Each lookup reads the fields above, and each id that is added changes these.
	_     cpu.CacheLinePad
	count int
	until engine.Uptime // when the last of its ids is forgotten
}

func newGeneration(m memory) generation {
	return generation{memory: m, ceiling: new(idceiling.Ceiling), lines: unsafe.Slice((*line)(unsafe.Pointer(&m.bytes[0])), len(m.bytes)/lineBytes)}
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
	loaded := f.loadedOf[cluster.PartitionOfHash(hash)]
	return f.series.mayHave(hash) || loaded != nil && loaded.mayHave(hash)
}

func (s *series) mayHave(hash uint64) bool {
	b := bitsOf(hash)
	for i := range s.generations {
		if s.generations[i].lineOf(hash).has(b) {
			return true
		}
	}
	return false
}

// prefetch is for the hash's line in each generation that may have it.
func (f *filter) prefetch(hash uint64, p *prefetcher) {
	f.prefetchFrom(0, hash, p)
	if loaded := f.loadedOf[cluster.PartitionOfHash(hash)]; loaded != nil {
		loaded.prefetchFrom(0, hash, p)
	}
}

// prefetchFrom leaves out so many of the oldest generations.
func (s *series) prefetchFrom(first int, hash uint64, p *prefetcher) {
	for i := max(first, 0); i < len(s.generations); i++ {
		s.generations[i].prefetch(hash, p)
	}
}

func (g *generation) prefetch(hash uint64, p *prefetcher) {
	p.add((*byte)(unsafe.Pointer(g.lineOf(hash))))
}

func (f *filter) newest() *generation { return &f.generations[len(f.generations)-1] }

// full reports whether a generation must begin before the next add.
func (f *filter) full() bool {
	return len(f.generations) == 0 || f.newest().full()
}

func (g *generation) full() bool { return g.count >= g.capacity() }

func (g *generation) capacity() int { return 8 * len(g.memory.bytes) / bitsPerID }

// nextBytes is the size of the next generation.
func (f *filter) nextBytes(most int64) int {
	bytes := int64(firstGenerationBytes)
	if len(f.generations) > 0 {
		bytes = generationGrowth * int64(len(f.newest().memory.bytes))
	}
	return wholeLines(min(bytes, most))
}

func wholeLines(bytes int64) int { return int(max(bytes/lineBytes, 1) * lineBytes) }

// add must not skip an id that an older generation seems to have: that one may be dropped first.
func (g *generation) add(hash uint64, forgetAt engine.Uptime) {
	g.until = max(g.until, forgetAt)
	if l, b := g.lineOf(hash), bitsOf(hash); !l.has(b) {
		l[0], l[1], l[2], l[3] = l[0]|1<<(b&63), l[1]|1<<(b>>6&63), l[2]|1<<(b>>12&63), l[3]|1<<(b>>18&63)
		l[4], l[5], l[6], l[7] = l[4]|1<<(b>>24&63), l[5]|1<<(b>>30&63), l[6]|1<<(b>>36&63), l[7]|1<<(b>>42&63)
		g.count++
	}
}

// oldest is the series whose first generation is the next to be forgotten, or nil if none has any.
func (f *filter) oldest() (oldest *series) {
	consider := func(s *series) {
		if len(s.generations) > 0 && (oldest == nil || s.generations[0].until < oldest.generations[0].until) {
			oldest = s
		}
	}
	for _, s := range f.loaded {
		consider(s)
	}
	consider(&f.series)
	return oldest
}

// dropFirst takes the first generation out of a series, and gives its memory for the caller to free.
func (f *filter) dropFirst(s *series, horizon engine.Uptime) memory {
	g := s.generations[0]
	s.generations[0], s.generations = generation{}, s.generations[1:]
	if g.until > horizon {
		f.lostUntil = max(f.lostUntil, g.until)
		f.lostCeiling.Merge(g.ceiling)
	}
	return g.memory
}

// unload forgets what was loaded for some partitions, which must be loaded anew before any of their ids is proved new by it.
// It gives the generations that no partition needs any more, for the caller to free.
func (f *filter) unload(partitions cluster.PartitionSet) (unused []generation) {
	for p := range partitions.All() {
		f.loadedOf[p] = nil
	}
	f.loaded = slices.DeleteFunc(f.loaded, func(s *series) bool {
		if slices.Contains(f.loadedOf[:], s) {
			return false
		}
		unused = append(unused, s.generations...)
		return true
	})
	return unused
}

func (f *filter) bytes() int64 {
	return int64(len(f.next.bytes)) + f.sum(func(g *generation) int { return len(g.memory.bytes) })
}

func (f *filter) count() int64 { return f.sum(func(g *generation) int { return g.count }) }

func (f *filter) sum(of func(*generation) int) int64 {
	sum := f.series.sum(of)
	for _, s := range f.loaded {
		sum += s.sum(of)
	}
	return sum
}

func (s *series) sum(of func(*generation) int) (sum int64) {
	for i := range s.generations {
		sum += int64(of(&s.generations[i]))
	}
	return sum
}
