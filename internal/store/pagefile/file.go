// Package pagefile is the part that the store's archives have in common: files of checksummed
// pages that are only ever appended to, and the rules by which such files are shared and deleted.
//
// A File reads pages and a Writer appends them. A Folder holds the files of one archive. It gives readers
// consistent versions of them, makes them durable, and deletes each once no crash can bring it back into use.
package pagefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/storage/blockio"
	"holdout/internal/store/damage"
)

// Shared counts the users of something, and frees it when the last one lets go.
type Shared struct {
	users atomic.Int64
	Free  func()
}

// Acquire adds a user.
func (s *Shared) Acquire() { s.users.Add(1) }

// Release removes a user.
func (s *Shared) Release() {
	if left := s.users.Add(-1); left == 0 {
		s.Free()
	} else if left < 0 {
		panic(fmt.Sprintf("pagefile: released %d times too often", -left))
	}
}

// A Salt tells a file from others of its name, such as another store's, or one that a crash or a rebuild has replaced.
// It is drawn when the file is made, and only the archive's manifest has it.
type Salt uint32

// File is an open file of equal pages, each of which ends in a checksum. Its last user closes it.
type File struct {
	Shared
	Handle    vfs.File
	Name      string
	PageBytes int64
	Salt      Salt
}

// NewFile wraps an open file. The result has no user yet.
func NewFile(handle vfs.File, name string, pageBytes int64, salt Salt) *File {
	f := &File{Handle: handle, Name: name, PageBytes: pageBytes, Salt: salt}
	f.Free = func() { _ = handle.Close() } // what matters has been synced
	return f
}

// ChecksumBytes is how much of each page's end the checksum takes.
const ChecksumBytes = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum covers the file's name and salt and the page's number, so that a write which went astray is noticed like a changed bit.
func Checksum(name string, salt Salt, number int64, page []byte) uint32 {
	seed := crc32.Checksum(unsafe.Slice(unsafe.StringData(name), len(name)), castagnoli) + uint32(salt) + uint32(number)
	return crc32.Update(seed, castagnoli, page[:len(page)-ChecksumBytes])
}

// Sign writes a page's checksum into its end.
func Sign(name string, salt Salt, number int64, page []byte) {
	binary.LittleEndian.PutUint32(page[len(page)-ChecksumBytes:], Checksum(name, salt, number, page))
}

// Announce tells the kernel that some pages will soon be read, so that a disk can work on many reads together.
func (f *File) Announce(number, pages int64) {
	_ = f.Handle.Prefetch(number*f.PageBytes, pages*f.PageBytes) // it is only advice
}

// Read fills a buffer with whole pages from a number on, and checks them.
func (f *File) Read(number int64, buffer []byte) error {
	if n, err := f.Handle.ReadAt(buffer, number*f.PageBytes); n < len(buffer) && errors.Is(err, io.EOF) {
		return damage.Errorf("%s is cut short before byte %d", f.Name, number*f.PageBytes+int64(len(buffer)))
	} else if n < len(buffer) {
		return fmt.Errorf("reading %s at byte %d: %w", f.Name, number*f.PageBytes, err)
	}
	for ; len(buffer) > 0; number, buffer = number+1, buffer[f.PageBytes:] {
		page := buffer[:f.PageBytes]
		if binary.LittleEndian.Uint32(page[len(page)-ChecksumBytes:]) != Checksum(f.Name, f.Salt, number, page) {
			return damage.Errorf("%s fails its checksum at byte %d", f.Name, number*f.PageBytes)
		}
	}
	return nil
}

// verifyStepBytes is how much Verify reads between two pauses.
const verifyStepBytes = 1 << 20

// Verify checks some pages, and calls pause with the bytes of each step. It reports false if pause asked it to stop.
//
// It opens the file by its name, as the next start would, and so pins nothing. A file leaves its archive before it
// leaves the disk. So an error counts only if inUse, which is asked after each read, says that the archive still has the file.
func (f *File) Verify(files vfs.FS, dir string, first, pages int64, inUse func() bool, pause func(bytes int) bool) (goOn bool, err error) {
	buffer := make([]byte, min(verifyStepBytes, pages*f.PageBytes))
	for end := first + pages; first < end; first += verifyStepBytes / f.PageBytes {
		step := buffer[:min(verifyStepBytes, (end-first)*f.PageBytes)]
		handle, err := files.Open(files.PathJoin(dir, f.Name))
		if err == nil {
			err = NewFile(blockio.Direct(handle, 0), f.Name, f.PageBytes, f.Salt).Read(first, step)
			_ = handle.Close() // nothing was written
		}
		if !inUse() {
			break
		}
		if err != nil || !pause(len(step)) {
			return false, err
		}
	}
	return true, nil
}

// Link gives another directory hard links to the wanted files of a directory that is in use.
func Link(files vfs.FS, from, to string, wanted func(name string) bool) error {
	names, err := files.List(from)
	for _, name := range names {
		if err == nil && wanted(name) {
			if err = files.Link(files.PathJoin(from, name), files.PathJoin(to, name)); errors.Is(err, fs.ErrNotExist) {
				err = nil // it has just been deleted, so no durable manifest needs it
			}
		}
	}
	return err
}
