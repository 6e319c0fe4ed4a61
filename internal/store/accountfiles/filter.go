package accountfiles

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// A filter is a Bloom filter with all the bits of a key in one word. It lets about one absent key in fifty pass.
type filter []byte

const (
	filterWordBytes = 8
	keysPerWord     = 6
)

// hashOf is not keyed. Names that are chosen to collide only cost the read that the filter would have saved.
func hashOf(key []byte) uint32 { return uint32(xxhash.Sum64(key)) }

func (f filter) bitsOf(hash uint32) (word []byte, mask uint64) {
	mixed := uint64(hash) * 0x9e3779b97f4a7c15
	mask = 1<<(mixed>>58) | 1<<(mixed>>52%64) | 1<<(mixed>>46%64) | 1<<(mixed>>40%64) | 1<<(mixed>>34%64)
	return f[uint64(hash)*uint64(len(f)/filterWordBytes)>>32*filterWordBytes:], mask
}

func (f filter) mayHave(hash uint32) bool {
	word, mask := f.bitsOf(hash)
	return binary.LittleEndian.Uint64(word)&mask == mask
}

// appendFilter appends nothing if there are no hashes.
func appendFilter(b []byte, hashes []uint32) []byte {
	start := len(b)
	b = append(b, make([]byte, (len(hashes)+keysPerWord-1)/keysPerWord*filterWordBytes)...)
	for _, hash := range hashes {
		word, mask := filter(b[start:]).bitsOf(hash)
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|mask)
	}
	return b
}
