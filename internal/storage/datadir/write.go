package datadir

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const draftSuffix = ".tmp"

// WriteFile replaces a file durably. After a crash it has all of the old content
// or all of the new. Writes to one path must not overlap.
func WriteFile(path string, data []byte) error { return WriteFileOn(vfs.Default, path, data) }

// WriteFileOn is WriteFile on a file system that a test may have replaced.
func WriteFileOn(files vfs.FS, path string, data []byte) error {
	draft, err := files.Create(path+draftSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return replace(files, draft, path, data)
}

// WriteSecret is WriteFile for a file that only its owner may read.
func WriteSecret(path string, data []byte) error { return writeWithMode(path, data, 0o600) }

// WritePublic is WriteFile for a file that others may read, but not change whatever the umask is.
func WritePublic(path string, data []byte) error { return writeWithMode(path, data, 0o644) }

func writeWithMode(path string, data []byte, mode fs.FileMode) error {
	if err := os.Remove(path + draftSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err // an old draft would keep its mode
	}
	draft, err := os.OpenFile(path+draftSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	return replace(vfs.Default, draft, path, data)
}

type draft interface {
	io.WriteCloser
	Sync() error
}

func replace(files vfs.FS, d draft, path string, data []byte) error {
	_, err := d.Write(bytes.Clone(data)) // a vfs.File may change what it is given
	if err := errors.Join(err, d.Sync(), d.Close()); err != nil {
		return err
	}
	if err := files.Rename(path+draftSuffix, path); err != nil {
		return err
	}
	return SyncDirOn(files, filepath.Dir(path))
}

// ReadFileOn is os.ReadFile on a file system that a test may have replaced.
func ReadFileOn(files vfs.FS, path string) ([]byte, error) {
	f, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(f)
	return data, errors.Join(err, f.Close())
}

// SyncDir makes the creation, renaming and removal of a directory's files durable.
func SyncDir(dir string) error { return SyncDirOn(vfs.Default, dir) }

// SyncDirOn is SyncDir on a file system that a test may have replaced.
func SyncDirOn(files vfs.FS, dir string) error {
	d, err := files.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// makeDirs is os.MkdirAll, but durable: a synced file is still lost in a power
// cut if the directory that holds it is. Only the last directory gets the mode.
func makeDirs(files vfs.FS, dir string, mode fs.FileMode) error {
	dir = filepath.Clean(dir)
	if _, err := files.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(dir)
	if err := makeDirs(files, parent, 0o755); err != nil {
		return err
	}
	if err := files.MkdirAll(dir, mode); err != nil {
		return err
	}
	return SyncDirOn(files, parent)
}
