package db

import (
	"context"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/clock"
	"holdout/internal/store/damage"
	"holdout/internal/store/lsm"
	"holdout/internal/store/tablelist"
	"holdout/internal/wire"
)

func (d *DB) loadTableList() (err error) {
	verify := func(table vfs.File) error {
		return d.tableFiles().ReadFile(table, (*sstable.Reader).ValidateBlockChecksums)
	}
	d.files, err = tablelist.Load(damage.WatchReads(d.Dir.Files), d.Dir.Current(), verify)
	return err
}

func (d *DB) openPebble() (err error) {
	if err := d.loadTableList(); err != nil {
		return err
	}
	d.pebbleFS.FS = d.files
	options := lsm.Options(&d.pebbleFS, d.Budget, d.logger(), d.Check, func(flush pebble.FlushInfo) {
		d.pendingBytes.Flushed(flush.Output)
		d.flushEnded.Store(true)
		Signal(d.segmentLogged)
	})
	d.tableOptions, d.blocks = lsm.TableOptions(options), lsm.NewBlockCache(d.Budget.Cache-d.Budget.Lent)
	defer d.blocks.Unref() // Pebble has its own reference while it is open
	options.Cache = d.blocks.Cache
	d.pebbleFS.Barred.Store(true)
	defer d.pebbleFS.Barred.Store(false)
	defer recoverSystemError(&err)
	if d.corrupt {
		return d.openCorruptPebble(options)
	}
	if err := d.inspect(options); err != nil {
		return err
	}
	d.pebble, err = pebble.Open(d.Dir.Current(), options)
	return err
}

// observePebble counts the sorted runs, and fits the block cache to the memtables and to what the table has left it.
// It works in the background, because Metrics waits for any flush or compaction
// that is syncing the MANIFEST, and the writer must not. Only the writer may call it.
func (d *DB) observePebble() {
	if d.observationsWanted.Add(1) > 1 {
		return
	}
	d.users.RLock() // keeps Pebble open; close asks for this lock only after the writer has ended
	go func() {
		defer d.users.RUnlock()
		for wanted := int64(1); wanted > 0; wanted = d.observationsWanted.Add(-wanted) {
			m := d.pebble.Metrics()
			d.blocks.Enlarge(min(d.Budget.Lent, d.table.MaxBytes()-d.table.Bytes()))
			d.blocks.Fit(int64(m.MemTable.Size+m.MemTable.ZombieSize), d.Clock.Monotonic())
			d.pebbleFS.Runs.Store(m.Levels[0].Sublevels)
		}
	}()
}

// runs puts Pebble's compactions and the merges of accounts on one scale, and gives that of the two which is further behind.
func (d *DB) runs() int32 {
	return max(d.pebbleFS.Runs.Load(), lsm.CompactAtRuns+d.accounts.backlog.Load())
}

// CompactionDebt is how many more sorted runs the database has than compactions that keep up would leave.
func (d *DB) CompactionDebt() uint8 {
	return uint8(min(max(d.runs()-lsm.DebtAtRuns, 0), math.MaxUint8))
}

// pacedBytesPerSecond is the rate at lsm.PaceAtRuns. It halves with every runsPerHalving more.
const pacedBytesPerSecond, runsPerHalving = 128 << 20, 4

// pace delays an entry by its size, while compactions are far behind. Many short waits harm clients less than one long stall.
func (d *DB) pace(ctx context.Context, e *wire.Applied) {
	if d.runs() < lsm.PaceAtRuns {
		return
	}
	for i := range e.Effects {
		d.unpacedBytes += float64(e.Effects[i].Size())
	}
	for d.closing.Err() == nil && d.Quarantined() == nil {
		rate := min(d.runsAllow(), pacedBytesPerSecond)
		rest := min(time.Duration(d.unpacedBytes/rate*float64(time.Second)), maxRest)
		if rest < time.Millisecond || !clock.Sleep(ctx, rest) {
			return
		}
		d.unpacedBytes -= rate * rest.Seconds()
	}
}

// mergesAreBehind holds copies back a little before there is a debt. Each of their chunks adds a run, and they must not slow clients.
func (d *DB) mergesAreBehind() bool {
	return lsm.CompactAtRuns+d.accounts.backlog.Load() >= lsm.DebtAtRuns-2
}

// MustDelayCopies reports whether compactions are so far behind that a copy
// should wait. If Pebble had to stall its writes, it would stall the log's too.
func (d *DB) MustDelayCopies() bool {
	if d.mergesAreBehind() {
		return true
	}
	if d.pebbleFS.Runs.Load() < lsm.HurryAtRuns || !d.users.TryRLock() {
		return false
	}
	defer d.users.RUnlock()
	return d.pebble.Metrics().Levels[0].Sublevels >= lsm.YieldAtRuns
}

func (d *DB) tableFiles() lsm.Tables {
	return lsm.Tables{Files: d.files, Dir: d.Dir.Current(), Options: d.tableOptions}
}

func (d *DB) logger() lsm.Logger {
	return lsm.Logger{Log: d.Log, Stop: func(err error) { d.Stop(ExplainStop(err)) }}
}
