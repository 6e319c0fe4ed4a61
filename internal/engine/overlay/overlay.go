// Package overlay holds the latest writes of a leader, which the stores may not have yet. It does no I/O.
//
// An Overlay is a queue of versions with an index by key. Each write appends a version, and the oldest
// versions are dropped in bulk, without a search. Neither the versions nor the index hold pointers, so the garbage
// collector does not read them. That matters, because all writes of a cluster pass through the one goroutine that uses it.
//
// Invariant: no byte of a version is ever changed or used again, so a key or a value that has been read stays valid.
//
// journal/executor-pipeline.md has the reasons and the measurements.
package overlay

import (
	"encoding/binary"
	"slices"
)

// Position names a version. Later versions have higher positions, and zero is none.
// Its high bits number a chunk, and its low bits count the words before the version in that chunk.
type Position uint64

// A version is a header of three words, followed by its key and its value:
// the length of the key, the length of the value, and a tag that the caller chooses.
const (
	wordBytes   = 4
	headerBytes = 3 * wordBytes
	offsetBits  = 13
	chunkBytes  = wordBytes << offsetBits

	// longestInline bounds a key and a value that lie in the chunk, and so the room that the end of a chunk wastes.
	longestInline = 2 << 10

	// These two stand in the place of the value's length.
	deleted = 1<<32 - 1
	outside = 1<<32 - 2 // the place of the key's length then has an index into chunk.outside

	// indexBytes is about what the index takes for each version.
	indexBytes = 28
)

type chunk struct {
	bytes   *[chunkBytes]byte
	outside []pair
}

type pair struct{ key, value []byte }

// Mark is a point in the queue of versions.
type Mark struct {
	position Position // all later versions are at or above it
	versions int      // that came before it
	bytes    int      // that those took
}

// Precedes reports whether the version at a position was written after the mark. It is false for no version.
func (m Mark) Precedes(at Position) bool { return at != 0 && m.position <= at }

// BytesSince is the memory that the versions between an earlier mark and m take.
func (m Mark) BytesSince(earlier Mark) int { return m.bytes - earlier.bytes }

// Overlay finds the latest version of a key. The zero value is empty. The caller supplies
// the hash of each key, which clients must not be able to predict.
type Overlay struct {
	chunks     []chunk
	firstChunk Position // the number of chunks[0]
	free       []byte   // the rest of the last chunk
	start, end Mark
	index
}

// End is the point after the latest version.
func (o *Overlay) End() Mark { return o.end }

// Len counts the versions that have not been dropped.
func (o *Overlay) Len() int { return o.end.versions - o.start.versions }

func (o *Overlay) locate(at Position) (*chunk, []byte) {
	c := &o.chunks[at>>offsetBits-o.firstChunk]
	return c, c.bytes[at%(1<<offsetBits)*wordBytes:]
}

// Read gives a version that has not been dropped. The value is nil for a deletion.
func (o *Overlay) Read(at Position) (key, value []byte) {
	c, b := o.locate(at)
	keyBytes, valueBytes := binary.LittleEndian.Uint32(b), binary.LittleEndian.Uint32(b[wordBytes:])
	if valueBytes == outside {
		return c.outside[keyBytes].key, c.outside[keyBytes].value
	}
	b = b[headerBytes:]
	if valueBytes == deleted {
		return b[:keyBytes:keyBytes], nil
	}
	return b[:keyBytes:keyBytes], b[keyBytes:][:valueBytes:valueBytes]
}

// Tag gives the tag with which a version was written.
func (o *Overlay) Tag(at Position) uint32 {
	_, b := o.locate(at)
	return binary.LittleEndian.Uint32(b[2*wordBytes:])
}

// Get gives the latest value of a key, and reports whether the overlay has one.
func (o *Overlay) Get(key []byte, hash uint64) (value []byte, found bool) {
	at := o.Find(key, hash)
	if at == 0 {
		return nil, false
	}
	_, value = o.Read(at)
	return value, true
}

// Room gives an empty slice at the place where the next Put of a key will copy its value. A value that is appended to it need not be copied.
func (o *Overlay) Room(key []byte) []byte {
	if start := headerBytes + len(key); start < len(o.free) {
		return o.free[start:start]
	}
	return nil
}

// Copies reports whether Put would copy a value. If not, that value must never change afterwards.
func Copies(key, value []byte) bool { return len(key)+len(value) <= longestInline }

// Put appends a version of a key. Its value is nil for a deletion. latest must be what Find gives for the key.
func (o *Overlay) Put(key []byte, hash uint64, latest Position, value []byte, tag uint32) Position {
	if o.Len() >= len(o.lines)*mostPerLine {
		o.rebuild(max(leastLines, 2*len(o.lines)), o.start.position)
	}
	size, inline := headerBytes, Copies(key, value)
	if inline {
		size = (size + len(key) + len(value) + wordBytes - 1) &^ (wordBytes - 1)
	}
	if size > len(o.free) {
		o.beginChunk()
	}
	b, at := o.free[:size], o.end.position
	o.free, o.end.position = o.free[size:], at+Position(size)/wordBytes
	o.end.versions, o.end.bytes = o.end.versions+1, o.end.bytes+size+indexBytes

	keyBytes, valueBytes := uint32(len(key)), uint32(len(value))
	if inline {
		if copy(b[headerBytes:], key); value == nil {
			valueBytes = deleted
		}
		copy(b[headerBytes+len(key):], value)
	} else {
		c := &o.chunks[len(o.chunks)-1]
		keyBytes, valueBytes = uint32(len(c.outside)), outside
		c.outside = append(c.outside, pair{slices.Clone(key), slices.Clip(value)})
		o.end.bytes += len(key) + len(value)
	}
	binary.LittleEndian.PutUint32(b[2*wordBytes:], tag)
	binary.LittleEndian.PutUint32(b[wordBytes:], valueBytes)
	binary.LittleEndian.PutUint32(b, keyBytes)
	o.replace(hash, latest, at)
	return at
}

func (o *Overlay) beginChunk() {
	o.firstChunk = max(o.firstChunk, 1)
	o.end.position = (o.firstChunk + Position(len(o.chunks))) << offsetBits
	o.chunks = append(o.chunks, chunk{bytes: new([chunkBytes]byte)})
	o.free = o.chunks[len(o.chunks)-1].bytes[:]
}

// Revert takes back the latest version of a key, so that Find gives an earlier one again, unless that has been dropped.
func (o *Overlay) Revert(hash uint64, latest, earlier Position) {
	if earlier < o.start.position {
		earlier = 0
	}
	o.replace(hash, latest, earlier)
	o.Release(latest)
}

// Release frees what it can of a version that will not be read again. That version must be later than any Mark that is still in use.
func (o *Overlay) Release(at Position) {
	if c, b := o.locate(at); binary.LittleEndian.Uint32(b[wordBytes:]) == outside {
		large := &c.outside[binary.LittleEndian.Uint32(b)]
		o.end.bytes -= len(large.key) + len(large.value)
		*large = pair{}
	}
}

// DropBefore forgets the versions that came before a mark.
func (o *Overlay) DropBefore(m Mark) {
	if m.position <= o.start.position {
		return
	}
	unused := m.position>>offsetBits - o.firstChunk
	clear(o.chunks[:unused])
	o.chunks, o.firstChunk, o.start = o.chunks[unused:], o.firstChunk+unused, m
	o.raiseFloor(m.position, o.Len())
}
