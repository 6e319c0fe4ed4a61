package accountfiles

import (
	"bytes"
	"encoding/binary"
	"math"
)

// A reader's reads double from the first size to the last, so a short walk reads little and a long one seldom.
const firstReadBytes, lastReadBytes = 1 << 10, 128 << 10

// A runReader goes through the entries of one run. It needs the index only to begin in the middle.
type runReader struct {
	run        *run
	age        int       // the lowest is the newest
	key, value []byte    // of the present entry
	head       [2]uint64 // the first bytes of the key, padded with zeros. Most comparisons need no more
	ended      bool

	data      []byte // what has been read from the next entry on
	next      int64  // the offset of the next entry
	readBytes int64
	buffer    []byte
}

// seek goes to the first entry from a key on.
func (r *runReader) seek(from []byte) (err error) {
	if r.readBytes = firstReadBytes; len(from) > 0 {
		if r.next, _, err = r.run.blockOf(from, &r.buffer); err != nil {
			return err
		}
	}
	for err = r.advance(); err == nil && !r.ended && bytes.Compare(r.key, from) < 0; {
		err = r.advance()
	}
	return err
}

func (r *runReader) advance() error {
	left := r.run.dataBytes - r.next
	if r.ended = left == 0; r.ended {
		return nil
	}
	if len(r.data) < maxHeadBytes && int64(len(r.data)) < left {
		if err := r.fill(0); err != nil {
			return err
		}
	}
	kept, added, valueBytes, start := decodeHead(r.data, 0, len(r.key))
	size := start + added + max(valueBytes, 0)
	if size > len(r.data) {
		if start > len(r.data) || int64(size) > left {
			return r.run.malformed()
		}
		if err := r.fill(int64(size)); err != nil {
			return err
		}
	}
	r.replaceEnd(kept, added, r.data[start:])
	if r.value = nil; valueBytes >= 0 {
		r.value = r.data[start+added : size : size]
	}
	r.data, r.next = r.data[size:], r.next+int64(size)
	return nil
}

// replaceEnd keeps some bytes of the key, and adds the first few of data.
//
// Neighbours mostly differ in a byte or two. Those are moved as one word, and the head is computed
// from that word, since to read it back from the key would wait for the bytes that were just stored.
func (r *runReader) replaceEnd(kept, added int, data []byte) {
	if added > 8 || len(data) < 8 || kept+8 > cap(r.key) {
		r.key = append(r.key[:kept], data[:added]...)
		r.head = headOf(r.key)
		return
	}
	word := binary.BigEndian.Uint64(data) &^ (math.MaxUint64 >> uint(8*added))
	binary.BigEndian.PutUint64(r.key[kept:kept+8], word)
	r.key = r.key[:kept+added]
	if bits := uint(8 * kept); bits < 64 {
		r.head[0], r.head[1] = r.head[0]&^(math.MaxUint64>>bits)|word>>bits, word<<(64-bits)
	} else {
		r.head[1] = r.head[1]&^(math.MaxUint64>>(bits-64)) | word>>(bits-64)
	}
}

func headOf(key []byte) [2]uint64 {
	var head [16]byte
	copy(head[:], key)
	return [2]uint64{binary.BigEndian.Uint64(head[:]), binary.BigEndian.Uint64(head[8:])}
}

// fill reads from the next entry on, and at least so many bytes. A bad page ends a walk only once that
// has come near it, since two damaged copies can then supply between them what neither has whole.
func (r *runReader) fill(least int64) (err error) {
	r.data, err = r.run.read(r.next, min(r.next+max(r.readBytes, least), r.run.dataBytes), &r.buffer)
	if err != nil && r.readBytes > firstReadBytes {
		r.readBytes = firstReadBytes
		return r.fill(least)
	}
	r.readBytes = min(2*r.readBytes, lastReadBytes)
	return err
}

// A Cursor goes through the keys of a partition in rising order, and gives the newest entry of each, also a deletion.
// It is valid while its snapshot is open.
type Cursor struct {
	readers []*runReader // a binary heap, by key and then by age
	err     error
	end     *runReader // only has the key before which the cursor ends. It may be nil
}

func newCursor(runs stack, from []byte) *Cursor {
	c, readers := new(Cursor), make([]runReader, len(runs))
	for age := range readers {
		r := &readers[age]
		r.run, r.age, r.key = runs[age], age, make([]byte, 0, 32)
		if err := r.seek(from); err != nil {
			return &Cursor{err: err}
		}
		if !r.ended {
			c.readers = append(c.readers, r)
		}
	}
	for i := len(c.readers)/2 - 1; i >= 0; i-- {
		c.sink(i)
	}
	return c
}

// EndBefore has the cursor end before a key.
func (c *Cursor) EndBefore(key []byte) { c.end = &runReader{key: key, head: headOf(key), age: -1} }

// Valid is false at the end, and after an error.
func (c *Cursor) Valid() bool {
	return len(c.readers) > 0 && (c.end == nil || c.readers[0].precedes(c.end))
}

// Key is valid until the cursor moves.
func (c *Cursor) Key() []byte { return c.readers[0].key }

// Value is nil for a deletion. It is valid until the cursor moves.
func (c *Cursor) Value() []byte { return c.readers[0].value }

// Err is the error that has ended the cursor, if one has.
func (c *Cursor) Err() error { return c.err }

// Next moves a valid cursor to the next key.
func (c *Cursor) Next() {
	// Every older entry of the key comes up to be a child of the root, as the one before it moves on.
	for child := 1; child <= 2; child++ {
		for child < len(c.readers) && c.readers[child].head == c.readers[0].head && bytes.Equal(c.readers[child].key, c.readers[0].key) {
			c.advance(child)
		}
	}
	if len(c.readers) > 0 {
		c.advance(0)
	}
}

// advance moves the root or one of its children. The last reader can take the place of either, since none sorts before the root.
func (c *Cursor) advance(i int) {
	if c.err = c.readers[i].advance(); c.err != nil {
		c.readers = nil
		return
	}
	if last := len(c.readers) - 1; c.readers[i].ended {
		c.readers[i], c.readers = c.readers[last], c.readers[:last]
	}
	c.sink(i)
}

func (c *Cursor) sink(i int) {
	heap := c.readers
	for child := 2*i + 1; child < len(heap); i, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1].precedes(heap[child]) {
			child++
		}
		if !heap[child].precedes(heap[i]) {
			return
		}
		heap[i], heap[child] = heap[child], heap[i]
	}
}

func (r *runReader) precedes(other *runReader) bool {
	if r.head[0] != other.head[0] {
		return r.head[0] < other.head[0]
	} else if r.head[1] != other.head[1] {
		return r.head[1] < other.head[1]
	}
	order := bytes.Compare(r.key, other.key)
	return order < 0 || order == 0 && r.age < other.age
}
