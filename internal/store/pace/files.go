package pace

import (
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/storage/datadir"
)

// roomPerBacklog keeps the deleted files that wait to a small share of the disk's room, so that they never cause a shortage.
const roomPerBacklog = 16

// Files wraps the machine's file system, for a store in a directory. It changes only when the disk does its work, and not what a reader or a crash can find.
func Files(machine vfs.FS, dir string) vfs.FS {
	return &files{FS: machine, freer: freer{room: func() int64 { return datadir.Room(machine, dir) / roomPerBacklog }}}
}

type files struct {
	vfs.FS
	freer      freer
	precedence precedence
}

func (f *files) Unwrap() vfs.FS { return f.FS }

func (f *files) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return &steadyFile{File: file, urgent: category == Urgent, precedence: &f.precedence}, nil
}

func (f *files) Remove(name string) error {
	defer f.freer.hold(name)()
	return f.FS.Remove(name)
}

func (f *files) RemoveAll(name string) error {
	_ = filepath.WalkDir(name, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			_ = f.Remove(path)
		}
		return nil // RemoveAll reports whatever is wrong
	})
	return f.FS.RemoveAll(name)
}

// A steadyFile starts the disk on each piece as soon as that is whole, and first waits for the piece before.
// So it has one piece under way at most, and the writer goes on meanwhile.
type steadyFile struct {
	vfs.File
	size       int64
	urgent     bool
	precedence *precedence
}

func (f *steadyFile) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		if !f.urgent {
			f.precedence.yield()
		}
		var n int
		n, err = f.File.Write(b[written:min(len(b), written+int(pieceBytes-f.size%pieceBytes))])
		written, f.size = written+n, f.size+int64(n)
		if err == nil && f.size%pieceBytes == 0 {
			err = f.handOver() // its error may be the only report of a failed write
		}
	}
	return written, err
}

func (f *steadyFile) handOver() error {
	if f.urgent {
		return f.precedence.take(func() error { return writeOut(f.File, f.size) })
	}
	return writeOut(f.File, f.size)
}
