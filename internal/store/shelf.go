package store

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/folder"
)

// shelf is the directories in a store's folder: the database in use, and the
// one that it replaced, which is kept until the new one is whole.
type shelf struct {
	files vfs.FS
	root  string
}

func (s shelf) current() string { return s.files.PathJoin(s.root, "data") }

func (s shelf) previous() string { return s.files.PathJoin(s.root, "previous") }

// setAside makes the current database the previous one, if the disk has room
// for that beside a new copy.
func (s shelf) setAside() error {
	if err := s.dropPrevious(); err != nil {
		return err
	}
	if err := s.rename(s.current(), s.previous()); err != nil {
		return err
	}
	if usage, err := s.files.GetDiskUsage(s.root); err == nil && usage.AvailBytes < 2*s.size(s.previous()) {
		return s.dropPrevious()
	}
	return nil
}

// dropCurrent renames first, so that a crash cannot leave part of a database.
func (s shelf) dropCurrent() error {
	if err := s.emptyTrash(); err != nil {
		return err
	}
	if err := s.rename(s.current(), s.trash()); err != nil {
		return err
	}
	return s.emptyTrash()
}

func (s shelf) dropPrevious() error { return s.files.RemoveAll(s.previous()) }

func (s shelf) trash() string { return s.files.PathJoin(s.root, "trash") }

func (s shelf) emptyTrash() error { return s.files.RemoveAll(s.trash()) }

func (s shelf) rename(from, to string) error {
	if err := s.files.Rename(from, to); err != nil {
		return err
	}
	return folder.SyncDirOn(s.files, s.root)
}

// size adds up the files of a directory, as far as they can be seen.
func (s shelf) size(dir string) (sum uint64) {
	names, _ := s.files.List(dir)
	for _, name := range names {
		if info, err := s.files.Stat(s.files.PathJoin(dir, name)); err == nil {
			sum += uint64(info.Size())
		}
	}
	return sum
}
