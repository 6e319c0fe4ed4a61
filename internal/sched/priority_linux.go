package sched

import (
	"sync"

	"golang.org/x/sys/unix"
)

// highNice gives a thread 28 times the share of a busy core that an ordinary one gets.
const highNice = -15

// firstNice is the priority with which the process was started.
var firstNice = sync.OnceValue(func() int {
	inverted, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // it cannot fail for the caller
	return 20 - inverted
})

// RaisePriority asks Linux to run a process before others. It is only a request, which needs root or a raised RLIMIT_NICE.
func RaisePriority(process int) { setPriority(process, min(firstNice(), highNice)) }

// RestorePriority gives a process the priority with which this one was started.
func RestorePriority(process int) { setPriority(process, firstNice()) }

func setPriority(process, nice int) {
	forEachThread(process, func(thread int) { _ = unix.Setpriority(unix.PRIO_PROCESS, thread, nice) })
}

// RestoreThreadPriority undoes RaisePriority for the caller's thread, which must be locked, and so for any process that it starts.
func RestoreThreadPriority() { _ = unix.Setpriority(unix.PRIO_PROCESS, 0, firstNice()) }
