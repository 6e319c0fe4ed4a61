package sched

import (
	"os"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// turn is the shortest slice that Linux grants.
	turn = 100 * time.Microsecond
	// minCores leaves out a machine that has no idle cores to miss. There, long turns make for large batches.
	minCores = 8
)

// TakeShortTurns asks Linux to run this process's threads in short slices. It
// often wakes a thread on a core that is busy, though others are idle, and the
// thread then waits out the other's slice: 3 ms, rounded up to a tick. One whose
// own slice is shorter goes first. Its share of the processor stays the same.
//
// This needs no privilege. It is only a request, which kernels before 6.12 ignore.
func TakeShortTurns() {
	if runtime.NumCPU() >= minCores {
		forEachThread(os.Getpid(), shorten)
	}
}

// forEachThread changes something that a new thread inherits, so only one that is made during a pass can be missed by it.
func forEachThread(process int, change func(thread int)) {
	for asked, again := map[string]bool{}, true; again; {
		threads, _ := os.ReadDir(threadsOf(process))
		again = false
		for _, thread := range threads {
			if id, err := strconv.Atoi(thread.Name()); err == nil && !asked[thread.Name()] {
				asked[thread.Name()], again = true, true
				change(id)
			}
		}
	}
}

// threadsOf names this process as "self", which is right even where /proc belongs to another pid namespace.
func threadsOf(process int) string {
	if process == os.Getpid() {
		return "/proc/self/task"
	}
	return "/proc/" + strconv.Itoa(process) + "/task"
}

// shorten leaves alone a thread that an operator has given another policy.
func shorten(thread int) {
	if attr, err := unix.SchedGetAttr(thread, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
		attr.Runtime = uint64(turn)
		_ = unix.SchedSetAttr(thread, attr, 0)
	}
}
