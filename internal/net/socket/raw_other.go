//go:build !linux

package socket

import (
	"net"
	"net/netip"
	"syscall"
)

// ReadNow is one read from a non-blocking descriptor. On this system the scheduler is told of it.
func ReadNow(fd int, b []byte) (int, error) {
	n, err := syscall.Read(fd, b)
	return max(n, 0), err
}

// WriteNow is one write, likewise.
func WriteNow(fd int, b []byte) (int, error) {
	n, err := syscall.Write(fd, b)
	return max(n, 0), err
}

// Backlog is not known on this system.
func Backlog(net.Listener) int { return 0 }

// RestartBBR has nothing to do on this system.
func RestartBBR(net.Conn) (done bool) { return true }

// Shun does nothing on this system.
func Shun(net.Listener, []netip.Addr) {}
