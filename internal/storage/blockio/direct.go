package blockio

import (
	"errors"
	"io"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Direct returns a file whose ReadAt goes to the disk, and neither uses nor fills the page cache. That is for checking
// the disk itself: an ordinary read of a cached page succeeds even if the sector under it has gone bad.
//
// Each read of the disk takes at least readAhead bytes, and later calls are answered from those if they can be.
// The result is for one goroutine, and takes the place of the file. Where the system has no direct reads, it is the file.
func Direct(file vfs.File, readAhead int) vfs.File {
	if fd := file.Fd(); fd == vfs.InvalidFd || setDirect(fd, true) != nil {
		return file
	}
	return &directFile{File: file, readAhead: readAhead}
}

type directFile struct {
	vfs.File
	readAhead int

	memory []byte // aligned to a block
	read   []byte // what the last read of the disk gave
	offset int64  // of that in the file
}

func (f *directFile) ReadAt(b []byte, offset int64) (int, error) {
	if len(b) >= max(f.readAhead, 1) && isAligned(b, offset) { // it needs no memory of ours, and no copy
		n, err := f.readBlocks(b, offset)
		if err == nil && n < len(b) {
			err = io.EOF
		}
		return n, err
	}
	if offset < f.offset || offset+int64(len(b)) > f.offset+int64(len(f.read)) {
		if err := f.fill(offset, len(b)); err != nil {
			return 0, err
		}
	}
	if n := copy(b, f.read[min(offset-f.offset, int64(len(f.read))):]); n < len(b) {
		return n, io.EOF
	}
	return len(b), nil
}

// fill reads whole blocks into aligned memory, as a direct read must.
func (f *directFile) fill(offset int64, bytes int) error {
	lead := int(offset % BlockBytes)
	size := (max(lead+bytes, f.readAhead) + BlockBytes - 1) / BlockBytes * BlockBytes
	if len(f.memory) < size {
		f.memory = make([]byte, size+BlockBytes)
		f.memory = f.memory[-uintptr(unsafe.Pointer(&f.memory[0]))%BlockBytes:][:size]
	}
	f.offset, f.read = offset-int64(lead), nil
	n, err := f.readBlocks(f.memory[:size], f.offset)
	if err == nil {
		f.read = f.memory[:n]
	}
	return err
}

func isAligned(b []byte, offset int64) bool {
	return uintptr(unsafe.Pointer(&b[0]))%BlockBytes == 0 && len(b)%BlockBytes == 0 && offset%BlockBytes == 0
}

// readBlocks gives no error at the end of the file.
func (f *directFile) readBlocks(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	if errors.Is(err, syscall.EINVAL) && n%BlockBytes != 0 { // Go tried to read on from the file's end, which is not aligned
		err = io.EOF
	} else if errors.Is(err, syscall.EINVAL) && setDirect(f.Fd(), false) == nil { // the disk has larger blocks
		n, err = f.File.ReadAt(b, offset)
	}
	if err != nil && err != io.EOF {
		return 0, err
	}
	return n, nil
}
