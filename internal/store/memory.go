package store

import (
	"os"
	"runtime/debug"
)

// budget divides a store's memory. Only the window is on Go's heap, beside
// messages under way and garbage. Pebble takes its memtables out of its cache.
type budget struct {
	records  int64 // the cache of small records
	cache    int64 // Pebble's
	memtable int64
	ids      int64 // the index of settled ids, and the filters of open holds
	heap     int64
	window   int64
}

func divide(memoryBytes int64) budget {
	sixteenth := memoryBytes / 16
	return budget{
		records:  5 * sixteenth,
		cache:    4 * sixteenth,
		memtable: min(sixteenth, 128<<20),
		ids:      3 * sixteenth,
		heap:     4 * sixteenth,
		window:   2 * sixteenth,
	}
}

// minHeapBytes has room for the runtime and the connections. Below it the
// collector would never rest, and save next to nothing.
const minHeapBytes = 96 << 20

// LimitHeap keeps Go's heap within its share of a store's memory, unless
// GOMEMLIMIT says otherwise. It is for a process that runs one store and no more.
func LimitHeap(memoryBytes int64) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	b := divide(memoryBytes)
	limit := max(b.heap, minHeapBytes)
	if pebbleIsOnHeap {
		limit += 2 * b.cache // what it evicts is garbage
	}
	debug.SetMemoryLimit(limit)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400) // the limit is the bound, and every collection delays some reads
	}
}
