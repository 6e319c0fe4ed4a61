//go:build amd64 || arm64

package sched

import (
	"runtime"
	"syscall"
	"unsafe"
)

// During an ordinary system call, Go's monitor thread wakes every 20 µs to see whether the call has blocked.
// A log that syncs five hundred times a second wakes more threads for that than for its syncs. WriteAndSync says at
// once that it will block, so the monitor sleeps. The runtime keeps these two functions for such callers
// (go.dev/issue/67401), and a release that dropped them would fail to link.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// WriteAndSync is one pwrite of b, which must not be empty, and then fdatasync. If that write does not take all of b,
// it reports false and does not sync. The caller can then write again in the ordinary way, and learn the reason.
func WriteAndSync(fd uintptr, b []byte, offset int64) (written bool, syncErr error) {
	written, errno := writeAndSync(fd, unsafe.Pointer(&b[0]), uintptr(len(b)), uintptr(offset))
	runtime.KeepAlive(b)
	if errno != 0 {
		return written, errno
	}
	return written, nil
}

// writeAndSync must neither grow its stack nor call the race detector while it is in the system call's state.
//
//go:nosplit
//go:norace
//go:noinline
func writeAndSync(fd uintptr, buffer unsafe.Pointer, length, offset uintptr) (written bool, syncErr syscall.Errno) {
	entersyscallblock()
	n, _, errno := syscall.RawSyscall6(syscall.SYS_PWRITE64, fd, uintptr(buffer), length, offset, 0, 0)
	if written = errno == 0 && n == length; written {
		_, _, syncErr = syscall.RawSyscall6(syscall.SYS_FDATASYNC, fd, 0, 0, 0, 0, 0)
	}
	exitsyscall()
	return written, syncErr
}
