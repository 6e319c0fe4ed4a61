// Package accountfiles keeps small records that change, such as accounts, in sorted files beside Pebble.
//
// Each partition is a stack of sorted runs, and the newest run that has a key decides. The oldest is the partition's
// image. A write-back adds one run to each partition that it changes, and all of those share a file. Merges fold the
// runs into a new image, a few partitions at a time. Pebble would rewrite a whole level instead, since accounts are
// written at random. See journal/account-files.md.
//
// The files have no commit point of their own. Seal returns a manifest, which the store writes to Pebble in the same
// batch as its position, and Open goes back to exactly that manifest. Package pagefile decides when a file may go.
//
// A partition of an older database has its image in Pebble until Convert has copied it. Until then the
// caller looks there for a key that no run has, and merges keep deletions, so that they hide what Pebble has.
package accountfiles

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/store/dataset"
	"holdout/internal/store/pagefile"
)

// A Kind names one set of files, and says how eagerly those are merged.
type Kind struct {
	pagefile.Kind
	policy
}

// An account changes with every payment. An opening balance is written once, so a merge finds nothing to leave out.
var (
	Accounts = Kind{"accounts.sorted", policy{changesPerImage: 2, maxRuns: 24, blockBytes: 1 << 10, fileBytes: 4 << 20}}
	Openings = Kind{"openings.sorted", policy{changesPerImage: 16, maxRuns: 24, blockBytes: 1 << 10, fileBytes: 4 << 20}}
)

// Files is an open set of files.
//
// One goroutine at a time may use a Batch or call Add or Seal, and one may call Merge or Convert. All other methods are safe for concurrent use.
type Files struct {
	folder      *pagefile.Folder[*state]
	policy      policy
	filterBytes int64            // the memory for filters
	tail        *pagefile.Writer // the file to which batches are appended, or nil
}

// Open opens the files as of a manifest, and removes those that were made after it. With an empty manifest there are
// no runs, and no partition is converted. Options.MemoryBytes bounds the filters that reads keep in memory.
func (k Kind) Open(o dataset.Options, manifest []byte) (*Files, error) {
	folder, err := pagefile.Open(k.Kind, o, manifest, readState)
	if err != nil {
		return nil, err
	}
	if !o.Damaged {
		if err := folder.RemoveStrays(); err != nil {
			folder.Close()
			return nil, err
		}
	}
	return &Files{folder: folder, policy: k.policy, filterBytes: o.MemoryBytes}, nil
}

// CheckFiles returns damage if Open would refuse a directory because a file is missing, too short or another's. It changes nothing.
func (k Kind) CheckFiles(files vfs.FS, dir string, manifest []byte) error {
	folder, err := pagefile.Open(k.Kind, dataset.Options{Files: files, Dir: dir}, manifest, readState)
	if err == nil {
		folder.Close()
	}
	return err
}

// A Batch adds a run on top of each partition that it is given records of.
type Batch struct {
	files  *Files
	after  Epoch
	writer runWriter
	runs   []placedRun // the last is the one that is being written
	err    error
}

type placedRun struct {
	partition cluster.Partition
	*run
}

// NewBatch returns an empty batch. It touches no file unless it gets a record.
func (f *Files) NewBatch(after Epoch) *Batch { return &Batch{files: f, after: after} }

// Put copies a record, or a deletion if the value is nil. The keys of a partition must come together, and in rising order.
func (b *Batch) Put(p cluster.Partition, key, value []byte) {
	f := b.files
	if f.tail == nil && b.err == nil {
		f.tail, b.err = f.folder.Create()
	}
	if b.err != nil {
		return
	}
	if len(b.runs) == 0 || b.runs[len(b.runs)-1].partition != p {
		b.endRun()
		b.writer.begin(f.tail, f.tail.Member, f.policy.blockBytes, true)
		b.runs = append(b.runs, placedRun{partition: p})
	}
	b.err = b.writer.add(key, value)
}

func (b *Batch) endRun() {
	if len(b.runs) > 0 {
		b.runs[len(b.runs)-1].run = b.writer.finish(b.after)
	}
}

// Commit shows the batch to the snapshots that are taken from now on. The next Seal makes it durable.
// After an error the files can only be closed.
func (b *Batch) Commit() error {
	if b.err != nil || len(b.runs) == 0 {
		return b.err
	}
	b.endRun()
	return b.files.putOnTop(b.runs)
}

// putOnTop takes runs that have been appended to the tail.
func (f *Files) putOnTop(runs []placedRun) error {
	if err := f.tail.Flush(); err != nil {
		return err
	}
	f.change(func(s *state) {
		for _, r := range runs {
			s.stacks[r.partition] = append(stack{r.run}, s.stacks[r.partition]...)
		}
	})
	f.endTailIfDue()
	return nil
}

// endTailIfDue also ends a file that is mostly dead, since that could otherwise not be deleted.
func (f *Files) endTailIfDue() {
	if f.tail == nil {
		return
	}
	var live int64
	for _, file := range f.folder.Current().files {
		if file.Member == f.tail.Member {
			live = file.liveBytes
		}
	}
	if size := f.tail.Offset(); size >= f.policy.fileBytes || size-2*live >= f.policy.wasteBytes() {
		f.folder.Finish(f.tail)
		f.tail = nil
	}
}

func (f *Files) change(edit func(*state)) {
	f.folder.Change(func(old *state) *state {
		next := *old
		edit(&next)
		next.survey()
		return &next
	})
}

// Drop empties some partitions. They count as converted, so the batch that has the manifest must delete what Pebble has of them.
func (f *Files) Drop(partitions cluster.PartitionSet) {
	f.change(func(s *state) {
		s.converted = s.converted.Union(partitions)
		for p := range partitions.All() {
			s.stacks[p] = nil
		}
	})
}

// Seal makes the present state durable, and returns the manifest that opens it. That is empty if nothing has ever changed.
func (f *Files) Seal() ([]byte, error) {
	f.endTailIfDue()
	return f.folder.Seal()
}

// Durable says that no crash can bring back an older manifest than this one, and deletes the files that only those need.
func (f *Files) Durable(manifest []byte) error { return f.folder.Durable(manifest) }

// Verify checks the wanted files against their checksums, as dataset.Archive describes.
func (f *Files) Verify(wanted func(name string) bool, pause func(bytes int) bool) error {
	return f.folder.VerifyExtents(slices.Values(f.folder.Current().liveExtents()), wanted, pause)
}

// DiskBytes is the size of the files, with those that wait to be deleted.
func (f *Files) DiskBytes() int64 { return f.folder.DiskBytes() }

// PinnedBytes is the space that closing all snapshots would give back.
func (f *Files) PinnedBytes() int64 { return f.folder.PinnedBytes() }

// Close comes after every merge has returned and every snapshot has been closed. It syncs nothing.
func (f *Files) Close() { f.folder.Close() }
