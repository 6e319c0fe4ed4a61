package db

import (
	"context"
	"holdout/internal/logpos"

	"holdout/internal/cluster"
)

// The methods here tell the rest of the store about a database, and take its hints. Any goroutine may call them.

// ReadableRange returns the lowest and the highest state that can be read.
func (d *DB) ReadableRange() (floor, applied AppliedState) { return d.buffer.ReadableRange() }

// CommittedIndex is the last index that has left the buffer for the write-back lists and the archives.
func (d *DB) CommittedIndex() logpos.Index { return logpos.Index(d.committed.Load()) }

// DurablePartitions is the state of the partitions as a crash would leave it.
func (d *DB) DurablePartitions() *PartitionState { return d.durable.Load() }

// WarmPartitions is the partitions with which the table has been filled.
func (d *DB) WarmPartitions() cluster.PartitionSet { return *d.warmed.Load() }

// TableSize is the size of Pebble's tables in bytes, as of the last flush.
func (d *DB) TableSize() uint64 { return d.tableBytes.Load() }

// UnflushedBytes is what the database has in memory, and must still find room for on the disk.
func (d *DB) UnflushedBytes() int64 { return d.buffer.Bytes() + d.pendingBytes.Load() }

// IsDiskFull reports whether the database has stopped writing for lack of free space.
func (d *DB) IsDiskFull() bool { return d.diskFull.Load() }

// Lifetime returns a context that ends when the database begins to close.
func (d *DB) Lifetime() context.Context { return d.closing }

// WhileOpen calls do and keeps the database open meanwhile. It does nothing if the database is closing.
func (d *DB) WhileOpen(do func()) {
	if d.users.TryRLock() {
		defer d.users.RUnlock()
		do()
	}
}

// AwaitFlushOf says up to which index the log would be trimmed, if that had been flushed.
func (d *DB) AwaitFlushOf(index logpos.Index) { d.awaitedFlush.Store(uint64(index)) }

// NeedFlushOf hurries the flushes until an index has been flushed. Unlike AwaitFlushOf, it yields to a disk that is short of space.
func (d *DB) NeedFlushOf(index logpos.Index) { d.neededFlush.Store(uint64(index)) }

// KeepReplayShort says whether clients would have to wait for this store's restart. See replayIsLong.
func (d *DB) KeepReplayShort(short bool) { d.replay.short.Store(short) }

// NoteFreedSpace says that a compaction which has failed for lack of space may now succeed.
func (d *DB) NoteFreedSpace() { d.deleted.Store(true) }

// TakeFreedSpace reports whether a compaction may have more to gain than when it was last called.
func (d *DB) TakeFreedSpace() bool { return d.deleted.Swap(false) }

// KeepInMemoryAfter keeps the entries after an index off the disk, for as long as memory allows.
// It reports false if some of them are on their way there already.
func (d *DB) KeepInMemoryAfter(i logpos.Index) bool { return d.buffer.KeepAt(i) }

// NoteCommon says up to which index all stores of the site have applied the log. The redo log takes those entries without delay.
func (d *DB) NoteCommon(i logpos.Index) { d.buffer.SetCommon(i) }

// WriteOnlyThrough keeps the entries after an index off the disk, even if the store must then stop following the log. Zero ends that.
func (d *DB) WriteOnlyThrough(i logpos.Index) { d.buffer.SetBarrier(i) }

// EndSegmentsAt has every flush end at one of some positions, until the last of them has been applied. Nil undoes that.
func (d *DB) EndSegmentsAt(ends []logpos.Position) { d.buffer.EndSegmentsAt(ends) }

// KeepableFrom is the lowest state that KeepInMemoryAfter accepts.
func (d *DB) KeepableFrom() AppliedState { return d.buffer.SealedThrough() }

// KeepsInMemory reports whether KeepInMemoryAfter is in force.
func (d *DB) KeepsInMemory() bool { return d.buffer.KeptAt() != 0 }

// PauseAging says whether entries stay in memory whatever their age.
func (d *DB) PauseAging(paused bool) { d.buffer.PauseAging(paused) }

// ResumeWriting undoes KeepInMemoryAfter and PauseAging.
func (d *DB) ResumeWriting() { d.buffer.Release() }
