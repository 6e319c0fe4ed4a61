package damage

import (
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/storage/blockio"
)

// ReadError says that the disk could not give back a part of a file: a sector is
// unreadable, or the file system has found that its own checksum does not hold.
type ReadError struct {
	files  vfs.FS
	path   string
	offset int64
	length int // zero if the file could not even be opened
	cause  error
}

func (e *ReadError) Error() string {
	return fmt.Sprintf("%s cannot be read at byte %d: %v", e.files.PathBase(e.path), e.offset, e.cause)
}

func (e *ReadError) Unwrap() error { return e.cause }

// Is makes Pebble treat the error as it does a bad checksum. Its compactions then
// keep away from the table, and do not read the bad sector again and again.
func (e *ReadError) Is(target error) bool { return target == pebble.ErrCorruption }

// HasPassed repeats the read, and reports whether it now succeeds, as it does once a network disk is back.
func (e *ReadError) HasPassed() bool {
	file, err := e.files.Open(e.path)
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = file.ReadAt(make([]byte, e.length), e.offset)
	return err == nil || err == io.EOF
}

// WatchReads returns a file system on which an unreadable file gives a ReadError.
func WatchReads(files vfs.FS) vfs.FS { return watchedFS{files} }

type watchedFS struct{ vfs.FS }

func (w watchedFS) Unwrap() vfs.FS { return w.FS }

func (w watchedFS) mark(err error, path string, offset int64, length int) error {
	if err == nil || !blockio.Unreadable(err) {
		return err
	}
	return &ReadError{w.FS, path, offset, length, err}
}

func (w watchedFS) Stat(path string) (vfs.FileInfo, error) {
	info, err := w.FS.Stat(path)
	return info, w.mark(err, path, 0, 0)
}

func (w watchedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := w.FS.Open(path, options...)
	if err != nil {
		return nil, w.mark(err, path, 0, 0)
	}
	return &watchedFile{File: file, files: w, path: path}, nil
}

// Create is watched too, because the newest ids are read through the handle that writes them.
func (w watchedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := w.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	return &watchedFile{File: file, files: w, path: path}, nil
}

type watchedFile struct {
	vfs.File
	files watchedFS
	path  string
	read  int64 // how far Read has come
}

func (f *watchedFile) Read(b []byte) (int, error) {
	n, err := f.File.Read(b)
	f.read += int64(n)
	return n, f.files.mark(err, f.path, f.read, len(b)-n)
}

func (f *watchedFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	return n, f.files.mark(err, f.path, offset, len(b))
}
