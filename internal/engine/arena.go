package engine

// arena carves small records out of shared chunks, to save an allocation each.
// It never reuses a byte, so what it returns stays valid.
type arena struct{ free []byte }

const chunkBytes = 32 << 10

// join copies head and tail into one slice.
func (a *arena) join(head, tail []byte) []byte {
	size := len(head) + len(tail)
	var b []byte
	if size > chunkBytes/8 {
		b = make([]byte, size)
	} else {
		if size > len(a.free) {
			a.free = make([]byte, chunkBytes)
		}
		b, a.free = a.free[:size:size], a.free[size:]
	}
	copy(b[copy(b, head):], tail)
	return b
}
