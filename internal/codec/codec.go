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
		if v |= uint64(c&0x7f) << (shift & 63); c < 0x80 && (shift < 63 || c < 2) {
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

// Reader decodes what the Append functions wrote. It moves an offset and not a slice, so that a read stores one word and no pointer.
type Reader struct {
	b      []byte
	at     int
	failed bool
}

// NewReader reads from b. Slices that it returns alias b.
func NewReader(b []byte) *Reader { return &Reader{b: b} }

// Uint reads a varint.
func (r *Reader) Uint() uint64 {
	v, next := UintAt(r.b, r.at)
	if r.at = next; next > len(r.b) {
		r.Fail()
	}
	return v
}

// Int reads a zigzag varint.
func (r *Reader) Int() int64 {
	v := r.Uint()
	return int64(v>>1) ^ -int64(v&1)
}

// Byte reads one raw byte.
func (r *Reader) Byte() byte {
	if at := r.at; uint(at) < uint(len(r.b)) {
		r.at++
		return r.b[at]
	}
	r.Fail()
	return 0
}

// Skip reads past a prefix if that comes next, and reports whether it did.
func (r *Reader) Skip(prefix string) bool {
	so := r.Len() >= len(prefix) && string(r.b[r.at:][:len(prefix)]) == prefix
	if so {
		r.at += len(prefix)
	}
	return so
}

// Uint64 reads eight raw bytes, the least first.
func (r *Reader) Uint64() uint64 {
	if raw := r.Raw(8); raw != nil {
		return binary.LittleEndian.Uint64(raw)
	}
	return 0
}

// Bool reads a flag.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Count reads the length of a list whose elements take at least a byte each.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(r.Len()) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Bytes reads length-prefixed bytes without copying them.
func (r *Reader) Bytes() []byte {
	if b, at := r.b, r.at; uint(at) < uint(len(b)) && b[at] < 0x80 { // most are short, and need no call
		if end := at + 1 + int(b[at]); end <= len(b) {
			r.at = end
			return b[at+1 : end : end]
		}
	}
	return r.Raw(r.Uint())
}

// Raw reads n bytes that have no length in front, without copying them. It gives nil if there are fewer.
func (r *Reader) Raw(n uint64) []byte {
	if n > uint64(r.Len()) {
		r.Fail()
		return nil
	}
	at, end := r.at, r.at+int(n)
	r.at = end
	return r.b[at:end:end]
}

// Text reads length-prefixed bytes as a string.
func (r *Reader) Text() string { return string(r.Bytes()) }

// Rest reads all that is left, without copying it.
func (r *Reader) Rest() []byte {
	rest := r.b[r.at:]
	r.b, r.at = nil, 0
	return rest
}

// Len is the number of bytes not yet read.
func (r *Reader) Len() int { return len(r.b) - r.at }

// Fail marks the input as malformed, for a decoder's own range checks.
func (r *Reader) Fail() { *r = Reader{failed: true} }

// Err is ErrMalformed once the Reader has failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Finish is the first error, or ErrMalformed if bytes are left over.
func (r *Reader) Finish() error {
	if r.Len() > 0 {
		r.Fail()
	}
	return r.Err()
}
