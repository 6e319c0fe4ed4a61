package ids

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file is an open file of equal units, blocks or pages, each ending in a checksum.
type file struct {
	shared
	handle    vfs.File
	name      string
	unitBytes int64
}

func newFile(handle vfs.File, name string, unitBytes int64) *file {
	f := &file{handle: handle, name: name, unitBytes: unitBytes}
	f.free = func() { _ = handle.Close() } // what matters has been synced
	return f
}

const checksumBytes = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum covers the file's name and the unit's place, so that a write that
// went astray is noticed like a changed bit.
func checksum(name string, number int64, unit []byte) uint32 {
	seed := crc32.Checksum(unsafe.Slice(unsafe.StringData(name), len(name)), castagnoli) + uint32(number)
	return crc32.Update(seed, castagnoli, unit[:len(unit)-checksumBytes])
}

func sign(name string, number int64, unit []byte) {
	binary.LittleEndian.PutUint32(unit[len(unit)-checksumBytes:], checksum(name, number, unit))
}

// Reads are announced to the kernel up to readsAtOnce ahead, so that a disk works
// on them together. Where the file is cached that is a wasted call, so it is not made for a few.
const (
	readsAtOnce  = 64
	minAnnounced = 4
)

func (f *file) announce(number int64) { _ = f.handle.Prefetch(number*f.unitBytes, f.unitBytes) }

// read fills a buffer with whole units from a number on, and checks them.
func (f *file) read(number int64, buffer []byte) error {
	if n, err := f.handle.ReadAt(buffer, number*f.unitBytes); n < len(buffer) {
		return fmt.Errorf("reading %s at byte %d: %w", f.name, number*f.unitBytes, err)
	}
	for ; len(buffer) > 0; number, buffer = number+1, buffer[f.unitBytes:] {
		unit := buffer[:f.unitBytes]
		if binary.LittleEndian.Uint32(unit[len(unit)-checksumBytes:]) != checksum(f.name, number, unit) {
			return fmt.Errorf("%s fails its checksum at byte %d", f.name, number*f.unitBytes)
		}
	}
	return nil
}
