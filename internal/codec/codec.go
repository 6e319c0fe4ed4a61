// Package codec holds the primitives of Holdout's binary formats: varints,
// flags and length-prefixed bytes.
//
// A Reader keeps its first error and returns zero values from then on, so a
// decoder reads all its fields and checks once. No input makes it panic, or
// lets a count claim more elements than there are bytes left.
package codec

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports input that is cut short, too long or out of range.
var ErrMalformed = errors.New("malformed encoding")

// AppendUint appends v as a varint.
func AppendUint[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int](b []byte, v T) []byte {
	return binary.AppendUvarint(b, uint64(v))
}

// AppendInt appends v as a zigzag varint.
func AppendInt[T ~int64](b []byte, v T) []byte { return binary.AppendVarint(b, int64(v)) }

// AppendBool appends v as one byte.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendBytes appends v behind its length.
func AppendBytes[T ~string | ~[]byte](b []byte, v T) []byte {
	return append(AppendUint(b, len(v)), v...)
}

// UintAt reads the varint at an offset, and gives the offset after it. That is beyond the end
// of b if there is no such varint, so a decoder may read several and check once, as with a Reader.
func UintAt(b []byte, at int) (v uint64, next int) {
	for shift := uint(0); at < len(b) && shift < 64; shift += 7 {
		c := b[at]
		at++
		if v |= uint64(c&0x7f) << shift; c < 0x80 && (shift < 63 || c < 2) {
			return v, at
		}
	}
	return 0, len(b) + 1
}

// IntAt is UintAt for a zigzag varint.
func IntAt(b []byte, at int) (int64, int) {
	v, next := UintAt(b, at)
	return int64(v>>1) ^ -int64(v&1), next
}

// Reader decodes what the Append functions wrote.
type Reader struct {
	rest []byte
	err  error
}

// NewReader reads from b. Slices that it returns alias b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Uint reads a varint.
func (r *Reader) Uint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Int reads a zigzag varint.
func (r *Reader) Int() int64 {
	v := r.Uint()
	return int64(v>>1) ^ -int64(v&1)
}

// Byte reads one raw byte.
func (r *Reader) Byte() byte {
	if len(r.rest) == 0 {
		r.Fail()
		return 0
	}
	v := r.rest[0]
	r.rest = r.rest[1:]
	return v
}

// Skip reads past a prefix if that comes next, and reports whether it did.
func (r *Reader) Skip(prefix string) bool {
	so := len(r.rest) >= len(prefix) && string(r.rest[:len(prefix)]) == prefix
	if so {
		r.rest = r.rest[len(prefix):]
	}
	return so
}

// Uint64 reads eight raw bytes, the least first.
func (r *Reader) Uint64() uint64 {
	if len(r.rest) < 8 {
		r.Fail()
		return 0
	}
	v := binary.LittleEndian.Uint64(r.rest)
	r.rest = r.rest[8:]
	return v
}

// Bool reads a flag.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Count reads the length of a list whose elements take at least a byte each.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(len(r.rest)) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Bytes reads length-prefixed bytes without copying them.
func (r *Reader) Bytes() []byte {
	if b := r.rest; len(b) > 0 && b[0] < 0x80 && int(b[0]) < len(b) { // most are short, and need no call
		end := 1 + int(b[0])
		r.rest = b[end:]
		return b[1:end:end]
	}
	n := r.Count()
	v := r.rest[:n:n]
	r.rest = r.rest[n:]
	return v
}

// Raw reads n bytes that have no length in front, without copying them. It gives nil if there are fewer.
func (r *Reader) Raw(n uint64) []byte {
	if n > uint64(len(r.rest)) {
		r.Fail()
		return nil
	}
	v := r.rest[:n:n]
	r.rest = r.rest[n:]
	return v
}

// Text reads length-prefixed bytes as a string.
func (r *Reader) Text() string { return string(r.Bytes()) }

// Rest reads all that is left, without copying it.
func (r *Reader) Rest() []byte {
	rest := r.rest
	r.rest = nil
	return rest
}

// Len is the number of bytes not yet read.
func (r *Reader) Len() int { return len(r.rest) }

// Fail marks the input as malformed, for a decoder's own range checks.
func (r *Reader) Fail() { r.rest, r.err = nil, ErrMalformed }

// Err is the first error so far.
func (r *Reader) Err() error { return r.err }

// Finish is the first error, or ErrMalformed if bytes are left over.
func (r *Reader) Finish() error {
	if len(r.rest) > 0 {
		r.Fail()
	}
	return r.err
}
