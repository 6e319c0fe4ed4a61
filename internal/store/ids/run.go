package ids

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/store/damage"
)

// A run is a file of pages with entries in rising order, and then a summary.
// Hashes are even, so an entry's rank can be estimated from its fingerprint and
// the size of its partition. The estimate names its home page; it is there or,
// if that was full, on the next with room. So a search takes one read, and needs
// nothing in memory that grows with the run.
//
// A page is words, their number in two bytes, its kind in two, and a checksum.
const (
	pageBytes = 1024
	pageWords = 127
	homeWords = 112 // how many entries a page is home to, on average

	entryPage, summaryPage = 0, 1

	summaryWords = 1 + cluster.Partitions // the tier, and the entries of each partition
	summaryPages = (summaryWords + pageWords - 1) / pageWords

	// chunkPages is how many are read or written at once, when all are.
	chunkPages = 64
)

type page []byte

func (p page) len() int { return min(int(binary.LittleEndian.Uint16(p[8*pageWords:])), pageWords) }

func (p page) kind() uint16 { return binary.LittleEndian.Uint16(p[8*pageWords+2:]) }

func (p page) word(i int) uint64 { return binary.LittleEndian.Uint64(p[8*i:]) }

// runShape is what is known of a run before it is written.
type runShape struct {
	extent
	tier   uint64
	salt   salt
	counts [cluster.Partitions]uint64
}

func runName(e extent) string { return fmt.Sprintf("%s%012d-%012d.index", filePrefix, e.first, e.end) }

// runIndex is the part of a run that never changes.
type runIndex struct {
	runShape
	starts [cluster.Partitions + 1]uint64 // the rank of each partition's first entry
	pages  int64                          // without the summary
	file   *file
}

func newRunIndex(shape runShape) *runIndex {
	r := &runIndex{runShape: shape}
	for p, count := range shape.counts {
		r.starts[p+1] = r.starts[p] + count
	}
	return r
}

type run struct {
	*runIndex
	filter filter
}

func (r *runIndex) entries() uint64 { return r.starts[cluster.Partitions] }

// rank estimates how many entries are below a hash. It never falls as the hash rises.
func (r *runIndex) rank(hash uint64) uint64 {
	p := partitionOf(hash)
	return r.starts[p] + scale(fingerprintOf(hash)<<8, r.counts[p])
}

func (r *runIndex) home(hash uint64) int64 { return int64(r.rank(hash) / homeWords) }

// candidates appends the blocks that may have a key with this hash.
func (r *runIndex) candidates(blocks []uint64, hash uint64, buffer []byte) ([]uint64, error) {
	want, p := fingerprintOf(hash), page(buffer[:pageBytes])
	for number := r.home(hash); number < r.pages; number++ {
		if err := r.file.read(number, p); err != nil {
			return nil, err
		}
		for i := range p.len() {
			if e := entry(p.word(i)); e.fingerprint() == want {
				blocks = append(blocks, r.first+e.offset())
			} else if e.fingerprint() > want {
				return blocks, nil
			}
		}
		if p.len() < pageWords {
			break
		}
	}
	return blocks, nil
}

// cursor reads a run's entries in order.
type cursor struct {
	run     *runIndex
	page    int64 // the next to read
	buffer  []byte
	entries []entry
}

// next gives the entries of some more pages, valid until the next call, or none at the end.
func (c *cursor) next() ([]entry, error) {
	if c.buffer == nil {
		c.buffer, c.entries = make([]byte, chunkPages*pageBytes), make([]entry, 0, chunkPages*pageWords)
	}
	for c.entries = c.entries[:0]; len(c.entries) == 0 && c.page < c.run.pages; c.page += chunkPages {
		chunk := c.buffer[:min(chunkPages, c.run.pages-c.page)*pageBytes]
		if err := c.run.file.read(c.page, chunk); err != nil {
			return nil, err
		}
		for p := range slices.Chunk(page(chunk), pageBytes) {
			for i := range p.len() {
				c.entries = append(c.entries, entry(p.word(i)))
			}
		}
	}
	return c.entries, nil
}

// each visits the entries from the cursor's page on, until visit returns false.
func (c *cursor) each(visit func(entry) bool) error {
	for {
		entries, err := c.next()
		if len(entries) == 0 {
			return err
		}
		for _, e := range entries {
			if !visit(e) {
				return nil
			}
		}
	}
}

// chainOfRuns picks the runs that index the live blocks from the first on,
// without a gap. A crash may leave both a merged run and its parts.
func chainOfRuns(names []string, live extent) (chain []extent) {
	var found []extent
	for _, name := range names {
		var e extent
		if _, err := fmt.Sscanf(name, filePrefix+"%d-%d.index", &e.first, &e.end); err == nil && name == runName(e) {
			found = append(found, e)
		}
	}
	slices.SortFunc(found, func(a, b extent) int { return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.end, a.end)) })
	next := live.first
	for _, e := range found {
		if e.first <= next && next < e.end && e.end <= live.end {
			chain, next = append(chain, e), e.end
		}
	}
	return chain
}

func (a *Archive) openRun(e extent, s salt) (run, error) {
	name := runName(e)
	handle, err := a.Files.Open(a.path(name), vfs.RandomReadsOption)
	if err != nil {
		return run{}, err
	}
	f := newFile(handle, name, pageBytes, s)
	r, err := readSummary(f, e)
	if err != nil {
		f.Free()
	}
	return run{runIndex: r}, err
}

func readSummary(f *file, e extent) (*runIndex, error) {
	info, err := f.Handle.Stat()
	if err != nil {
		return nil, err
	}
	malformed := damage.Errorf("%s does not end in a summary", f.Name)
	pages, buffer := info.Size()/pageBytes-summaryPages, make([]byte, summaryPages*pageBytes)
	if pages < 0 {
		return nil, malformed
	}
	if err := f.read(pages, buffer); err != nil {
		return nil, err
	}
	var words []uint64
	for p := range slices.Chunk(page(buffer), pageBytes) {
		for i := 0; p.kind() == summaryPage && i < p.len(); i++ {
			words = append(words, p.word(i))
		}
	}
	if len(words) != summaryWords {
		return nil, malformed
	}
	if slices.Max(words) > uint64(pages)*pageWords {
		return nil, malformed
	}
	r := newRunIndex(runShape{extent: e, tier: words[0], salt: f.Salt, counts: [cluster.Partitions]uint64(words[1:])})
	r.pages, r.file = pages, f
	return r, nil
}
