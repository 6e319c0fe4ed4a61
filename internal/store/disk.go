package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"syscall"

	"holdout/internal/folder"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// errDamaged marks data that is not what was written. A peer's copy repairs
// that. Any other error from the disk stops the process, because a copy would
// have to be written to the same disk.
var errDamaged = errors.New("the data on disk is damaged")

func damaged(why any) error { return fmt.Errorf("%w: %v", errDamaged, why) }

// isDiskFailure tells an error of the system from Pebble's complaints about
// what it read. A missing file is damage.
func isDiskFailure(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && !errors.Is(err, fs.ErrNotExist)
}

func pebbleOptions(files vfs.FS, b budget, logger pebbleLogger, check func(error) error, flushed func()) *pebble.Options {
	o := &pebble.Options{
		FS:                          files,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		DisableWAL:                  true,                                           // the site's log is the write-ahead log
		MemTableSize:                uint64(b.memtable - rand.Int64N(b.memtable/4)), // so that stores do not flush in step
		MemTableStopWritesThreshold: 3,
		L0CompactionThreshold:       2 * compactAtRuns, // Pebble starts at half of it
		L0StopWritesThreshold:       stallAtRuns,
		LBaseMaxBytes:               4 * b.memtable,
		CompactionConcurrencyRange:  func() (int, int) { return 1, min(4, max(1, runtime.GOMAXPROCS(0)/2)) },
		MaxOpenFiles:                4096,
		Logger:                      logger,
		EventListener: &pebble.EventListener{
			FlushEnd:        func(pebble.FlushInfo) { flushed() },
			BackgroundError: func(err error) { _ = check(err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = check(damaged(info.Details)) },
		},
	}
	o.TargetFileSizes[0] = 8 << 20
	o.Experimental.L0CompactionConcurrency = hurryAtRuns
	o.Experimental.ReadSamplingMultiplier = -1 // keys are random: no range is worth compacting for its reads
	for i := range o.Levels {
		o.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
	}
	// A filter is read whole. The last level's would be most of them, and once they
	// do not fit the cache, each costs far more than the block that it might save.
	o.Levels[len(o.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	return o
}

// tableOptions says how to read the tables that Pebble writes with o.
func tableOptions(o *pebble.Options) sstable.ReaderOptions {
	o = o.Clone()
	o.EventListener = nil // a clone shares it, and the defaults would be written into it
	o.EnsureDefaults()
	return o.MakeReaderOptions()
}

// pebbleLogger passes on what Pebble has to say.
type pebbleLogger struct {
	log  *slog.Logger
	stop func(error)
}

func (l pebbleLogger) Infof(format string, args ...any) {
	l.log.Debug("pebble: " + fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.log.Warn("pebble: " + fmt.Sprintf(format, args...))
}

// Fatalf must not return: Pebble would go on as if its write had succeeded.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.stop(diskFailed(fmt.Errorf(format, args...)))
	select {}
}

func diskFailed(err error) error {
	return fmt.Errorf("the disk failed: %w; free some space or replace it, then start the store again (an empty folder is filled from its peers)", err)
}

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
