package store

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

// Dir is the directories in a store's folder: the database in use, and the
// one that it replaced, which is kept until the new one is whole.
type Dir struct {
	files       vfs.FS
	root        string
	UsePrevious bool // this is the view of a replica that is opened on the previous one

	UseCheckpoint string // or the view of one that is opened, only for reading, on the checkpoint in this directory
}

func (s Dir) current() string {
	if s.UseCheckpoint != "" {
		return s.UseCheckpoint
	}
	if s.UsePrevious {
		return s.previous()
	}
	return s.files.PathJoin(s.root, "data")
}

func (s Dir) previous() string { return s.files.PathJoin(s.root, "previous") }

// setAside makes the current database the previous one, if the disk has room
// for that beside a new copy. Of two, it keeps the one that had come further.
func (s Dir) setAside() error {
	if s.previousIsAhead() {
		return s.dropCurrent()
	}
	if err := s.dropPrevious(); err != nil {
		return err
	}
	if err := s.makePrevious(); err != nil {
		return err
	}
	if s.lacksSpaceForCopy() {
		return s.dropPrevious()
	}
	return nil
}

// setAsideWithoutDeleting deletes no data. Of two databases, the one that had come less far is left to an operator.
func (s Dir) setAsideWithoutDeleting(now time.Time) error {
	if s.previousIsAhead() {
		if at, ok := s.receipt(s.current()); ok && at.Index <= 1 { // it is half-made or empty
			return s.dropCurrent()
		}
		return s.rename(s.current(), s.lost(now))
	}
	if s.hasPrevious() {
		if err := s.rename(s.previous(), s.lost(now)); err != nil {
			return err
		}
	}
	return s.makePrevious()
}

func (s Dir) previousIsAhead() bool {
	current, _ := s.receipt(s.current())
	previous, _ := s.receipt(s.previous())
	return previous.Index > current.Index
}

func (s Dir) lost(now time.Time) string {
	return s.files.PathJoin(s.root, "lost-"+now.UTC().Format("20060102T150405.000"))
}

// makePrevious gives up the database's past if the new copy may need its room. No recovery looks at that of a previous one.
func (s Dir) makePrevious() error {
	if err := s.rename(s.current(), s.previous()); err != nil || !s.lacksSpaceForCopy() {
		return err
	}
	return s.files.RemoveAll(s.files.PathJoin(s.previous(), CheckpointsDir))
}

func (s Dir) lacksSpaceForCopy() bool {
	usage, err := s.files.GetDiskUsage(s.root)
	return err == nil && usage.AvailBytes < 2*s.size(s.previous())
}

// keepForOperator moves the database, and any previous one, to where only an operator deletes them.
func (s Dir) keepForOperator(now time.Time) (aside string, err error) {
	aside = s.lost(now)
	if s.hasPrevious() {
		if err := s.rename(s.previous(), aside+"-previous"); err != nil {
			return "", err
		}
	}
	return aside, s.rename(s.current(), aside)
}

func (s Dir) hasPrevious() bool {
	_, err := s.files.Stat(s.previous())
	return err == nil
}

func (s Dir) dropCurrent() error { return s.drop(s.current()) }

// drop renames first, so that a crash cannot leave part of a database.
func (s Dir) drop(dir string) error {
	if err := s.emptyTrash(); err != nil {
		return err
	}
	if err := s.rename(dir, s.trash()); err != nil {
		return err
	}
	return s.emptyTrash()
}

func (s Dir) dropPrevious() error {
	if !s.hasPrevious() {
		return s.emptyTrash()
	}
	return s.drop(s.previous())
}

func (s Dir) trash() string { return s.files.PathJoin(s.root, "trash") }

func (s Dir) emptyTrash() error { return s.files.RemoveAll(s.trash()) }

func (s Dir) rename(from, to string) error {
	if err := s.files.Rename(from, to); err != nil {
		return err
	}
	return datadir.SyncDirOn(s.files, s.root)
}

// size adds up the files of a directory, as far as they can be seen.
func (s Dir) size(dir string) (sum uint64) {
	names, _ := s.files.List(dir)
	for _, name := range names {
		if info, err := s.files.Stat(s.files.PathJoin(dir, name)); err == nil {
			sum += uint64(info.Size())
		}
	}
	return sum
}

func withPrefix(names []string, prefix string) []string {
	found := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, prefix) })
	slices.SortFunc(found, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) }) // by their numbers
	return found
}

// CheckpointsDir has a database's checkpoints and its redo log. It is inside the database's directory, so it goes wherever that goes.
const CheckpointsDir = "past"

func (s Dir) subdirectory(name string) Dir {
	return Dir{files: s.files, root: s.files.PathJoin(s.root, name)}
}

// moveCheckpointsTo hands the past on to a database at the same position, since a forced recovery may be about to need it.
func (s Dir) moveCheckpointsTo(dir string) error {
	to := s.files.PathJoin(dir, CheckpointsDir)
	if _, err := s.files.Stat(to); err == nil { // it was moved before a crash
		return nil
	}
	if err := s.files.Rename(s.files.PathJoin(s.current(), CheckpointsDir), to); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(datadir.SyncDirOn(s.files, dir), datadir.SyncDirOn(s.files, s.current()))
}
