package ids

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/store/dataset"
	"holdout/internal/store/tablelist"
)

// Settled is the dataset of the ids whose outcome is final. Open holds are in the same namespace, and stay in Pebble.
var Settled dataset.Kind = kind{}

type kind struct{}

func (kind) Name() string                             { return "ids" }
func (kind) Namespace() byte                          { return engine.NamespaceID }
func (kind) Claims(_, value []byte) bool              { return schema.ForgetAt(value) != 0 }
func (kind) HoldsData(name string) bool               { return strings.HasSuffix(name, ".records") }
func (kind) Link(files vfs.FS, from, to string) error { return Link(files, from, to) }

func (kind) CheckFiles(files vfs.FS, dir string, manifest []byte) error {
	return CheckFiles(files, dir, manifest)
}

func (kind) Open(o dataset.Options, manifest []byte) (dataset.Archive, error) {
	open := Open
	if o.Damaged {
		open = OpenDamaged
	}
	a, err := open(Options{
		Files: o.Files, Dir: o.Dir, Secret: o.Secret, MemoryBytes: o.MemoryBytes, Failed: o.Failed, Keep: tablelist.FileName,
		Until: func(value []byte) int64 { return int64(schema.ForgetAt(value)) },
	}, manifest)
	if err != nil {
		return nil, err
	}
	return SettledArchive{a}, nil
}

// SettledArchive is an Archive of settled ids, which lapse by the log's uptime.
type SettledArchive struct{ *Archive }

// Append implements dataset.Archive.
func (a SettledArchive) Append(records []Record, now engine.Times) error {
	return a.Archive.Append(records, int64(now.Horizon()))
}

// Snapshot implements dataset.Archive.
func (a SettledArchive) Snapshot() dataset.Snapshot { return settledSnapshot{a.Archive.Snapshot()} }

// NeedsCompaction reports whether dropped or lapsed ids waste much room, or old files still need a salt.
// A compaction begins only with the room to finish, and pauses if that room is taken.
func (a SettledArchive) NeedsCompaction(freeBytes func() int64) bool {
	before := a.appender.compacting
	if !a.Wasteful() {
		return a.RewriteUnsalted(freeBytes) || a.RewriteMixed(freeBytes)
	}
	left := a.appender.compacting
	if before.blocks() == 0 && freeBytes() < roomToRewrite(left) {
		a.appender.compacting = before
		return false
	}
	return freeBytes() >= int64(min(left.blocks(), compactionBlocks))*blockBytes
}

// Verify implements dataset.Archive.
func (a SettledArchive) Verify(wanted func(name string) bool, pause func(bytes int) bool) error {
	return a.VerifySome(wanted, pause)
}

// DiskBytes implements dataset.Archive.
func (a SettledArchive) DiskBytes() int64 { return a.Stats().DiskBytes }

type settledSnapshot struct{ *Snapshot }

func (s settledSnapshot) Find(queries []Query, now engine.Times) error {
	return s.Snapshot.Find(queries, int64(now.Horizon()))
}

func (s settledSnapshot) Walk(p cluster.Partition, first, end uint64, visit func(block uint64, key, value []byte) bool) error {
	return s.WalkBlocks(p, first, end, visit)
}
