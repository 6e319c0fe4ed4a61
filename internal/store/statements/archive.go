// Package statements is the dataset that says which postings stand in each account's statement.
//
// It is a set of stored.Entry, kept in runs: sorted lists that never change. Each Append makes a run.
// Runs of a similar size are merged into one, so that a statement has only a few dozen to look in:
//
//	small runs   are merged by Append itself, and share a few small files
//	large runs   are merged in the background, and have a file each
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
	go a.mergeLargeRuns()
	return a, nil
}

func (k kind) CheckFiles(files vfs.FS, dir string, manifest []byte) error {
	folder, err := pagefile.Open(k.Kind, dataset.Options{Files: files, Dir: dir}, manifest, readRuns)
	if err == nil {
		folder.Close()
	}
	return err
}

// sharedFileBytes ends a file of small runs. One such run can keep all of its file on the disk.
const sharedFileBytes = 256 << 10

type archive struct {
	*pagefile.Folder[runs]
	options dataset.Options
	sizes   sizes

	// Append's own.
	shared         *pagefile.Writer // nil if the next small run begins a file
	entries, spare []stored.Entry

	horizon, retention atomic.Int64 // as last given to Append

	wake    chan struct{}
	closing context.Context
	cancel  context.CancelFunc
	stopped chan struct{} // closed when mergeLargeRuns has ended
}

func (a *archive) Append(records []dataset.Record, now engine.Times) error {
	horizon := time.Duration(now.Horizon())
	a.retention.Store(int64(now.IDRetention))
	if before := time.Duration(a.horizon.Swap(int64(horizon))); before/time.Hour != horizon/time.Hour {
		a.remove(func(r *run) bool { return r.lapsedShare(horizon) == 1 })
		a.nudge()
	}
	a.entries = a.entries[:0]
	for _, r := range records {
		e, ok := stored.ParseEntry(r.Key, r.Value)
		if !ok {
			return fmt.Errorf("the record %q is no entry of a statement", r.Key)
		}
		if e.Lapses() > horizon {
			a.entries = append(a.entries, e)
		}
	}
	if len(a.entries) == 0 {
		return nil
	}
	a.spare = sortEntries(a.entries, a.spare)
	top := a.entries[0]
	for _, e := range a.entries {
		top.Number, top.Hours = max(top.Number, e.Number), max(top.Hours, e.Hours)
	}
	err := a.writeSmall(nil, top, func(w *runWriter) error {
		for _, e := range slices.Compact(a.entries) {
			w.add(e)
		}
		return nil
	})
	if err == nil {
		err = a.mergeSmallRuns()
	}
	return err
}

// writeSmall puts a new run into the shared file, and in the place of some others. No entry's number or hours may be above top's.
func (a *archive) writeSmall(replaced runs, top stored.Entry, fill func(*runWriter) error) (err error) {
	if a.shared != nil && a.shared.Offset() >= sharedFileBytes {
		a.Finish(a.shared)
		a.shared = nil
	}
	if a.shared == nil {
		if a.shared, err = a.Create(); err != nil {
			return err
		}
	}
	w := newRunWriter(a.shared, top)
	if err := fill(w); err != nil {
		return err
	}
	made := w.finish()
	if err := a.shared.Flush(); err != nil {
		return err
	}
	a.Change(func(all runs) runs { return all.replace(replaced, made) })
	if made != nil && !a.sizes.isSmall(made) {
		a.nudge()
	}
	return nil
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
