package stalls

import (
	"runtime"

	"golang.org/x/sys/unix"

	"holdout/internal/sched"
)

func usableCores() (cores []int, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(0, &set)
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}

// pinTo binds the calling goroutine to a core for good. Its thread ends with it.
func pinTo(core int) error {
	runtime.LockOSThread()
	sched.RestoreThreadPriority() // so that it waits for the core as long as a server would
	var set unix.CPUSet
	set.Set(core)
	return unix.SchedSetaffinity(0, &set)
}
