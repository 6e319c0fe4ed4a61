package storeconf

import (
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"
)

// It changes the limit of the whole process for good, which no other test of this package minds.
func TestAFullHeapKeepsRoomForGarbageAndThenItsShare(t *testing.T) {
	const share = 64 << 20
	awaitLimit := func(what string, wanted func(limit int64) bool) {
		for began := time.Now(); !wanted(debug.SetMemoryLimit(-1)); time.Sleep(time.Millisecond) {
			if runtime.GC(); time.Since(began) > time.Minute {
				t.Fatalf("%s, the limit stays %d", what, debug.SetMemoryLimit(-1))
			}
		}
	}
	limitAfterEachCollection(share)
	lists := make([]byte, share)
	awaitLimit("with its share in use", func(limit int64) bool { return limit >= share+share/8 })
	runtime.KeepAlive(lists)
	awaitLimit("with little in use", func(limit int64) bool { return limit == share })
}

func TestMallocIsTrimmedOnlyOnceTheStoreReachesIntoItsReserve(t *testing.T) {
	const memory = 256 << 20
	var resident, looks, trims atomic.Int64
	collectUntil := func(what string, count *atomic.Int64) {
		for began := time.Now(); count.Load() < 3; time.Sleep(time.Millisecond) {
			if runtime.GC(); time.Since(began) > time.Minute {
				t.Fatalf("after a minute of collections there were %d %s", count.Load(), what)
			}
		}
	}
	resident.Store(memory - reserveBytes(memory))
	trimAfterEachCollection(memory, func() int64 { looks.Add(1); return resident.Load() }, func() { trimMalloc(); trims.Add(1) })
	if collectUntil("looks", &looks); trims.Load() > 0 {
		t.Error("a store within its shares was trimmed")
	}
	resident.Add(1)
	collectUntil("trims", &trims)
}
