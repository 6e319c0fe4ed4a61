// Package arena allocates many small records at once.
package arena

// Arena carves small records out of shared chunks, to save an allocation each.
// It never reuses a byte, so what it returns stays valid.
type Arena struct{ free []byte }

const (
	chunkBytes    = 32 << 10
	LargestShared = chunkBytes / 8 // a larger record has its own memory
)

// Expect sizes the first chunk of an arena that may need less than a whole one.
func (a *Arena) Expect(bytes int) { a.free = make([]byte, min(bytes, chunkBytes)) }

func (a *Arena) take(size int) (b []byte) {
	if size > LargestShared {
		return make([]byte, size)
	}
	if size > len(a.free) {
		a.free = make([]byte, chunkBytes)
	}
	b, a.free = a.free[:size:size], a.free[size:]
	return b
}

func (a *Arena) Clone(record []byte) []byte {
	b := a.take(len(record))
	copy(b, record)
	return b
}
