package table

import (
	"slices"
	"sync"

	"holdout/internal/logpos"
)

// A Filler calls Fill for many records of one index. It gathers them, and takes them in the order of their pages, a batch at a time.
// So a page's header and free end are fetched once for several records, and the remaining waits for memory overlap.
type Filler struct {
	table *Table
	at    logpos.Index
	load  int64
	*gathered
}

// gatheredBytes is about a partition of 20 million accounts, which has several records for each page.
const gatheredBytes = 2 << 20

type gathered struct {
	data            []byte // each key, and then its value
	records, sorted []gatheredRecord
}

type gatheredRecord struct {
	hash             uint64
	start, key, size uint32 // in data
	group            uint32 // of neighbouring cells
}

const groups = 1 << 13

var spareGathered = sync.Pool{New: func() any { return new(gathered) }}

// NewFiller returns a Filler, which must be flushed at the end.
func (t *Table) NewFiller(at logpos.Index) *Filler { return &Filler{table: t, at: at} }

// Add copies a record.
func (f *Filler) Add(key []byte, hash uint64, value []byte) {
	if f.gathered == nil {
		f.gathered = spareGathered.Get().(*gathered)
	}
	group := uint32(uint64(f.table.cellOf(hash)) * groups / uint64(len(f.table.pageOf)))
	f.records = append(f.records, gatheredRecord{hash, uint32(len(f.data)), uint32(len(key)), uint32(len(key) + len(value)), group})
	if f.data = append(append(f.data, key...), value...); len(f.data) >= gatheredBytes {
		f.Flush()
	}
}

// Flush fills the table with the records that have been added.
func (f *Filler) Flush() {
	if f.gathered == nil {
		return
	}
	f.sort()
	for batch := range slices.Chunk(f.sorted, PrefetchBatch) {
		f.fill(batch)
	}
	f.data, f.records = f.data[:0], f.records[:0]
	spareGathered.Put(f.gathered)
	f.gathered = nil
}

// sort is a counting sort by group.
func (g *gathered) sort() {
	var next [groups + 1]uint32
	for _, r := range g.records {
		next[r.group+1]++
	}
	for i := range groups {
		next[i+1] += next[i]
	}
	g.sorted = slices.Grow(g.sorted[:0], len(g.records))[:len(g.records)]
	for _, r := range g.records {
		g.sorted[next[r.group]] = r
		next[r.group]++
	}
}

func (f *Filler) fill(batch []gatheredRecord) {
	var hashes [PrefetchBatch]uint64
	for i, r := range batch {
		hashes[i] = r.hash
	}
	f.table.populateAhead()
	f.table.Prefetch(hashes[:len(batch)])
	for _, r := range batch {
		both := f.data[r.start:][:r.size]
		key, value := filedAs(both[:r.key], r.hash), both[r.key:]
		f.table.offer(key, r.hash, value, f.at, false)
		f.load += int64(newHeader(key, value, 0).size() + slotBytesPerRecord)
	}
}

// Load is how much of the table the flushed records need.
func (f *Filler) Load() int64 { return f.load }
