package engine

// arena carves small records out of shared chunks, to save an allocation each.
// It never reuses a byte, so what it returns stays valid.
type arena struct{ free []byte }

const chunkBytes = 32 << 10

// expect sizes the first chunk of an arena that may need less than a whole one.
func (a *arena) expect(bytes int) { a.free = make([]byte, min(bytes, chunkBytes)) }

func (a *arena) take(size int) (b []byte) {
	if size > chunkBytes/8 {
		return make([]byte, size)
	}
	if size > len(a.free) {
		a.free = make([]byte, chunkBytes)
	}
	b, a.free = a.free[:size:size], a.free[size:]
	return b
}

// join copies head and tail into one slice.
func (a *arena) join(head, tail []byte) []byte {
	b := a.take(len(head) + len(tail))
	if copy(b, head); len(tail) > 0 {
		copy(b[len(head):], tail)
	}
	return b
}
