package accountfiles

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sort"
	"sync/atomic"

	"holdout/internal/codec"
	"holdout/internal/logpos"
	"holdout/internal/store/damage"
	"holdout/internal/store/pagefile"
)

// A run is the sorted entries of one partition, followed by their index and their filter. Runs follow
// each other in a file's stream of bytes without padding, so a write-back of ten accounts takes one page.
//
// An entry is a key with a value or a deletion. It has only the part of its key that the previous key lacks:
//
//	1 byte   high half: how many bytes to take off the previous key; low half: how many to add
//	varint   if the high half is 15: how many bytes of the previous key to keep
//	varint   if the low half is 15: how many to add
//	varint   one more than the length of the value, or zero for a deletion
//	         the added bytes, and the value
//
// The entries form blocks, each of which begins with a whole key. For each block but the first, the index has the
// distance from the previous one, and the shortest prefix of its first key that sorts after all earlier keys.
type run struct {
	file                                       *pagefile.Member
	offset, dataBytes, indexBytes, filterBytes int64
	after                                      Epoch

	// These are read when they are first needed, so a start reads none, and a store that nobody asks keeps none.
	summary atomic.Pointer[summary]
	filter  atomic.Pointer[filter]
}

const escape = 15

// An Epoch says that all entries of a run were written by the log, after an index of an era. The zero value says nothing.
type Epoch struct {
	Era   uint64
	Index logpos.Index
}

// isWithin reports whether a run of this epoch has only writes of another.
func (e Epoch) isWithin(other Epoch) bool {
	return e.Index != 0 && e.Era == other.Era && e.Index >= other.Index
}

func (r *run) bytes() int64 { return r.dataBytes + r.indexBytes + r.filterBytes }

func (r *run) malformed() error {
	return damage.Errorf("%s has a malformed run at byte %d", r.file.Name, r.offset)
}

// read takes offsets within the run.
func (r *run) read(from, to int64, buffer *[]byte) ([]byte, error) {
	return r.file.ReadStream(r.offset+from, r.offset+to, buffer)
}

// maxHeadBytes is the longest that an entry can be without its key and value.
const maxHeadBytes = 1 + 3*binary.MaxVarintLen64

// decodeHead reads the head of the entry at an offset, which follows a key of some length. The entry's
// own part of its key begins at the offset that it returns. That is beyond the data if the head is cut short or malformed.
func decodeHead(data []byte, at, previousBytes int) (kept, added, valueBytes, next int) {
	const tooLong = 1 << 40
	k, a := uint64(previousBytes)-uint64(data[at]>>4), uint64(data[at]&escape)
	next = at + 1
	if data[at]>>4 == escape {
		k, next = codec.UintAt(data, next)
	}
	if a == escape {
		a, next = codec.UintAt(data, next)
	}
	v, next := codec.UintAt(data, next)
	if k > uint64(previousBytes) || a|v >= tooLong {
		return 0, 0, 0, len(data) + 1
	}
	return int(k), int(a), int(v) - 1, next
}

// find looks for a key. The value lies in the buffer, and is nil for a deletion.
//
// It builds no keys. It knows how many bytes the previous entry shared with the wanted key, and
// an entry that keeps more than those differs from the wanted key at the same byte, and so sorts before it.
func (r *run) find(key []byte, buffer *[]byte) (value []byte, found bool, err error) {
	from, to, err := r.blockOf(key, buffer)
	if err != nil {
		return nil, false, err
	}
	data, err := r.read(from, to, buffer)
	if err != nil {
		return nil, false, err
	}
	for at, matched, keyBytes := 0, 0, 0; at < len(data); {
		kept, added, valueBytes, start := decodeHead(data, at, keyBytes)
		if at, keyBytes = start+added+max(valueBytes, 0), kept+added; at > len(data) {
			return nil, false, r.malformed()
		}
		if kept > matched {
			continue
		}
		own := data[start : start+added]
		switch order := bytes.Compare(own, key[kept:]); {
		case order < 0:
			matched = kept + sharedBytes(own, key[kept:])
		case order > 0:
			return nil, false, nil
		case valueBytes < 0:
			return nil, true, nil
		default:
			return data[start+added : at : at], true, nil
		}
	}
	return nil, false, nil
}

func sharedBytes(a, b []byte) (n int) {
	for ; n+8 <= len(a) && n+8 <= len(b); n += 8 {
		if differing := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differing != 0 {
			return n + bits.TrailingZeros64(differing)/8
		}
	}
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

// blocksPerGroup is how many entries of the index one entry in memory stands for. With all of them in
// memory, accounts that take ten times the store's memory on the disk would take its whole heap.
const blocksPerGroup = 32

// A summary is what is kept of an index. It has no pointers within, so the collector does not read it.
type summary struct {
	keys   []byte
	groups []group // the first has an empty key
}

// A group of blocks is known by its first.
type group struct {
	keyEnd      int
	offset      int64
	indexOffset int64 // of the entry of the group's second block
}

// blockOf gives the bounds of the only block that may have a key.
func (r *run) blockOf(key []byte, buffer *[]byte) (from, to int64, err error) {
	if r.indexBytes == 0 {
		return 0, r.dataBytes, nil
	}
	s := r.summary.Load()
	if s == nil {
		if s, err = r.summarise(); err != nil {
			return 0, 0, err
		}
		r.summary.Store(s)
	}
	i := sort.Search(len(s.groups)-1, func(i int) bool { return bytes.Compare(s.keys[s.groups[i].keyEnd:s.groups[i+1].keyEnd], key) > 0 })
	indexEnd := r.indexBytes
	if i+1 < len(s.groups) {
		indexEnd = s.groups[i+1].indexOffset
	}
	entries, err := r.read(r.dataBytes+s.groups[i].indexOffset, r.dataBytes+indexEnd, buffer)
	from = s.groups[i].offset
	for in := codec.NewReader(entries); in.Len() > 0 && in.Err() == nil; from = to {
		if to = from + int64(in.Uint()); bytes.Compare(in.Bytes(), key) > 0 {
			return from, to, nil
		}
	}
	return from, r.dataBytes, err
}

// summarise also checks that every block lies within the data.
func (r *run) summarise() (*summary, error) {
	entries, err := r.read(r.dataBytes, r.dataBytes+r.indexBytes, new([]byte))
	if err != nil {
		return nil, err
	}
	s, in := &summary{groups: []group{{}}}, codec.NewReader(entries)
	for block, offset := 1, int64(0); in.Len() > 0; block++ {
		distance, key := in.Uint(), in.Bytes()
		if in.Err() != nil || distance == 0 || distance >= uint64(r.dataBytes-offset) {
			return nil, r.malformed()
		}
		if offset += int64(distance); block%blocksPerGroup == 0 {
			s.keys = append(s.keys, key...)
			s.groups = append(s.groups, group{len(s.keys), offset, int64(len(entries) - in.Len())})
		}
	}
	return s, nil
}

// mayHave consults the filter, which the run must have.
func (r *run) mayHave(hash uint32) (bool, error) {
	f := r.filter.Load()
	if f == nil {
		words, err := r.read(r.dataBytes+r.indexBytes, r.bytes(), new([]byte))
		if err != nil {
			return false, err
		}
		f = new(filter(bytes.Clone(words))) // or a small one would keep a whole page
		r.filter.Store(f)
	}
	return f.mayHave(hash), nil
}
