package demo

import (
	"errors"

	"golang.org/x/sys/unix"
)

// awaitPaused blocks until all of the child's threads have stopped, or it has ended.
func (c *child) awaitPaused() {
	c.process.WithHandle(func(pidfd uintptr) {
		var info unix.Siginfo
		for errors.Is(unix.Waitid(unix.P_PIDFD, int(pidfd), &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
		}
	})
}

// machineMemory is in bytes, or zero if it is not known.
func machineMemory() int64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info)
	return int64(info.Totalram) * int64(info.Unit)
}
