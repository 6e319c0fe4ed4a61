//go:build !linux

package socket

import "net"

// WindowOf is not known on this system.
func WindowOf(net.Conn) (Window, bool) { return Window{}, false }

// ExpectBursts does nothing on this system.
func ExpectBursts(net.Conn, int) {}
