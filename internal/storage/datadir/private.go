package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// OpenToAll reports whether every user may reach a file or directory. One that is open only to its group
// does not count, because that is an operator's choice. Nor does a terminal, a pipe or a device.
func OpenToAll(info fs.FileInfo) bool {
	return info.Mode()&0o007 != 0 && (info.IsDir() || info.Mode().IsRegular())
}

// MakePrivate leaves what is OpenToAll to its owner alone.
func MakePrivate(path string) error {
	info, err := os.Stat(path)
	if err != nil || !OpenToAll(info) {
		return err
	}
	return os.Chmod(path, info.Mode()&^0o077)
}

// MakePrivate closes the directory to other users, whoever created it. A process cannot do
// that to a volume that belongs to root, and then closes each thing in it instead.
func (f *Folder) MakePrivate() error {
	if f.dir.Fd() == vfs.InvalidFd || MakePrivate(f.path) == nil { // the first is a file system in memory
		return nil
	}
	names, err := f.files.List(f.path)
	for _, name := range names {
		if why := MakePrivate(filepath.Join(f.path, name)); !errors.Is(why, fs.ErrNotExist) {
			err = errors.Join(err, why)
		}
	}
	return err
}
