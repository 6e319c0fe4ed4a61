package storedir

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/logpos"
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

const currentDir = "data"

// Needs reports whether a store's copy rests on a path within its data directory.
func Needs(name string) bool { return name == currentDir || strings.HasPrefix(name, currentDir+"/") }

// Current is the path of the database in use.
func (s Dir) Current() string {
	if s.UseCheckpoint != "" {
		return s.UseCheckpoint
	}
	if s.UsePrevious {
		return s.Previous()
	}
	return s.Files.PathJoin(s.Root, currentDir)
}

// Previous is the path of the database that the current one has replaced.
func (s Dir) Previous() string { return s.Files.PathJoin(s.Root, "previous") }

// SetAside makes the current database the previous one, and deletes no data. Of two databases, the one that had
// come less far is left to an operator.
func (s Dir) SetAside(now time.Time) error {
	if s.PreviousIsAhead() {
		return s.Rename(s.Current(), s.Lost(now))
	}
	if s.HasPrevious() {
		if err := s.Rename(s.Previous(), s.Lost(now)); err != nil {
			return err
		}
	}
	return s.MakePrevious()
}

// PreviousIsAhead compares the receipts of the two databases. It only ranks them: see Contents.Unproved for what may be deleted.
func (s Dir) PreviousIsAhead() bool {
	current, _ := s.Receipt(s.Current())
	previous, _ := s.Receipt(s.Previous())
	return logpos.History{End: current}.Compare(previous) == logpos.Ahead
}

// LostPreviousSuffix follows the path that Lost returns, for a database that was the previous one.
const LostPreviousSuffix = "-previous"

// Lost is the path to which a database is moved if only an operator may delete it.
func (s Dir) Lost(now time.Time) string {
	return s.Files.PathJoin(s.Root, "lost-"+now.UTC().Format("20060102T150405.000"))
}

// CopyFromBefore is the path of a copy of the database as it was when an era began.
func (s Dir) CopyFromBefore(era uint64, now time.Time) string { return s.Lost(now) + beforeEra(era) }

// HasCopyFromBefore reports whether there is such a copy.
func (s Dir) HasCopyFromBefore(era uint64) bool {
	names, _ := s.Files.List(s.Root)
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, beforeEra(era)) })
}

func beforeEra(era uint64) string { return "-before-" + strconv.FormatUint(era, 10) }

// MakePrevious renames the current database, and deletes its checkpoints if a new database could not begin beside them.
func (s Dir) MakePrevious() error {
	err := s.Rename(s.Current(), s.Previous())
	if err == nil && s.Room() < LeastFree {
		_, err = s.DropPreviousCheckpoints()
	}
	return err
}

// DropPreviousCheckpoints is the first way to make room, since no recovery uses the checkpoints of a previous database.
// It reports whether there were any.
func (s Dir) DropPreviousCheckpoints() (dropped bool, err error) {
	path := s.Files.PathJoin(s.Previous(), CheckpointsDir)
	if _, err := s.Files.Stat(path); err != nil {
		return false, nil
	}
	return true, s.Files.RemoveAll(path)
}

// KeepForOperator moves the database, and any previous one, to where only an operator deletes them.
func (s Dir) KeepForOperator(now time.Time) (aside string, err error) {
	aside = s.Lost(now)
	if s.HasPrevious() {
		if err := s.Rename(s.Previous(), aside+LostPreviousSuffix); err != nil {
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

// SizeOnlyInPrevious adds up the files of the previous database that the current one has no name for.
func (s Dir) SizeOnlyInPrevious() (sum uint64) {
	names, _ := s.Files.List(s.Previous())
	for _, name := range names {
		_, notShared := s.Files.Stat(s.Files.PathJoin(s.Current(), name))
		if info, err := s.Files.Stat(s.Files.PathJoin(s.Previous(), name)); err == nil && notShared != nil {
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
