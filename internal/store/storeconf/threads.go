package storeconf

import (
	"os"
	"runtime"
)

// SpreadThreads lets Go run eight threads at once on a machine of four to seven cores,
// unless GOMAXPROCS or a quota says otherwise. It is for a process that runs one store and no more.
//
// The writer, a flush, a compaction and the collector can each keep a thread for 10 ms and
// more, and with only four, a finished answer then waits to be sent. Linux is quicker to make
// room for a thread that has slept. Smaller machines were not measured, and are left alone.
func SpreadThreads() {
	const fewestCores, threads = 4, 8
	cores := runtime.NumCPU()
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) == cores && cores >= fewestCores && cores < threads {
		runtime.GOMAXPROCS(threads)
	}
}
