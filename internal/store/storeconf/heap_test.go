package storeconf

import (
	"runtime"
	"runtime/debug"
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
