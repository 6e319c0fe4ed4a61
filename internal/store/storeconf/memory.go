package storeconf

// Budget divides a store's memory. Only the buffer and the write-back lists are on Go's heap, beside
// messages under way and garbage. Pebble takes its memtables out of its cache.
type Budget struct {
	Records   int64 // the table of accounts and small keys
	Cache     int64 // Pebble's
	Lent      int64 // the part of Cache that the table takes once it has outgrown Records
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
	programBytes = 56 << 20
	// leastCachesBytes is what the caches keep where the above would leave them
	// nothing. So a budget below 256 MiB is not kept.
	leastCachesBytes = 80 << 20
	// leastPebbleBytes leaves room for blocks beside the memtables that reads have pinned.
	// Tiny ones come and go within a read; with no room left, reads slow down and pin still more.
	leastPebbleBytes = 8 << 20
	// keptPebbleBytes is never lent, so that a small store's cache still holds its filters. Nor is a quarter of a large one.
	// The rest serves better in the table: accounts are not in Pebble, and a read that misses the table costs thirty that do not.
	keptPebbleBytes = 128 << 20
)

// reserveBytes is left unspent, for what malloc has not given back and for a heap that is over its share. Both grow with the size of
// records and messages, so a small store needs nearly as much as one of 1 GiB. See journal/bug-a-mixed-flood-passes-the-stores-memory.md.
func reserveBytes(memoryBytes int64) int64 { return max(memoryBytes/32, 24<<20) }

// DivideMemory spends all but reserveBytes.
func DivideMemory(memoryBytes int64) Budget {
	heap := max(memoryBytes/4, minHeapBytes)
	caches := max(memoryBytes-heap-programBytes-reserveBytes(memoryBytes), min(memoryBytes*3/4, leastCachesBytes))
	twelfth := caches / 12
	memtable := min(twelfth, 128<<20)
	cache := max(4*twelfth-memtable, leastPebbleBytes)
	return Budget{
		Records:   5 * twelfth,
		Cache:     cache,
		Lent:      max(0, cache-max(cache/4, keptPebbleBytes)),
		Memtable:  memtable,
		WriteBack: min(memtable+max(0, heap/2-ampleHeapBytes)/2, maxWriteBackBytes),
		IDs:       3*twelfth - memtable,
		heap:      heap + 2*memtable, // for the write-back lists, and the batch that is made of them
		Buffer:    memoryBytes / 8,
	}
}
