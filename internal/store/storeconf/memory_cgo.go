//go:build cgo

package storeconf

/*
#ifdef __linux__
#include <malloc.h>
#endif

// Pebble takes its cache and its memtables from malloc. Left to itself, glibc
// gives each thread an arena that keeps what is freed into it, and a store grows
// to twice its budget. This must run before Go starts its threads.
__attribute__((constructor)) static void holdout_limit_malloc(void) {
#ifdef __GLIBC__
	mallopt(M_ARENA_MAX, 2);
	mallopt(M_MMAP_THRESHOLD, 2 << 20);
	mallopt(M_TRIM_THRESHOLD, 8 << 20);
#endif
}

static void holdout_trim_malloc(void) {
#ifdef __GLIBC__
	malloc_trim(0);
#endif
}
*/
import "C"

const pebbleIsOnHeap = false

// trimMalloc gives back the free pages between blocks that are in use. By itself, glibc gives back only those at an arena's end.
func trimMalloc() { C.holdout_trim_malloc() }
