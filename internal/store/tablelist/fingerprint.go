package tablelist

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// endBytes is how much of each end of a table enters its fingerprint. The last
// bytes are the footer, the properties with the nonce, and the end of the index.
const endBytes = 16 << 10

// fingerprint tells one table from another with two small reads, however large they are.
// The ends are hashed separately, so that a table with damage at one of them can still be recognised.
type fingerprint struct{ bytes, head, tail uint64 }

// endsOf gives the lengths of the two ends of a table. They do not overlap, so a small table is covered whole.
func endsOf(size int64) (head, tail int64) { return min(endBytes, size/2), min(endBytes, size-size/2) }

// hashOf is no CRC, because over blocks that end in their own CRC, that can be the same for any contents.
func hashOf(end []byte) uint64 {
	sum := sha256.Sum256(end)
	return binary.LittleEndian.Uint64(sum[:])
}

// fingerprintOf leaves zero the hash of an end that it cannot read, and then gives an error too.
func fingerprintOf(file vfs.File) (fingerprint, error) {
	info, err := file.Stat()
	if err != nil {
		return fingerprint{}, err
	}
	headBytes, tailBytes := endsOf(info.Size())
	buffer := make([]byte, tailBytes)
	read := func(offset, length int64) (uint64, error) {
		if n, err := file.ReadAt(buffer[:length], offset); int64(n) < length {
			return 0, err
		}
		return hashOf(buffer[:length]), nil
	}
	head, headErr := read(0, headBytes)
	tail, tailErr := read(info.Size()-tailBytes, tailBytes)
	return fingerprint{uint64(info.Size()), head, tail}, errors.Join(headErr, tailErr)
}

// writtenEnds keeps the ends of a table while it is written, so that a flush reads nothing from the disk.
type writtenEnds struct {
	size       int64
	head, tail []byte
}

func (w *writtenEnds) add(b []byte) {
	w.size += int64(len(b))
	w.head = append(w.head, b[:min(len(b), endBytes-len(w.head))]...)
	if len(w.tail) >= 4*endBytes {
		w.tail = append(w.tail[:0], w.tail[len(w.tail)-endBytes:]...)
	}
	w.tail = append(w.tail, b[max(0, len(b)-endBytes):]...)
}

func (w *writtenEnds) fingerprint() fingerprint {
	head, tail := endsOf(w.size)
	return fingerprint{uint64(w.size), hashOf(w.head[:head]), hashOf(w.tail[len(w.tail)-int(tail):])}
}

func (f fingerprint) sharesAnEndWith(other fingerprint) bool {
	return f.bytes == other.bytes && (f.head == other.head || f.tail == other.tail)
}

// NewNonceCollector has Pebble write 16 random bytes into a table's properties. Two tables then
// differ in their last bytes, even if their records differ only in the middle. Every release ignores the property.
func NewNonceCollector() sstable.BlockPropertyCollector { return nonceCollector{} }

type nonceCollector struct{}

func (nonceCollector) Name() string { return "holdout.nonce" }

func (nonceCollector) FinishTable(b []byte) ([]byte, error) {
	var nonce [16]byte
	rand.Read(nonce[:])
	return append(b, nonce[:]...), nil
}

// The nonce does not depend on the keys, and no block has a property.

func (nonceCollector) AddPointKey(sstable.InternalKey, []byte) error          { return nil }
func (nonceCollector) AddRangeKeys(sstable.Span) error                        { return nil }
func (nonceCollector) AddCollectedWithSuffixReplacement(_, _, _ []byte) error { return nil }
func (nonceCollector) SupportsSuffixReplacement() bool                        { return true }
func (nonceCollector) FinishDataBlock(b []byte) ([]byte, error)               { return b, nil }
func (nonceCollector) AddPrevDataBlockToIndexBlock()                          {}
func (nonceCollector) FinishIndexBlock(b []byte) ([]byte, error)              { return b, nil }
