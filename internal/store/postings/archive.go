// Package postings is the dataset that keeps blocks of postings, in the order of their numbers.
//
// A partition has some of the stripes of package stored. A stripe lies in one or more segments, and each
// segment is a file of consecutive blocks that is written once, from its start to its end, and deleted whole.
// A stripe usually has one segment. Another begins after a restart, where a copy from a peer meets what the
// log has supplied, and in a cluster that takes a long time to fill a stripe.
//
// Every site cuts postings into the same blocks, so the numbers alone tell whether the archive has a block
// already. It therefore never holds one twice, in whatever order the log and the peers deliver them.
package postings

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/posting/stored"
	"holdout/internal/store/dataset"
	"holdout/internal/store/pagefile"
)

// Blocks is the dataset.
var Blocks dataset.Kind = kind{"postings"}

type kind struct{ pagefile.Kind }

func (kind) Namespace() byte { return stored.BlockNamespace }

func (kind) Claims(_, _ []byte) bool { return true }

func (k kind) Open(o dataset.Options, manifest []byte) (dataset.Archive, error) {
	folder, err := pagefile.Open(k.Kind, o, manifest, readSegments)
	if err != nil {
		return nil, err
	}
	if !o.Damaged {
		if err := folder.RemoveStrays(); err != nil {
			folder.Close()
			return nil, err
		}
	}
	return &archive{Folder: folder, open: map[uint64]*segmentWriter{}}, nil
}

func (k kind) CheckFiles(files vfs.FS, dir string, manifest []byte) error {
	folder, err := pagefile.Open(k.Kind, dataset.Options{Files: files, Dir: dir}, manifest, readSegments)
	if err == nil {
		folder.Close()
	}
	return err
}

const (
	// A segment ends once its blocks span this share of the retention, which is by how much the disk can hold more than what is kept.
	segmentsPerRetention = 16
	// maxSegmentBytes ends a segment of unusually large postings, or one that is mostly padding: see Compact.
	maxSegmentBytes = 128 << 20
)

type archive struct {
	*pagefile.Folder[segments]
	open map[uint64]*segmentWriter // by the number that each needs next

	changing sync.Mutex // held from reading the segments until they have been replaced
	sparse   *segment   // the next that Compact is to rewrite
}

// Append never fails to take a block for its place: one that continues no open segment begins a new one.
func (a *archive) Append(records []dataset.Record, now engine.Times) error {
	a.changing.Lock()
	defer a.changing.Unlock()
	horizon := time.Duration(now.PostingHorizon())
	lapsed := func(s *segment) bool { return s.lapses <= horizon }
	if len(records) == 0 && !slices.ContainsFunc(a.Current(), lapsed) {
		return nil
	}
	all := a.without(lapsed)
	var written []*segmentWriter
	for _, r := range records {
		block, ok := stored.ParseBlock(r.Key, r.Value)
		if !ok {
			return fmt.Errorf("the record %q is no block of postings", r.Key)
		}
		i := all.search(block.First)
		if block.Lapses <= horizon || i < len(all) && all[i].first <= block.First && block.End <= all[i].end {
			continue
		}
		if i < len(all) && all[i].first < block.End {
			return fmt.Errorf("the block of postings %d to %d overlaps others, from %d to %d", block.First, block.End-1, all[i].first, all[i].end-1)
		}
		w := a.open[block.First]
		delete(a.open, block.First)
		if w != nil && (w.Offset() >= maxSegmentBytes || block.Lapses-w.begun > now.PostingsKeptFor()/segmentsPerRetention) {
			all[i-1] = w.draft()
			w.full, written = true, append(written, w)
			w = nil
		}
		if w == nil {
			file, err := a.Create()
			if err != nil {
				return err
			}
			w = newSegmentWriter(file, block)
			all = slices.Insert(all, i, nil)
			i++
		}
		all[i-1] = w.draft()
		w.add(block, r.Value)
		if w.full = block.End == stored.StripeEnd(block.First) || i < len(all) && all[i].first == block.End; !w.full {
			a.open[block.End] = w
		}
		if len(written) == 0 || written[len(written)-1] != w {
			written = append(written, w)
		}
	}
	for _, w := range written {
		if err := w.publish(); err != nil {
			return err
		}
		if w.full {
			a.Finish(w.Writer)
		}
	}
	a.Change(func(segments) segments { return all })
	return nil
}

// without gives a copy of the segments that lacks some, and stops writing to those.
func (a *archive) without(unwanted func(*segment) bool) segments {
	for next, w := range a.open {
		if unwanted(w.segment) {
			a.Finish(w.Writer)
			delete(a.open, next)
		}
	}
	return slices.DeleteFunc(slices.Clone(a.Current()), unwanted)
}

func (a *archive) Drop(partitions cluster.PartitionSet) {
	a.changing.Lock()
	defer a.changing.Unlock()
	dropped := func(s *segment) bool { return partitions.Has(s.partition()) }
	if slices.ContainsFunc(a.Current(), dropped) {
		rest := a.without(dropped)
		a.Change(func(segments) segments { return rest })
	}
}

// Admit has nothing to do, because Drop leaves no trace of a partition.
func (a *archive) Admit(cluster.PartitionSet) {}

// End treats the numbers of postings as the numbers of the dataset's blocks. So a copy that is under way can go on from any of them.
func (a *archive) End() uint64 { return a.Current().end() }

func (a *archive) Snapshot() dataset.Snapshot { return Snapshot{a.Pin()} }
