package folder

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const draftSuffix = ".tmp"

// WriteFile replaces a file durably. After a crash it has all of the old content
// or all of the new. Writes to one path must not overlap.
func WriteFile(path string, data []byte) error { return replace(path, data, 0o644) }

// WriteSecret is WriteFile for a file that only its owner may read.
func WriteSecret(path string, data []byte) error {
	if err := os.Remove(path + draftSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err // an old draft would keep its mode
	}
	return replace(path, data, 0o600)
}

func replace(path string, data []byte, mode fs.FileMode) error {
	draft, err := os.OpenFile(path+draftSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = draft.Write(data)
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	if err := os.Rename(draft.Name(), path); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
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
// cut if the directory that holds it is.
func makeDirs(dir string) error {
	dir = filepath.Clean(dir)
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(dir)
	if err := makeDirs(parent); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDir(parent)
}
