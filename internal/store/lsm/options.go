// Package lsm is Pebble as a store runs it: its options, a file system that paces compactions, its block cache,
// and the comparison of its tables with its MANIFEST. It knows nothing of records, partitions or the log.
package lsm

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/machine"
	"holdout/internal/store/damage"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/tablelist"
)

// Format is that of Pebble's files.
const Format = pebble.FormatValueSeparation

// BlockBytes is the size at which a table's block ends, before it is compressed.
const BlockBytes = 4096

// ErrIngested guards the rule that a crash leaves one position. Without a write-ahead log, that holds only because
// Pebble flushes its memtables in order. An ingested table is durable at once, ahead of the batches before it.
var ErrIngested = errors.New("a table was ingested into Pebble, which can make data durable ahead of the store's position")

// Options configures Pebble. check is told of each error in the background, and flushed of the end of each flush.
func Options(files vfs.FS, b storeconf.Budget, logger Logger, check func(error) error, flushed func(pebble.FlushInfo)) *pebble.Options {
	o := &pebble.Options{
		FS:                          files,
		FormatMajorVersion:          Format,
		DisableWAL:                  true,                                           // the site's log is the write-ahead log
		MemTableSize:                uint64(b.Memtable - rand.Int64N(b.Memtable/4)), // so that stores do not flush in step
		MemTableStopWritesThreshold: 3,
		L0CompactionThreshold:       2 * CompactAtRuns, // Pebble starts at half of it
		L0StopWritesThreshold:       stallAtRuns,
		LBaseMaxBytes:               4 * b.Memtable,
		CompactionConcurrencyRange:  func() (int, int) { return 1, min(4, max(1, runtime.GOMAXPROCS(0)/2)) },
		MaxOpenFiles:                min(4096, machine.OpenFiles()/2), // the rest is for the archives and the connections
		MaxManifestFileSize:         1 << 20,                          // each checkpoint copies it
		BlockPropertyCollectors:     []func() pebble.BlockPropertyCollector{tablelist.NewNonceCollector},
		Logger:                      logger,
		EventListener: &pebble.EventListener{
			TableIngested:   func(pebble.TableIngestInfo) { _ = check(ErrIngested) },
			FlushEnd:        flushed,
			BackgroundError: func(err error) { _ = check(err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = check(damage.Errorf("%w", info.Details)) },
		},
	}
	o.TargetFileSizes[0] = 8 << 20
	o.Experimental.L0CompactionConcurrency = HurryAtRuns
	o.Experimental.ReadSamplingMultiplier = -1 // keys are random: no range is worth compacting for its reads
	// Nor for its deletions. Every flush has some, of settled holds and confirmed replies,
	// and Pebble would rewrite the whole level below at once, instead of after CompactAtRuns.
	o.Experimental.TombstoneDenseCompactionThreshold = -1
	// Pebble's format allows values in blob files, but the checks at a start and the checksum scan know only tables.
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy { return pebble.ValueSeparationPolicy{Enabled: false} }
	for i := range o.Levels {
		o.Levels[i].BlockSize, o.Levels[i].FilterPolicy = BlockBytes, bloom.FilterPolicy(10)
	}
	// A filter is read whole. The last level's would be most of them, and once they
	// do not fit the cache, each costs far more than the block that it might save.
	o.Levels[len(o.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	return o
}

// TableOptions says how to read the tables that Pebble writes with o.
func TableOptions(o *pebble.Options) sstable.ReaderOptions {
	o = o.Clone()
	o.EventListener = nil // a clone shares it, and the defaults would be written into it
	o.EnsureDefaults()
	return o.MakeReaderOptions()
}

// Logger passes on what Pebble has to say.
type Logger struct {
	Log  *slog.Logger
	Stop func(error)
}

// Infof implements pebble.Logger.
func (l Logger) Infof(format string, args ...any) {
	l.Log.Debug("pebble: " + fmt.Sprintf(format, args...))
}

// Errorf implements pebble.Logger.
func (l Logger) Errorf(format string, args ...any) {
	l.Log.Warn("pebble: " + fmt.Sprintf(format, args...))
}

// Fatalf must not return: Pebble would go on as if its write had succeeded.
func (l Logger) Fatalf(format string, args ...any) {
	failure := fatalError{text: fmt.Sprintf(format, args...)}
	for _, arg := range args {
		if cause, ok := arg.(error); ok {
			failure.cause = cause
		}
	}
	l.Stop(failure)
	select {}
}

// fatalError keeps the error that Pebble has only printed, which tells what is to blame.
type fatalError struct {
	text  string
	cause error
}

func (e fatalError) Error() string { return e.text }
func (e fatalError) Unwrap() error { return e.cause }
