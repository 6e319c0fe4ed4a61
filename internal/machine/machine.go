// Package machine tells how much of its machine a process may use, and how much of it the process gets.
package machine

import (
	"math"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

// RaiseOpenFiles tells an operator how to give a process more descriptors.
const RaiseOpenFiles = "raise `ulimit -n`, LimitNOFILE in the unit, or a container's `--ulimit nofile`"

// OpenFiles is the limit on the process's descriptors. Go has raised it as far as it may.
func OpenFiles() int {
	limit := syscall.Rlimit{Cur: 1024}
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // on failure, the usual limit stands
	return int(min(limit.Cur, math.MaxInt32))
}

// Memory is the least of the machine's bytes, and of the limits of the process's cgroup and
// those above it, in version 1 or 2. It is zero if none of them is known.
func Memory() int64 {
	var least uint64
	for _, ask := range []memlimit.Provider{installedMemory, memlimit.FromCgroup} {
		if bytes, err := ask(); err == nil && bytes > 0 && (least == 0 || bytes < least) {
			least = bytes
		}
	}
	return int64(min(least, math.MaxInt64))
}

// installedMemory reads /proc/meminfo and does not call sysinfo, since in an LXC container only that file is the container's.
func installedMemory() (uint64, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	info, err := proc.Meminfo()
	if err != nil || info.MemTotalBytes == nil {
		return 0, err
	}
	return *info.MemTotalBytes, nil
}
