package table

import "holdout/internal/logpos"

// A Filler calls Fill for many records of one index, a batch at a time, so that their waits for memory overlap.
type Filler struct {
	table  *Table
	at     logpos.Index
	hashes []uint64
	data   []byte // each key, and then its value
	sizes  [PrefetchBatch]struct{ key, value int }
	load   int64
}

// NewFiller returns a Filler, which must be flushed at the end.
func (t *Table) NewFiller(at logpos.Index) *Filler { return &Filler{table: t, at: at} }

// Add copies a record.
func (f *Filler) Add(key []byte, hash uint64, value []byte) {
	size := &f.sizes[len(f.hashes)]
	size.key, size.value = len(key), len(value)
	f.data = append(append(f.data, key...), value...)
	if f.hashes = append(f.hashes, hash); len(f.hashes) == PrefetchBatch {
		f.Flush()
	}
}

// Flush fills the table with the records that have been added.
func (f *Filler) Flush() {
	f.table.populateAhead()
	f.table.Prefetch(f.hashes)
	rest := f.data
	for i, hash := range f.hashes {
		size := f.sizes[i]
		key, value := filedAs(rest[:size.key], hash), rest[size.key:][:size.value]
		f.table.offer(key, hash, value, f.at, false)
		f.load += int64(newHeader(key, value, 0).size() + slotBytesPerRecord)
		rest = rest[size.key+size.value:]
	}
	f.hashes, f.data = f.hashes[:0], f.data[:0]
}

// Load is how much of the table the flushed records need.
func (f *Filler) Load() int64 { return f.load }
