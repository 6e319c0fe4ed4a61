package lsm

import (
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/clock"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/storedir"
)

const (
	// CompactAtRuns is how many flushes pile up before they are merged downwards.
	// Keys are random, so each merge rewrites the whole level below, however little
	// it brings. A run costs a filter's probe, but only to reads that miss the cache.
	CompactAtRuns = 12
	// HurryAtRuns is where compactions stop resting, and may run side by side.
	HurryAtRuns = CompactAtRuns * 3 / 2
	// YieldAtRuns is where copies from peers wait, to leave the rest to the log.
	YieldAtRuns = CompactAtRuns * 2
	// DebtAtRuns is where the store begins to report a debt, by which gateways slow bulk loads.
	DebtAtRuns = HurryAtRuns
	// PaceAtRuns is where the store itself applies the log more and more slowly. It gets there only if
	// payments alone outrun the compactions.
	PaceAtRuns = CompactAtRuns * 4
	// stallAtRuns is where Pebble stops all writes until a compaction ends, which can take many seconds.
	stallAtRuns = CompactAtRuns * 8

	// A compaction rests for compactionRestPerWork times as long as it has worked.
	compactionRestPerWork = 2
	workSlice             = 5 * time.Millisecond
	maxRest               = 50 * time.Millisecond
	fullDiskRest          = 500 * time.Millisecond

	// CompactionWrites is the category under which Pebble creates the tables of a compaction.
	CompactionWrites vfs.DiskWriteCategory = "pebble-compaction"
)

var (
	// ErrClosing fails a compaction while Pebble opens or closes. It is no fault.
	ErrClosing = errors.New("the store is closing its database")
	// ErrNoSpaceToCompact fails a compaction, which loses nothing, before it takes the room that a flush needs.
	ErrNoSpaceToCompact = errors.New("no room to compact")
)

// FS is the file system that Pebble sees. It spreads out a compaction, which
// is rare and large, and comes due in all stores at once, since they take the
// same writes. At full speed it would take cores and disk from the log.
type FS struct {
	vfs.FS
	Clock     clock.Clock
	FreeSpace func() int64 // what the disk would have free after a flush
	Runs      atomic.Int32 // sorted runs in level 0, as last seen
	Barred    atomic.Bool  // Pebble is opening or closing, and would wait for a compaction to finish: so it must fail
}

// Unwrap gives the file system underneath.
func (p *FS) Unwrap() vfs.FS { return p.FS }

// Open has the long blocks of a table checked as they are read.
func (p *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := p.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return checkedTable{file}, nil
}

// Create paces the writes to the file, if it is a compaction's.
func (p *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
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
	return &pacedFile{File: file, fs: p, rested: p.Clock.Monotonic()}, nil
}

type pacedFile struct {
	vfs.File
	fs     *FS
	rested time.Duration
	credit int // how much more may be written before the room is checked again
}

func (f *pacedFile) Write(b []byte) (int, error) {
	if f.fs.Barred.Load() {
		return 0, ErrClosing
	}
	if f.credit -= len(b); f.credit < 0 {
		if f.credit = storedir.LeastFree / 8; f.fs.FreeSpace != nil && f.fs.FreeSpace() < storedir.LeastFree+int64(len(b)) {
			time.Sleep(fullDiskRest) // Pebble tries again at once
			return 0, ErrNoSpaceToCompact
		}
	}
	if worked := f.fs.Clock.Monotonic() - f.rested; worked >= workSlice && f.fs.Runs.Load() < HurryAtRuns {
		time.Sleep(min(compactionRestPerWork*worked, maxRest))
		f.rested = f.fs.Clock.Monotonic()
	}
	return f.File.Write(b)
}

// GetDiskUsage keeps Pebble from reporting a failed statfs as a background error, which would stop the store.
func (p *FS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := p.FS.GetDiskUsage(path)
	if err != nil {
		return usage, vfs.ErrUnsupported
	}
	return usage, nil
}
