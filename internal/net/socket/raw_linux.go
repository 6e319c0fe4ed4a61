package socket

import (
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadNow is one read from a non-blocking descriptor, into a buffer that is not empty.
func ReadNow(fd int, b []byte) (int, error) { return raw(syscall.SYS_READ, fd, b) }

// WriteNow is one write, likewise.
func WriteNow(fd int, b []byte) (int, error) { return raw(syscall.SYS_WRITE, fd, b) }

func raw(number uintptr, fd int, b []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(number, uintptr(fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// Backlog counts the connections that wait to be accepted, or is zero if that is not known.
func Backlog(l net.Listener) (connections int) {
	if raw := descriptor(l); raw != nil {
		raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				connections = int(info.Unacked) // which is where a listener reports it
			}
		})
	}
	return connections
}
