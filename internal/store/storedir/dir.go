package storedir

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/storage/datadir"
)

// A Dir is a store's data directory. It has the database in use, and the one that this replaced, which is kept until
// the new one is whole.
type Dir struct {
	Files       vfs.FS
	Root        string
	UsePrevious bool // this is the view of a database that is opened on the previous one

	UseCheckpoint string // or the view of one that is opened, only for reading, on the checkpoint in this directory
}

// Current is the path of the database in use.
func (s Dir) Current() string {
	if s.UseCheckpoint != "" {
		return s.UseCheckpoint
	}
	if s.UsePrevious {
		return s.Previous()
	}
	return s.Files.PathJoin(s.Root, "data")
}

// Previous is the path of the database that the current one has replaced.
func (s Dir) Previous() string { return s.Files.PathJoin(s.Root, "previous") }

// SetAside makes the current database the previous one, if the disk has room
// for that beside a new copy. Of two, it keeps the one that had come further.
func (s Dir) SetAside() error {
	if s.PreviousIsAhead() {
		return s.DropCurrent()
	}
	if err := s.DropPrevious(); err != nil {
		return err
	}
	if err := s.MakePrevious(); err != nil {
		return err
	}
	if s.lacksSpaceForCopy() {
		return s.DropPrevious()
	}
	return nil
}

// SetAsideWithoutDeleting deletes no data. Of two databases, the one that had come less far is left to an operator.
func (s Dir) SetAsideWithoutDeleting(now time.Time) error {
	if s.PreviousIsAhead() {
		if at, ok := s.Receipt(s.Current()); ok && at.Index <= 1 { // it is unfinished or empty
			return s.DropCurrent()
		}
		return s.Rename(s.Current(), s.Lost(now))
	}
	if s.HasPrevious() {
		if err := s.Rename(s.Previous(), s.Lost(now)); err != nil {
			return err
		}
	}
	return s.MakePrevious()
}

// PreviousIsAhead compares the receipts of the two databases.
func (s Dir) PreviousIsAhead() bool {
	current, _ := s.Receipt(s.Current())
	previous, _ := s.Receipt(s.Previous())
	return previous.Index > current.Index
}

// Lost is the path to which a database is moved if only an operator may delete it.
func (s Dir) Lost(now time.Time) string {
	return s.Files.PathJoin(s.Root, "lost-"+now.UTC().Format("20060102T150405.000"))
}

// MakePrevious renames the current database, and deletes its checkpoints if the new copy may need their space. No
// recovery uses those of a previous database.
func (s Dir) MakePrevious() error {
	if err := s.Rename(s.Current(), s.Previous()); err != nil || !s.lacksSpaceForCopy() {
		return err
	}
	return s.Files.RemoveAll(s.Files.PathJoin(s.Previous(), CheckpointsDir))
}

func (s Dir) lacksSpaceForCopy() bool {
	usage, err := s.Files.GetDiskUsage(s.Root)
	return err == nil && usage.AvailBytes < 2*s.Size(s.Previous())
}

// KeepForOperator moves the database, and any previous one, to where only an operator deletes them.
func (s Dir) KeepForOperator(now time.Time) (aside string, err error) {
	aside = s.Lost(now)
	if s.HasPrevious() {
		if err := s.Rename(s.Previous(), aside+"-previous"); err != nil {
			return "", err
		}
	}
	return aside, s.Rename(s.Current(), aside)
}

// HasPrevious reports whether there is a previous database.
func (s Dir) HasPrevious() bool {
	_, err := s.Files.Stat(s.Previous())
	return err == nil
}

// DropCurrent deletes the current database, which must be closed.
func (s Dir) DropCurrent() error { return s.drop(s.Current()) }

// drop renames first, so that a crash cannot leave part of a database.
func (s Dir) drop(dir string) error {
	if err := s.emptyTrash(); err != nil {
		return err
	}
	if err := s.Rename(dir, s.trash()); err != nil {
		return err
	}
	return s.emptyTrash()
}

// DropPrevious deletes the previous database, if there is one.
func (s Dir) DropPrevious() error {
	if !s.HasPrevious() {
		return s.emptyTrash()
	}
	return s.drop(s.Previous())
}

func (s Dir) trash() string { return s.Files.PathJoin(s.Root, "trash") }

func (s Dir) emptyTrash() error { return s.Files.RemoveAll(s.trash()) }

// Rename moves a database to a name in the data directory, and makes that durable.
func (s Dir) Rename(from, to string) error {
	if err := s.Files.Rename(from, to); err != nil {
		return err
	}
	return datadir.SyncDirOn(s.Files, s.Root)
}

// Size adds up the files of a directory, as far as they can be seen.
func (s Dir) Size(dir string) (sum uint64) {
	names, _ := s.Files.List(dir)
	for _, name := range names {
		if info, err := s.Files.Stat(s.Files.PathJoin(dir, name)); err == nil {
			sum += uint64(info.Size())
		}
	}
	return sum
}

// WithPrefix returns the names that have a prefix, in the order of the numbers that follow it.
func WithPrefix(names []string, prefix string) []string {
	found := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, prefix) })
	slices.SortFunc(found, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) }) // by their numbers
	return found
}

// CheckpointsDir has a database's checkpoints and its redo log. It is inside the database's directory, so it goes wherever that goes.
const CheckpointsDir = "past"

// Subdirectory returns a Dir inside this one, in which a database can be built.
func (s Dir) Subdirectory(name string) Dir {
	return Dir{Files: s.Files, Root: s.Files.PathJoin(s.Root, name)}
}

// MoveCheckpointsTo hands the past on to a database at the same position, since a forced recovery may be about to need it.
func (s Dir) MoveCheckpointsTo(dir string) error {
	to := s.Files.PathJoin(dir, CheckpointsDir)
	if _, err := s.Files.Stat(to); err == nil { // it was moved before a crash
		return nil
	}
	if err := s.Files.Rename(s.Files.PathJoin(s.Current(), CheckpointsDir), to); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(datadir.SyncDirOn(s.Files, dir), datadir.SyncDirOn(s.Files, s.Current()))
}
