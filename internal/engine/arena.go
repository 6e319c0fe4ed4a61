package engine

// arena carves small records out of shared chunks, to save an allocation each.
// It never reuses a byte, so what it returns stays valid.
type arena struct{ free []byte }

const (
	chunkBytes    = 32 << 10
	largestShared = chunkBytes / 8 // a larger record has its own memory
)

// expect sizes the first chunk of an arena that may need less than a whole one.
func (a *arena) expect(bytes int) { a.free = make([]byte, min(bytes, chunkBytes)) }

func (a *arena) take(size int) (b []byte) {
	if size > largestShared {
		return make([]byte, size)
	}
	if size > len(a.free) {
		a.free = make([]byte, chunkBytes)
	}
	b, a.free = a.free[:size:size], a.free[size:]
	return b
}

func (a *arena) clone(record []byte) []byte {
	b := a.take(len(record))
	copy(b, record)
	return b
}
