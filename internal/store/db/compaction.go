package db

import (
	"context"
	"math"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/clock"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/storedir"
	"holdout/internal/wire"
)

const (
	// CompactAtRuns is how many flushes pile up before they are merged downwards.
	// Keys are random, so each merge rewrites the whole level below, however little
	// it brings. A run costs a filter's probe, but only to reads that miss the cache.
	CompactAtRuns = 12
	// hurryAtRuns is where compactions stop resting, and may run side by side.
	hurryAtRuns = CompactAtRuns * 3 / 2
	// yieldAtRuns is where copies from peers wait, to leave the rest to the log.
	yieldAtRuns = CompactAtRuns * 2
	// debtAtRuns is where the store begins to report a debt, by which gateways slow all writes but payments.
	debtAtRuns = hurryAtRuns
	// paceAtRuns is where the store itself applies the log more and more slowly. It gets there only if
	// payments alone outrun the compactions, or before format.Third, when it cannot report a debt.
	paceAtRuns = CompactAtRuns * 4
	// pacedBytesPerSecond is the rate there. It halves with every runsPerHalving more.
	pacedBytesPerSecond, runsPerHalving = 128 << 20, 4
	// stallAtRuns is where Pebble stops all writes until a compaction ends, which can take many seconds.
	stallAtRuns = CompactAtRuns * 8

	// A compaction rests for compactionRestPerWork times as long as it has worked.
	compactionRestPerWork = 2
	workSlice             = 5 * time.Millisecond
	maxRest               = 50 * time.Millisecond

	CompactionWrites vfs.DiskWriteCategory = "pebble-compaction"
)

// pebbleFS is the file system that Pebble sees. It spreads out a compaction, which
// is rare and large, and comes due in all stores at once, since they take the
// same writes. At full speed it would take cores and disk from the log.
type pebbleFS struct {
	vfs.FS
	clock     clock.Clock
	freeSpace func() int64 // see FreeSpace
	runs      atomic.Int32 // sorted runs in level 0, as last seen
	barred    atomic.Bool  // Pebble is opening or closing, and would wait for a compaction to finish: so it must fail
}

func (p *pebbleFS) Unwrap() vfs.FS { return p.FS }

func (p *pebbleFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// Pebble creates a manifest and then a marker that names it, and syncs their directory once.
	// A power cut before that may keep only the marker, and the database would never open again.
	if strings.HasPrefix(p.PathBase(name), "marker.") {
		if err := datadir.SyncDirOn(p.FS, p.PathDir(name)); err != nil {
			return nil, err
		}
	}
	file, err := p.FS.Create(name, category)
	if err != nil || category != CompactionWrites {
		return file, err
	}
	return &pacedFile{File: file, fs: p, rested: p.clock.Monotonic()}, nil
}

type pacedFile struct {
	vfs.File
	fs     *pebbleFS
	rested time.Duration
	credit int // how much more may be written before the room is checked again
}

func (f *pacedFile) Write(b []byte) (int, error) {
	if f.fs.barred.Load() {
		return 0, ErrClosing
	}
	if f.credit -= len(b); f.credit < 0 {
		if f.credit = storedir.LeastFree / 8; f.fs.freeSpace != nil && f.fs.freeSpace() < storedir.LeastFree+int64(len(b)) {
			time.Sleep(MeasureDiskEvery) // Pebble tries again at once
			return 0, ErrNoSpaceToCompact
		}
	}
	if worked := f.fs.clock.Monotonic() - f.rested; worked >= workSlice && f.fs.runs.Load() < hurryAtRuns {
		time.Sleep(min(compactionRestPerWork*worked, maxRest))
		f.rested = f.fs.clock.Monotonic()
	}
	return f.File.Write(b)
}

// CompactionDebt is how many more sorted runs the database has than compactions that keep up would leave.
func (d *DB) CompactionDebt() uint8 {
	return uint8(min(max(d.pebbleFS.runs.Load()-debtAtRuns, 0), math.MaxUint8))
}

// pace delays an entry by its size, while compactions are far behind. Many short waits harm clients less than one long stall.
func (d *DB) pace(ctx context.Context, e *wire.Applied) {
	if d.pebbleFS.runs.Load() < paceAtRuns {
		return
	}
	for i := range e.Effects {
		d.unpacedBytes += float64(e.Effects[i].Size())
	}
	for d.closing.Err() == nil && d.Quarantined() == nil {
		rate := pacedBytesPerSecond * math.Exp2(float64(paceAtRuns-d.pebbleFS.runs.Load())/runsPerHalving)
		rest := min(time.Duration(d.unpacedBytes/rate*float64(time.Second)), maxRest)
		if rest < time.Millisecond || !clock.Sleep(ctx, rest) {
			return
		}
		d.unpacedBytes -= rate * rest.Seconds()
	}
}

// MustDelayCopies reports whether compactions are so far behind, or the disk so full, that a copy
// should wait. If Pebble had to stall its writes, it would stall the log's too.
func (d *DB) MustDelayCopies() bool {
	if d.diskFull.Load() {
		return true
	}
	if d.pebbleFS.runs.Load() < hurryAtRuns || !d.users.TryRLock() {
		return false
	}
	defer d.users.RUnlock()
	return d.pebble.Metrics().Levels[0].Sublevels >= yieldAtRuns
}
