// Package statements is the dataset that says which postings stand in each account's statement, and which have each reference.
//
// It is a set of stored.Entry, kept in runs: sorted lists that never change. Each Append makes a run in memory, and each
// Seal merges those into a file. Files of a similar size are merged in the background, so that a statement has only some
// dozens to look in. Nothing here depends on an entry's Account being more than an even 64-bit hash,
// so a reference is one more account to this package.
// journal/index-of-statements.md has the costs.
//
// Runs may overlap, and may have the same entry, as they do after a partition was copied from a peer.
// Every reader merges them and takes each entry once. A merge leaves out the entries
// that have lapsed, and those of dropped partitions.
package statements

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/posting/stored"
	"holdout/internal/store/dataset"
	"holdout/internal/store/pagefile"
)

// Index is the dataset.
var Index dataset.Kind = kind{"statements", defaultSizes}

type kind struct {
	pagefile.Kind
	sizes sizes
}

func (kind) Namespace() byte { return stored.EntryNamespace }

func (kind) Claims(_, _ []byte) bool { return true }

func (k kind) Open(o dataset.Options, manifest []byte) (dataset.Archive, error) {
	folder, err := pagefile.Open(k.Kind, o, manifest, readRuns)
	if err != nil {
		return nil, err
	}
	a := &archive{Folder: folder, options: o, sizes: k.sizes, wake: make(chan struct{}, 1), stopped: make(chan struct{})}
	a.closing, a.cancel = context.WithCancel(context.Background())
	if o.Damaged {
		close(a.stopped)
		return a, nil
	}
	if err := folder.RemoveStrays(); err != nil {
		folder.Close()
		return nil, err
	}
	go a.mergeInBackground()
	return a, nil
}

func (k kind) CheckFiles(files vfs.FS, dir string, manifest []byte) error {
	folder, err := pagefile.Open(k.Kind, dataset.Options{Files: files, Dir: dir}, manifest, readRuns)
	if err == nil {
		folder.Close()
	}
	return err
}

// maxRunsInMemory is more than half a minute's appends from the log. A copy from a peer makes them faster.
const maxRunsInMemory = 256

type archive struct {
	*pagefile.Folder[runs]
	options dataset.Options
	sizes   sizes

	// These are Append's and Seal's own.
	entries       []stored.Entry
	sorter        sorter
	unwrittenRuns int
	unwritten     int64 // their bytes

	horizon, retention atomic.Int64 // as last given to Append

	wake    chan struct{}
	closing context.Context
	cancel  context.CancelFunc
	stopped chan struct{} // closed when mergeInBackground has ended
}

// An Archive is what Index opens.
type Archive interface {
	dataset.Archive
	// AppendEntries is Append for records that need no decoding.
	AppendEntries([]stored.Entry, engine.Times) error
}

func (a *archive) Append(records []dataset.Record, now engine.Times) error {
	a.entries = a.entries[:0]
	for _, r := range records {
		e, ok := stored.ParseEntry(r.Key, r.Value)
		if !ok {
			return fmt.Errorf("the record %q is no entry of a statement", r.Key)
		}
		a.entries = append(a.entries, e)
	}
	return a.AppendEntries(a.entries, now)
}

func (a *archive) AppendEntries(entries []stored.Entry, now engine.Times) error {
	horizon := time.Duration(now.PostingHorizon())
	a.retention.Store(int64(now.PostingsKeptFor()))
	if before := time.Duration(a.horizon.Swap(int64(horizon))); before/time.Hour != horizon/time.Hour {
		a.remove(func(r *run) bool { return r.lapsedShare(horizon) == 1 })
		a.nudge()
	}
	a.entries = a.entries[:0]
	for _, e := range entries {
		if e.Lapses() > horizon {
			a.entries = append(a.entries, e)
		}
	}
	if len(a.entries) == 0 {
		return nil
	}
	if !isSorted(a.entries) { // as those of a peer are. The log's are oldest first
		slices.Reverse(a.entries)
	}
	made := runInMemory(a.sorter.sorted(a.entries))
	a.Change(func(all runs) runs { return all.replace(nil, made) })
	a.unwrittenRuns++
	a.countUnwritten(made.Pages * pagefile.PageBytes)
	if a.unwritten >= a.options.MemoryBytes || a.unwrittenRuns >= maxRunsInMemory {
		return a.writeMemory()
	}
	return nil
}

func (a *archive) countUnwritten(bytes int64) {
	if a.unwritten += bytes; a.options.Unwritten != nil {
		a.options.Unwritten.Add(bytes)
	}
}

// writeMemory merges the runs in memory into a file. It does not rest, since the store's writer waits for it.
func (a *archive) writeMemory() error {
	if parts := a.Current().inMemory(); len(parts) > 0 {
		if err := a.merge(parts, func(int) error { return nil }); err != nil {
			return err
		}
		a.nudge()
	}
	a.unwrittenRuns = 0
	a.countUnwritten(-a.unwritten)
	return nil
}

func (a *archive) Seal() ([]byte, error) {
	if err := a.writeMemory(); err != nil {
		return nil, err
	}
	return a.Folder.Seal()
}

func (a *archive) remove(unwanted func(*run) bool) {
	if slices.ContainsFunc(a.Current(), unwanted) {
		a.Change(func(all runs) runs { return slices.DeleteFunc(slices.Clone(all), unwanted) })
	}
}

// Drop cannot cut a partition out of the runs. It marks the partition as void in each, and later merges leave it out.
func (a *archive) Drop(partitions cluster.PartitionSet) {
	if len(a.Current()) == 0 {
		return
	}
	a.Change(func(all runs) runs {
		all = slices.Clone(all)
		for i, r := range all {
			all[i] = &run{r.runData, r.void.Union(partitions)}
		}
		return all
	})
	a.nudge()
}

// Admit has nothing to do, because a partition is void only in the runs that were there when it was dropped.
func (a *archive) Admit(cluster.PartitionSet) {}

func (a *archive) End() uint64 { return a.Current().end() }

// NeedsCompaction is never true, because the archive rewrites its own runs.
func (a *archive) NeedsCompaction(func() int64) bool { return false }

func (a *archive) Compact() ([]dataset.Record, int, func(), error) { return nil, 0, func() {}, nil }

func (a *archive) Snapshot() dataset.Snapshot { return Snapshot{a.Pin()} }

func (a *archive) Close() {
	a.cancel()
	<-a.stopped
	a.Folder.Close()
}
