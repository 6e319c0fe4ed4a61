package db

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/store/damage"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/tablelist"
)

func (d *DB) loadTableList() (err error) {
	verify := func(table vfs.File) error { return d.readTableFile(table, (*sstable.Reader).ValidateBlockChecksums) }
	d.files, err = tablelist.Load(damage.WatchReads(d.Dir.Files), d.Dir.Current(), verify)
	return err
}

func (d *DB) openPebble() (err error) {
	if err := d.loadTableList(); err != nil {
		return err
	}
	d.pebbleFS.FS = spaceUnknownIsNoError{d.files}
	options := pebbleOptions(&d.pebbleFS, d.Budget, pebbleLogger{d.Log, d.Stop}, d.Check, func(flush pebble.FlushInfo) {
		d.pendingBytes.flushed(flush.Output)
		d.flushEnded.Store(true)
	})
	d.tableOptions, d.blocks = tableOptions(options), newBlockCache(d.Budget.Cache)
	defer d.blocks.Unref() // Pebble has its own reference while it is open
	options.Cache = d.blocks.Cache
	d.pebbleFS.barred.Store(true)
	defer d.pebbleFS.barred.Store(false)
	defer recoverDiskFailure(&err)
	if d.corrupt {
		return d.openCorruptPebble(options)
	}
	if err := d.inspect(options); err != nil {
		return err
	}
	d.pebble, err = pebble.Open(d.Dir.Current(), options)
	return err
}

// errIngested guards the rule that a crash leaves one position. Without a write-ahead log, that holds only because
// Pebble flushes its memtables in order. An ingested table is durable at once, ahead of the batches before it.
var errIngested = errors.New("a table was ingested into Pebble, which can make data durable ahead of the store's position")

func pebbleOptions(files vfs.FS, b storeconf.Budget, logger pebbleLogger, check func(error) error, flushed func(pebble.FlushInfo)) *pebble.Options {
	o := &pebble.Options{
		FS:                          files,
		FormatMajorVersion:          pebbleFormat,
		DisableWAL:                  true,                                           // the site's log is the write-ahead log
		MemTableSize:                uint64(b.Memtable - rand.Int64N(b.Memtable/4)), // so that stores do not flush in step
		MemTableStopWritesThreshold: 3,
		L0CompactionThreshold:       2 * CompactAtRuns, // Pebble starts at half of it
		L0StopWritesThreshold:       stallAtRuns,
		LBaseMaxBytes:               4 * b.Memtable,
		CompactionConcurrencyRange:  func() (int, int) { return 1, min(4, max(1, runtime.GOMAXPROCS(0)/2)) },
		MaxOpenFiles:                4096,
		MaxManifestFileSize:         1 << 20, // each checkpoint copies it
		BlockPropertyCollectors:     []func() pebble.BlockPropertyCollector{tablelist.NewNonceCollector},
		Logger:                      logger,
		EventListener: &pebble.EventListener{
			TableIngested:   func(pebble.TableIngestInfo) { _ = check(errIngested) },
			FlushEnd:        flushed,
			BackgroundError: func(err error) { _ = check(err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = check(Damaged(info.Details)) },
		},
	}
	o.TargetFileSizes[0] = 8 << 20
	o.Experimental.L0CompactionConcurrency = hurryAtRuns
	o.Experimental.ReadSamplingMultiplier = -1 // keys are random: no range is worth compacting for its reads
	// Nor for its deletions. Every flush has some, of settled holds and confirmed replies,
	// and Pebble would rewrite the whole level below at once, instead of after CompactAtRuns.
	o.Experimental.TombstoneDenseCompactionThreshold = -1
	// Pebble's format allows values in blob files, but the checks at a start and the checksum scan know only tables.
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy { return pebble.ValueSeparationPolicy{Enabled: false} }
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

// spaceUnknownIsNoError keeps Pebble from reporting a failed statfs as a background error, which would stop the store.
type spaceUnknownIsNoError struct{ vfs.FS }

func (f spaceUnknownIsNoError) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if err != nil {
		return usage, vfs.ErrUnsupported
	}
	return usage, nil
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
	l.stop(DiskFailed(fmt.Errorf(format, args...)))
	select {}
}

// blockCache is Pebble's cache, with a floor under the room for blocks.
//
// Pebble takes its memtables out of the cache, and those that a long view has pinned
// too. While a copy fills one after another, they can take all of it. Each read then
// loads megabytes of filters, and the store all but stops. So the cache is made larger
// than its budget, and the excess is held back until the memtables need it.
type blockCache struct {
	*pebble.Cache
	budget   int64
	heldBack int64
	release  func()
	// fitsWanted counts the calls of observePebble that are yet to be served. One goroutine runs while it is above zero.
	fitsWanted atomic.Int64
}

const (
	// blockFloorShare of the budget is what three memtables leave of it.
	blockFloorShare = 3
	spareBudgets    = 4
)

func newBlockCache(budget int64) *blockCache {
	c := &blockCache{Cache: pebble.NewCache((1 + spareBudgets) * budget), budget: budget, release: func() {}}
	c.fit(0)
	return c
}

// fit is for one goroutine.
func (c *blockCache) fit(memtableBytes int64) {
	lacking := max(0, memtableBytes+c.budget/blockFloorShare-c.budget)
	if want := max(0, spareBudgets*c.budget-lacking); want != c.heldBack {
		c.release()
		c.heldBack, c.release = want, c.Reserve(int(want))
	}
}

// observePebble counts the sorted runs, and fits the block cache to the memtables.
// It works in the background, because Metrics waits for any flush or compaction
// that is syncing the MANIFEST, and the writer must not. Only the writer may call it.
func (d *DB) observePebble() {
	if d.blocks.fitsWanted.Add(1) > 1 {
		return
	}
	d.users.RLock() // keeps Pebble open; close asks for this lock only after the writer has ended
	go func() {
		defer d.users.RUnlock()
		for wanted := int64(1); wanted > 0; wanted = d.blocks.fitsWanted.Add(-wanted) {
			m := d.pebble.Metrics()
			d.blocks.fit(int64(m.MemTable.Size + m.MemTable.ZombieSize))
			d.pebbleFS.runs.Store(m.Levels[0].Sublevels)
		}
	}()
}
