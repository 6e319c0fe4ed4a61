package store

import (
	"context"

	"holdout/internal/cluster"
	"holdout/internal/voting"
)

// The methods here tell the rest of the store about a database, and take its hints. Any goroutine may call them.

// readableRange returns the lowest and the highest state that can be read.
func (d *DB) readableRange() (floor, applied AppliedState) { return d.buffer.readableRange() }

// committedIndex is the last index that Pebble has been given.
func (d *DB) committedIndex() voting.Index { return voting.Index(d.committed.Load()) }

// DurablePartitions is the state of the partitions as a crash would leave it.
func (d *DB) DurablePartitions() *PartitionState { return d.durable.Load() }

// warmPartitions is the partitions with which the cache has been filled.
func (d *DB) warmPartitions() cluster.PartitionSet { return *d.warmed.Load() }

// tableSize is the size of Pebble's tables in bytes, as of the last flush.
func (d *DB) tableSize() uint64 { return d.tableBytes.Load() }

// unflushedBytes is what the database has in memory, and must still find room for on the disk.
func (d *DB) unflushedBytes() int64 { return d.buffer.bytes() + d.pendingBytes.Load() }

// isDiskFull reports whether the database has stopped writing for lack of free space.
func (d *DB) isDiskFull() bool { return d.diskFull.Load() }

// lifetime returns a context that ends when the database begins to close.
func (d *DB) lifetime() context.Context { return d.closing }

// whileOpen calls do and keeps the database open meanwhile. It does nothing if the database is closing.
func (d *DB) whileOpen(do func()) {
	if d.users.TryRLock() {
		defer d.users.RUnlock()
		do()
	}
}

// setHurry says whether the log is waiting for a flush, so that it can be trimmed.
func (d *DB) setHurry(waiting bool) { d.hurry.Store(waiting) }

// noteFreedSpace says that a compaction which has failed for lack of space may now succeed.
func (d *DB) noteFreedSpace() { d.deleted.Store(true) }

// takeFreedSpace reports whether a compaction may have more to gain than when it was last called.
func (d *DB) takeFreedSpace() bool { return d.deleted.Swap(false) }

// keepInMemoryAfter keeps the entries after an index off the disk, for as long as memory allows.
// It reports false if some of them are on their way there already.
func (d *DB) keepInMemoryAfter(i voting.Index) bool { return d.buffer.keepAt(i) }

// keepsInMemory reports whether keepInMemoryAfter is in force.
func (d *DB) keepsInMemory() bool { return d.buffer.kept.Load() != 0 }

// pauseAging says whether entries stay in memory whatever their age.
func (d *DB) pauseAging(paused bool) { d.buffer.agingPaused.Store(paused) }

// resumeWriting undoes keepInMemoryAfter and pauseAging.
func (d *DB) resumeWriting() { d.buffer.release() }
