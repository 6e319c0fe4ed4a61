package store

import (
	"context"

	"holdout/internal/cluster"
	"holdout/internal/voting"
)

// The methods here tell the rest of the store about a database, and take its hints. Any goroutine may call them.

// reach returns the lowest and the highest state that can be read.
func (r *replica) reach() (floor, applied mark) { return r.window.reach() }

// committedIndex is the last index that Pebble has been given.
func (r *replica) committedIndex() voting.Index { return voting.Index(r.committed.Load()) }

// durableHoldings is the state of the partitions as a crash would leave it.
func (r *replica) durableHoldings() *holdings { return r.durable.Load() }

// warmPartitions is the partitions with which the cache has been filled.
func (r *replica) warmPartitions() cluster.PartitionSet { return *r.warmed.Load() }

// tableSize is the size of Pebble's tables in bytes, as of the last flush.
func (r *replica) tableSize() uint64 { return r.tableBytes.Load() }

// unflushedBytes is what the database has in memory, and must still find room for on the disk.
func (r *replica) unflushedBytes() int64 { return r.window.bytes() + r.pendingBytes.Load() }

// isDiskFull reports whether the database has stopped writing for lack of free space.
func (r *replica) isDiskFull() bool { return r.diskFull.Load() }

// lifetime returns a context that ends when the database begins to close.
func (r *replica) lifetime() context.Context { return r.closing }

// whileOpen calls do and keeps the database open meanwhile. It does nothing if the database is closing.
func (r *replica) whileOpen(do func()) {
	if r.users.TryRLock() {
		defer r.users.RUnlock()
		do()
	}
}

// setHurry says whether the log is waiting for a flush, so that it can be trimmed.
func (r *replica) setHurry(waiting bool) { r.hurry.Store(waiting) }

// noteFreedSpace says that a compaction which has failed for lack of space may now succeed.
func (r *replica) noteFreedSpace() { r.deleted.Store(true) }

// takeFreedSpace reports whether a compaction may have more to gain than when it was last called.
func (r *replica) takeFreedSpace() bool { return r.deleted.Swap(false) }

// keepInMemoryAfter keeps the entries after an index off the disk, for as long as memory allows.
// It reports false if some of them are on their way there already.
func (r *replica) keepInMemoryAfter(i voting.Index) bool { return r.window.keepAt(i) }

// keepsInMemory reports whether keepInMemoryAfter is in force.
func (r *replica) keepsInMemory() bool { return r.window.kept.Load() != 0 }

// pauseAging says whether entries stay in memory whatever their age.
func (r *replica) pauseAging(paused bool) { r.window.still.Store(paused) }

// resumeWriting undoes keepInMemoryAfter and pauseAging.
func (r *replica) resumeWriting() { r.window.release() }
