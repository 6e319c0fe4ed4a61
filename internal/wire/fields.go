package wire

import (
	"math"
	"slices"

	"holdout/internal/codec"
)

func appendList[T any](b []byte, list []T, appendOne func([]byte, T) []byte) []byte {
	b = codec.AppendUint(b, len(list))
	for _, element := range list {
		b = appendOne(b, element)
	}
	return b
}

// maxListed bounds a list that a gateway or a store may send. An element may take one byte in a frame, and dozens in memory.
const maxListed = 512 << 10

func readList[T any](r *codec.Reader, readOne func(*codec.Reader) T) []T {
	return readListOf(r, maxListed, readOne)
}

func readListOf[T any](r *codec.Reader, most int, readOne func(*codec.Reader) T) []T {
	n := r.Count()
	if n > most {
		r.Fail()
		return nil
	}
	if n == 0 {
		return nil
	}
	list := make([]T, n)
	for i := 0; i < n && r.Err() == nil; i++ {
		list[i] = readOne(r)
	}
	return list
}

// prefixBytes bounds what precedes a key, a value or a command in a frame.
const prefixBytes = 5

// tailBytes is room for the fields that follow a list, so that they do not have a large frame copied.
const tailBytes = 64

// makeRoom grows b once for a whole list, instead of many times on the way.
func makeRoom(b []byte, list [][]byte) []byte {
	size := 0
	for _, element := range list {
		size += prefixBytes + len(element)
	}
	return slices.Grow(b, size+tailBytes)
}

func appendKeys(b []byte, keys [][]byte) []byte {
	return appendList(makeRoom(b, keys), keys, codec.AppendBytes[[]byte])
}

func readKeys(r *codec.Reader) [][]byte { return readList(r, (*codec.Reader).Bytes) }

// appendValue keeps an absent value apart from an empty one.
func appendValue(b, value []byte) []byte {
	if b = codec.AppendBool(b, value != nil); value == nil {
		return b
	}
	return codec.AppendBytes(b, value)
}

func readValue(r *codec.Reader) []byte {
	if !r.Bool() {
		return nil
	}
	return r.Bytes()
}

func readUpTo(r *codec.Reader, limit uint64) uint64 {
	n := r.Uint()
	if n > limit {
		r.Fail()
		return 0
	}
	return n
}

func readSlot(r *codec.Reader) uint32 { return uint32(readUpTo(r, math.MaxUint32)) }

func readLimit(r *codec.Reader) int { return int(readUpTo(r, math.MaxInt)) }

func appendScan(b []byte, s *Scan) []byte {
	if b = codec.AppendBool(b, s != nil); s == nil {
		return b
	}
	return codec.AppendUint(codec.AppendUint(codec.AppendFields(b, s.fields), s.From), s.Limit)
}

func (s *Scan) fields(f *codec.Fields) { codec.BoolField(f, 1, &s.Accounts) }

func readScan(r *codec.Reader) *Scan {
	if !r.Bool() {
		return nil
	}
	s := new(Scan)
	r.Fields(s.fields)
	s.From, s.Limit = r.Uint(), readLimit(r)
	return s
}
