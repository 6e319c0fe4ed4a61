// Package dataset is the interface between a store and each kind of data that it keeps outside Pebble.
//
// A dataset is a set of records that are written once and never changed, such as settled ids.
// Its records are ordinary effects of log entries, with a key, a value and a partition. So they pass
// through the MVCC buffer, the redo log, partition transfers, digests and backups like any other
// record. Only where a record would be written to Pebble does it go to the dataset's Archive instead.
//
// An archive has no commit point of its own. Seal returns a manifest, the store writes that to Pebble
// in the same batch as its position in the log, and Open goes back to exactly that manifest.
//
// To add a dataset, implement Kind, Archive and Snapshot, and append the Kind to the store's list of datasets.
package dataset

import (
	"iter"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/keyhash"
)

// A Kind describes a dataset, and works on its files while no archive has them open.
type Kind interface {
	// Name is stored on disk. It names the manifest in Pebble, and each of the archive's files begins with it and a hyphen.
	Name() string

	// Namespace is the first byte of every key of the dataset. No two datasets share one.
	Namespace() byte

	// Claims reports whether a record of that namespace belongs in the archive. The others go to Pebble.
	// It is not asked about deletions: a record leaves an archive only by lapsing, or with its partition.
	Claims(key, value []byte) bool

	// MayFollow reports whether a record may have been written after the position in the log that has these times.
	// It is true of every such record of the same era, and of few others. Every copy gives the same answer.
	MayFollow(key, value []byte, at engine.Times) bool

	// Open opens the archive as of a manifest, and removes all that was written after it. An empty manifest is
	// that of an empty archive. An error for which damage.Is holds makes the store copy its data from a peer.
	Open(o Options, manifest []byte) (Archive, error)

	// Link gives a checkpoint hard links to the archive's files, while the archive is in use. Open must succeed on
	// either directory with the manifest that was durable throughout, and must not spoil the other one by doing so.
	Link(files vfs.FS, from, to string) error

	// CheckFiles returns damage if Open would refuse the directory because a file is missing, too short or
	// another archive's. It must be quick, and change nothing.
	CheckFiles(files vfs.FS, dir string, manifest []byte) error

	// HoldsData reports whether a file name is that of records, which cannot be made again from other files.
	HoldsData(name string) bool
}

// Options says where an archive is and what it may use.
type Options struct {
	Files  vfs.FS // reports an unreadable sector as damage
	Dir    string // shared with Pebble and the other datasets
	Secret keyhash.Secret
	// MemoryBytes is the store's budget for the indexes and caches of its datasets.
	MemoryBytes int64
	// Unwritten, if set, counts the bytes that an archive has only in memory, and that its next Seal needs room for.
	Unwritten *atomic.Int64
	// Damaged asks to open what can still be read of an archive that a normal Open refuses.
	// No file may change, and only snapshots are used afterwards.
	Damaged bool
	// Failed is told the error that ends any work in the background.
	Failed func(error)
}

// A Record is a key and its value.
type Record struct{ Key, Value []byte }

