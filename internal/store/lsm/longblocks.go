package lsm

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// After a wrong checksum Pebble looks for a single flipped bit, and sums the whole block anew for each of up to
// 327,680 bits. That takes a minute for a value of 1 MB, and no option turns it off. So a long block is checked
// as it is read, and Pebble never sees a bad one.
//
// Pebble reads a local table one whole block at a time, apart from its short footer. TestSoundLongBlocksAreRead checks that.

// longBlockBytes is the size from which Pebble's search would take over half a second.
const longBlockBytes = 32 << 10

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checkedTable is a table's file, for Pebble's readers alone.
type checkedTable struct{ vfs.File }

func (t checkedTable) ReadAt(b []byte, offset int64) (int, error) {
	n, err := t.File.ReadAt(b, offset)
	if err != nil || n < longBlockBytes || blockChecksum(b[:n-4]) == binary.LittleEndian.Uint32(b[n-4:]) {
		return n, err
	}
	info, err := t.Stat()
	if err != nil {
		return 0, err
	}
	return 0, fmt.Errorf("%w: the block at byte %d of %s fails its checksum", pebble.ErrCorruption, offset, info.Name())
}

// blockChecksum is the masked CRC-32C of the table format.
func blockChecksum(b []byte) uint32 {
	return bits.RotateLeft32(crc32.Checksum(b, castagnoli), 17) + 0xa282ead8
}
