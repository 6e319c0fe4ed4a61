// Package gcpace sets how often a log process collects its garbage.
package gcpace

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// collectEvery is how seldom a busy log would like to collect its garbage. While it does, the executor runs at about half its speed.
	collectEvery = time.Second
	// mostGarbageBytes is the most that it lets gather for that, unless more than that is in use.
	mostGarbageBytes = 1 << 30
)

// Start lets more garbage gather the faster it is made, unless GOGC says otherwise. A quiet
// log takes no more memory than without it. It is for a process that runs one log and no more.
func Start() {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	var allocatedBefore uint64
	var afterCollection func(since time.Time)
	afterCollection = func(since time.Time) {
		metrics.Read(samples)
		live, allocated := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		debug.SetGCPercent(garbagePercent(live, allocated-allocatedBefore, time.Since(since)))
		allocatedBefore = allocated
		runtime.AddCleanup(new([32]byte), afterCollection, time.Now()) // the next collection frees that, so no timer is needed
	}
	afterCollection(time.Time{})
}

// garbagePercent is the setting of the collector for a log that has so many bytes in use, and has allocated so many in some time.
func garbagePercent(live, allocated uint64, in time.Duration) int {
	const leastLive = 4 << 20 // the collector reckons with no less
	garbage := min(float64(allocated)*collectEvery.Seconds()/max(in, time.Millisecond).Seconds(), mostGarbageBytes)
	// A short burst, as at the start, must not make a quiet log keep a gigabyte of garbage. So the garbage at most doubles each time.
	garbage = min(garbage, 2*float64(allocated))
	return max(100, int(100*garbage/float64(max(live, leastLive))))
}