// An Archive is an open dataset. The store never overlaps calls of Append, Seal, Admit, Drop and NeedsCompaction.
// The other methods may be called at any time, and from several goroutines.
//
// An archive numbers its contents in blocks of any size. The numbers rise in the order of the appends,
// unless the store's list marks the dataset as sorted: then a record's key decides its block, for good.
type Archive interface {
	// Append adds records, for the snapshots that are taken from here on. The records are valid only during the call.
	//
	// Those from the log come in the log's order. But while a partition is being copied, a peer's older records
	// come in between, in the order of the peer's Walk, and a record may come again with the same value.
	//
	// No snapshot will be read as of an earlier time than now, so what has lapsed by then may be dropped.
	// For that reason Append is also called without records. After an error the archive is only closed.
	Append(records []Record, now engine.Times) error

	// Seal makes all that was appended durable, and returns the manifest that opens the archive in this state.
	// It is called before each flush, and must be cheap if nothing has changed. The manifest may be empty
	// until the first record is appended. Such an archive should have no file, so that older releases can open the store.
	Seal() (manifest []byte, err error)

	// Durable says that no crash can bring back an older manifest than this one. Only then may files be deleted.
	Durable(manifest []byte) error

	// Drop removes all records of some partitions, for the snapshots that are taken from here on.
	Drop(cluster.PartitionSet)

	// Admit lets those of the partitions that were dropped take records again.
	Admit(cluster.PartitionSet)

	// Snapshot returns the archive as it is now. It is called for every read, so it must be cheap.
	Snapshot() Snapshot

	// End is the number of the next block. Every record that has been appended is in an earlier one.
	End() uint64

	// NeedsCompaction reports whether Compact has work to do. It may ask how many bytes the disk has free.
	NeedsCompaction(freeBytes func() int64) bool

	// Compact reads the next part of a file that is to be deleted, and returns the records in it that still count.
	// The store appends those again and then calls done, with no Drop in between.
	Compact() (records []Record, bytesRead int, done func(), err error)

	// Verify checks the wanted files against their checksums. After each step it calls pause with the bytes
	// that it has read, and stops if that returns false. It may take hours, and the archive may be closed meanwhile.
	Verify(wanted func(name string) bool, pause func(bytes int) bool) error

	// DiskBytes is the size of the archive's files, or zero once it is closed.
	DiskBytes() int64

	// Close ends the work in the background, after every snapshot has been closed. It syncs nothing.
	Close()
}

// A Snapshot is an archive at one moment. It is for one goroutine, and pins memory and files until it is closed.
// A dataset that has other reads, such as of a range, adds them as methods of its own snapshot type.
type Snapshot interface {
	// Find answers the queries that have no Value yet, from the records that have not lapsed by now.
	Find(queries []Query, now engine.Times) error

	// Walk visits the records of a partition in the blocks from first up to, but without, end, in the order of
	// the blocks and until visit returns false. What visit gets is valid only during the call. While the archive
	// stays open, a record that leaves a block goes to a later one, so a walk can go on in a later snapshot.
	//
	// Transfers, digests and backups all read through Walk. It may visit lapsed records, which schema.Lapsed
	// and schema.Lasting keep out of digests and backups. If it may visit a record twice, package digest
	// and a backup's export must count that kind of record once, as they do settled ids.
	Walk(p cluster.Partition, first, end uint64, visit func(block uint64, key, value []byte) bool) error

	// WalkRecent is Walk, but it does not read the files in which no record may follow a position: see Kind.MayFollow.
	// It still visits some or all of the older records that it reads, so that the caller can pace all the work.
	WalkRecent(p cluster.Partition, after engine.Times, first, end uint64, visit func(block uint64, key, value []byte) bool) error

	// WalkPastDamage visits every record of a partition that can still be read, and says what the rest may have been.
	WalkPastDamage(p cluster.Partition, visit func(key, value []byte) bool) (Losses, error)

	// End is the number of the first block that the snapshot lacks.
	End() uint64

	Close()
}

// A SortedSnapshot is that of a sorted dataset. One of its blocks can be too large to read again after an interruption.
type SortedSnapshot interface {
	// WalkOn is WalkRecent for a walk that has already visited a key of its first block, and goes on behind that key.
	// It ignores any other key, so a peer that keeps only the block's number may have moved that on.
	WalkOn(p cluster.Partition, after engine.Times, first, end uint64, visited []byte, visit func(block uint64, key, value []byte) bool) error
}

// A Query asks for the value of a key.
type Query struct {
	Key   []byte
	Hash  uint64 // of the key, under Options.Secret
	Value []byte // the answer, or nil; it is the caller's to keep
}

// IndexDamage is an error that reports damage to a file which Open makes again from the records.
// The store then closes the archive, calls Remove and opens it again, and needs no peer.
type IndexDamage interface {
	error
	Remove(files vfs.FS, dir string) error
}

// Buffered yields those records of a partition that a view has in memory, with keys
// from low up to, but without, high. The newest comes first. The archive may have some of them too.
// It may leave out records that concern only postings from the number end on.
type Buffered func(p cluster.Partition, low, high []byte, end uint64) iter.Seq2[[]byte, []byte]
