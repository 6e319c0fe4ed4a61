package sched

import (
	"syscall"
	"unsafe"
)

// During an ordinary system call, Go's monitor thread wakes every 20 µs to see whether the call has blocked.
// A log that syncs five hundred times a second spends more on that than on its syncs. The calls of this file say at
// once that they will block, so the monitor sleeps. The runtime keeps these two functions for such callers
// (go.dev/issue/67401), and a release that dropped them would fail to link.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// blockingCall must not grow its stack between those two, nor call the race detector.
//
//go:nosplit
//go:norace
//go:noinline
func blockingCall(number, fd uintptr, buffer unsafe.Pointer, length, offset uintptr) (uintptr, syscall.Errno) {
	entersyscallblock()
	n, _, errno := syscall.RawSyscall6(number, fd, uintptr(buffer), length, offset, 0, 0)
	exitsyscall()
	return n, errno
}

// SyncData is fdatasync.
func SyncData(fd uintptr) error {
	for {
		if _, errno := blockingCall(syscall.SYS_FDATASYNC, fd, nil, 0, 0); errno == 0 {
			return nil
		} else if errno != syscall.EINTR {
			return errno
		}
	}
}
