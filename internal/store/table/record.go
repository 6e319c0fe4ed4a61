package table

import (
	"encoding/binary"

	"holdout/internal/logpos"
)

// A record is a header, a key and a value, padded to a multiple of recordAlign. The slice goes on to the end of its page.
type record []byte

// A header has these fields, from the lowest bit up:
//
//	 7 bits  the length of the key
//	10 bits  the length of the value, or deleted or tooLarge
//	 1 bit   whether it was read since eviction last passed it
//	14 bits  its stamp: the lowest bits of an index that is no lower than its last write's
type header uint32

const (
	headerBytes = 4
	recordAlign = 2

	valueShift, stampShift = 7, 18
	usedBit                = 1 << 17
	stampMask              = 1<<(32-stampShift) - 1

	// A key that has no value here still has a record, so that a late Offer does not bring back an earlier value.
	deleted, tooLarge = 1023, 1022
	// maxValueBytes leaves larger values to the caches of the disk.
	maxValueBytes = 1021
)

// newHeader counts a deletion as used, so that it outlasts the offers which are under way.
func newHeader(key, value []byte, index logpos.Index) header {
	h := header(len(key)) | header(index)<<stampShift
	if value == nil {
		return h | deleted<<valueShift | usedBit
	}
	return h | header(min(len(value), tooLarge))<<valueShift
}

func (h header) keyBytes() int  { return int(h & (1<<valueShift - 1)) }
func (h header) valueCode() int { return int(h&(usedBit-1)) >> valueShift }
func (h header) wasUsed() bool  { return h&usedBit != 0 }

func (h header) valueBytes() int {
	if h.valueCode() > maxValueBytes {
		return 0
	}
	return h.valueCode()
}

func (h header) size() int {
	return (headerBytes + h.keyBytes() + h.valueBytes() + recordAlign - 1) &^ (recordAlign - 1)
}

func (r record) header() header     { return header(binary.LittleEndian.Uint32(r)) }
func (r record) setHeader(h header) { binary.LittleEndian.PutUint32(r, uint32(h)) }
func (r record) key() []byte        { return r[headerBytes:][:r.header().keyBytes()] }

func (r record) value() []byte {
	h := r.header()
	return r[headerBytes+h.keyBytes():][:h.valueBytes()]
}
