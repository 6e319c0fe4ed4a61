package gateway

// chunkBytes is about how much goes to a socket in one write.
const chunkBytes = 64 << 10

// outbox holds a connection's rendered replies until its socket takes them.
type outbox struct {
	full  queue[[]byte]
	open  []byte // replies are appended here
	spare []byte
	bytes int // including the chunk that is being written
}

// grow takes back the open chunk with a reply appended, and returns the reply's size.
func (o *outbox) grow(chunk []byte) int {
	size := len(chunk) - len(o.open)
	o.bytes += size
	o.open = chunk
	if len(chunk) >= chunkBytes {
		o.full.push(chunk)
		o.open = nil
	}
	return size
}

// take returns the oldest chunk, or nil. It counts until it is given to recycle.
func (o *outbox) take() []byte {
	if o.full.len() > 0 {
		chunk := *o.full.first()
		o.full.pop()
		return chunk
	}
	if len(o.open) == 0 {
		return nil
	}
	chunk := o.open
	o.open, o.spare = o.spare, nil
	return chunk
}

func (o *outbox) recycle(chunk []byte) {
	o.bytes -= len(chunk)
	if cap(chunk) <= chunkBytes/4 {
		o.spare = chunk[:0]
	}
}

// discard drops all that is not being written, and returns its size.
func (o *outbox) discard() int {
	size := 0
	for chunk := o.take(); chunk != nil; chunk = o.take() {
		size += len(chunk)
	}
	o.bytes -= size
	return size
}
