package storeconf

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// LimitHeap keeps Go's heap within its share of a store's memory, unless
// GOMEMLIMIT says otherwise. It is for a process that runs one store and no more.
func LimitHeap(memoryBytes int64) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400) // the limit is the bound, and every collection delays some reads
	}
	b := DivideMemory(memoryBytes)
	share := b.heap
	if pebbleIsOnHeap {
		share += 2 * b.Cache // what it evicts is garbage
	}
	limitAfterEachCollection(share)
	trimAfterEachCollection(memoryBytes, residentBytes, trimMalloc)
}

// trimAfterEachCollection trims only a store that has reached into its reserve, since Pebble cannot allocate meanwhile.
// Collections are frequent whenever the store is busy and its heap is full.
func trimAfterEachCollection(memoryBytes int64, resident func() int64, trim func()) {
	if resident() > memoryBytes-reserveBytes(memoryBytes) {
		trim()
	}
	runtime.AddCleanup(new([32]byte), func(struct{}) { trimAfterEachCollection(memoryBytes, resident, trim) }, struct{}{})
}

// residentBytes is 0 where there is no /proc, and so no glibc to trim.
func residentBytes() int64 {
	var size, pages int64
	if text, err := os.ReadFile("/proc/self/statm"); err == nil {
		fmt.Sscan(string(text), &size, &pages)
	}
	return pages * int64(os.Getpagesize())
}

func limitAfterEachCollection(share int64) {
	debug.SetMemoryLimit(heapLimit(share, uncollectableBytes()))
	runtime.AddCleanup(new([32]byte), limitAfterEachCollection, share) // the next collection frees that, so no timer is needed
}

// heapLimit always leaves an eighth of the share for garbage. A view that keeps old write-back lists can fill the share for some seconds.
// At a fixed limit the collector would then run without rest, free nothing, and take the cores that the store needs to
// finish with those lists. The excess is about what DivideMemory leaves unspent. See journal/table-borrows-the-cache.md.
func heapLimit(share, uncollectable int64) int64 { return max(share, uncollectable+share/8) }

// uncollectableBytes is what counts towards the limit and is no garbage: the live objects, and the runtime's own memory.
func uncollectableBytes() int64 {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	bytes := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	return bytes(0) + bytes(1) - bytes(2) - bytes(3) - bytes(4)
}
