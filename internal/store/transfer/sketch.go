package transfer

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

// A sketch is an invertible Bloom lookup table: a summary of a set of hashes whose size depends only on
// how many of them are to be recovered. Toggling a hash twice removes it. So once a second set has been toggled
// into the sketch of a first, what is left is their symmetric difference, however large the sets are.
//
// Each hash goes into one cell in each of four quarters. The difference can almost always
// be recovered if the sketch has a third more cells than that has hashes, and a few to spare.
type sketch []cell

// A cell has the exclusive or of its hashes and of their checksums. Those match if it has just one.
type cell struct {
	hashes    uint64
	checksums uint32
}

const (
	cellsPerHash = 4
	cellBytes    = 8 + 4
	minCells     = 16
	maxCells     = 1 << 18
)

// cellsFor is the size of a sketch for a difference of about so many hashes.
func cellsFor(difference float64) int {
	return int(min(minCells+1.6*difference, maxCells))
}

func newSketch(cells int) sketch {
	return make(sketch, (cells+cellsPerHash-1)/cellsPerHash*cellsPerHash)
}

// scatter derives the nth independent number from a hash, which is random already.
func scatter(hash uint64, n int) uint64 {
	high, low := bits.Mul64(hash^uint64(n+1)*0x9e3779b97f4a7c15, 0xd6e8feb86659fd93)
	return high ^ low
}

func checksumOf(hash uint64) uint32 { return uint32(scatter(hash, cellsPerHash)) }

func (s sketch) cellOf(hash uint64, quarter int) int {
	size := len(s) / cellsPerHash
	offset, _ := bits.Mul64(scatter(hash, quarter), uint64(size))
	return quarter*size + int(offset)
}

func (s sketch) toggle(hash uint64) {
	checksum := checksumOf(hash)
	for quarter := range cellsPerHash {
		c := &s[s.cellOf(hash, quarter)]
		c.hashes, c.checksums = c.hashes^hash, c.checksums^checksum
	}
}

// drain takes the hashes out of the sketch. It reports false if there are too many for its size.
func (s sketch) drain() (hashes []uint64, ok bool) {
	pending := make([]int, len(s))
	for i := range pending {
		pending[i] = i
	}
	for len(pending) > 0 && len(hashes) <= len(s) { // a malformed sketch could go round for ever
		c := s[pending[len(pending)-1]]
		if pending = pending[:len(pending)-1]; c == (cell{}) || c.checksums != checksumOf(c.hashes) {
			continue
		}
		hashes = append(hashes, c.hashes)
		s.toggle(c.hashes)
		for quarter := range cellsPerHash {
			pending = append(pending, s.cellOf(c.hashes, quarter))
		}
	}
	for _, c := range s {
		if c != (cell{}) {
			return nil, false
		}
	}
	return hashes, true
}

func (s sketch) encode() []byte {
	b := make([]byte, 0, len(s)*cellBytes)
	for _, c := range s {
		b = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(b, c.hashes), c.checksums)
	}
	return b
}

func decodeSketch(b []byte) (sketch, error) {
	if len(b) == 0 || len(b)%(cellsPerHash*cellBytes) != 0 {
		return nil, errors.New("a sketch is malformed")
	}
	s := make(sketch, len(b)/cellBytes)
	for i := range s {
		s[i] = cell{binary.LittleEndian.Uint64(b[i*cellBytes:]), binary.LittleEndian.Uint32(b[i*cellBytes+8:])}
	}
	return s, nil
}
