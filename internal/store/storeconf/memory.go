package storeconf

import (
	"os"
	"runtime/debug"
)

// Budget divides a store's memory. Only the buffer and the write-back lists are on Go's heap, beside
// messages under way and garbage. Pebble takes its memtables out of its cache.
type Budget struct {
	Records   int64 // the table of accounts and small keys
	Cache     int64 // Pebble's
	Memtable  int64
	WriteBack int64 // the limit of the write-back lists. The batch that is made of them takes as much again
	IDs       int64 // the index of settled ids, and the filters of open holds
	heap      int64
	Buffer    int64
}

const (
	MinMemoryBytes = 8 << 20
	// minHeapBytes has room for the runtime and the connections. Below it the
	// collector would never rest, and save next to nothing.
	minHeapBytes = 96 << 20
	// ampleHeapBytes is room enough for messages and garbage. What the buffer leaves beyond it goes to the write-back lists.
	ampleHeapBytes = 128 << 20
	// maxWriteBackBytes bounds the time for which a write-back keeps the writer busy, to about a second.
	maxWriteBackBytes = 384 << 20
	// programBytes is for the code and the threads, which are resident too.
	programBytes = 32 << 20
	// leastCachesBytes is what the caches keep where the above would leave them
	// nothing. So a budget below 256 MiB is not kept.
	leastCachesBytes = 96 << 20
	// leastPebbleBytes leaves room for blocks beside the memtables that reads have pinned.
	// Tiny ones come and go within a read; with no room left, reads slow down and pin still more.
	leastPebbleBytes = 8 << 20
)

// DivideMemory leaves a thirty-second unspent, for what malloc cannot give back.
func DivideMemory(memoryBytes int64) Budget {
	heap := max(memoryBytes/4, minHeapBytes)
	caches := max(memoryBytes-heap-programBytes-memoryBytes/32, min(memoryBytes*3/4, leastCachesBytes))
	twelfth := caches / 12
	memtable := min(twelfth, 128<<20)
	return Budget{
		Records:   5 * twelfth,
		Cache:     max(4*twelfth-memtable, leastPebbleBytes),
		Memtable:  memtable,
		WriteBack: min(memtable+max(0, heap/2-ampleHeapBytes)/2, maxWriteBackBytes),
		IDs:       3*twelfth - memtable,
		heap:      heap + 2*memtable, // for the write-back lists, and the batch that is made of them
		Buffer:    memoryBytes / 8,
	}
}

// LimitHeap keeps Go's heap within its share of a store's memory, unless
// GOMEMLIMIT says otherwise. It is for a process that runs one store and no more.
func LimitHeap(memoryBytes int64) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	b := DivideMemory(memoryBytes)
	limit := b.heap
	if pebbleIsOnHeap {
		limit += 2 * b.Cache // what it evicts is garbage
	}
	debug.SetMemoryLimit(limit)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400) // the limit is the bound, and every collection delays some reads
	}
}
