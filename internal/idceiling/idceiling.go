// Package idceiling sums up any number of ids in a fixed size, by remembering the greatest of them.
//
// An id that is above the ceiling is none of those ids. That proves little of random ids. But ids that
// rise with time, such as UUIDv7, ULIDs and serial numbers, are nearly always above all that are a minute old.
package idceiling

import (
	"bytes"
	"encoding/binary"

	"holdout/internal/codec"
)

const (
	classes = 256
	// comparedBytes has room for a namespace, a client's prefix, and the time in a UUIDv7.
	comparedBytes = 40
)

// Ceiling is at or above each key that it was raised to. The zero value is below every id.
//
// It has a separate height for each class of ids, which is given by their length and their first byte. So ids
// with different prefixes, or serial numbers with more and more digits, rarely hide each other. If they do, it only proves less.
type Ceiling [classes]height

type height [comparedBytes]byte

// place takes a key with its namespace.
func place(key []byte) (class byte, h height) {
	copy(h[:], key)
	return classOf(len(key), h[1]), h
}

func classOf(length int, first byte) byte { return byte(length)*37 + first }

func (c *Ceiling) raise(class byte, to *height) {
	if bytes.Compare(to[:], c[class][:]) > 0 {
		c[class] = *to
	}
}

// Raise adds a key.
func (c *Ceiling) Raise(key []byte) {
	if len(key) >= 8 && binary.BigEndian.Uint64(key) < binary.BigEndian.Uint64(c[classOf(len(key), key[1])][:]) { // as for nearly all random ids
		return
	}
	class, h := place(key)
	c.raise(class, &h)
}

// Merge adds all the keys of another ceiling.
func (c *Ceiling) Merge(other *Ceiling) {
	for class := range other {
		c.raise(byte(class), &other[class])
	}
}

// IsBelow reports whether a key is certainly none of those that were added.
func (c *Ceiling) IsBelow(key []byte) bool {
	class, h := place(key)
	return bytes.Compare(c[class][:], h[:]) < 0
}

// Append encodes the ceiling, in a byte for each class that is empty.
func (c *Ceiling) Append(b []byte) []byte {
	for class := range c {
		b = codec.AppendBytes(b, bytes.TrimRight(c[class][:], "\x00"))
	}
	return b
}

// Read decodes what Append wrote.
func (c *Ceiling) Read(r *codec.Reader) {
	for class := range c {
		c[class] = readHeight(r)
	}
}

func readHeight(r *codec.Reader) (h height) {
	if b := r.Bytes(); copy(h[:], b) < len(b) || bytes.HasSuffix(b, []byte{0}) {
		r.Fail()
	}
	return h
}

// AppendSparse is Append without the empty classes, for a ceiling that is saved again and again. An empty height ends it.
func (c *Ceiling) AppendSparse(b []byte) []byte {
	for class := range c {
		if h := bytes.TrimRight(c[class][:], "\x00"); len(h) > 0 {
			b = append(codec.AppendBytes(b, h), byte(class))
		}
	}
	return append(b, 0)
}

// ReadSparse decodes what AppendSparse wrote.
func (c *Ceiling) ReadSparse(r *codec.Reader) {
	*c = Ceiling{}
	for h := readHeight(r); h != (height{}) && r.Err() == nil; h = readHeight(r) {
		c[r.Byte()] = h
	}
}
