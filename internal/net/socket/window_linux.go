package socket

import (
	"cmp"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// WindowOf reports false if conn is closed, or is no TCP connection of the kernel's.
func WindowOf(conn net.Conn) (w Window, ok bool) {
	if raw := descriptor(conn); raw != nil {
		raw.Control(func(fd uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			if ok = err == nil; ok {
				w = windowIn(info)
			}
		})
	}
	return w, ok
}

func windowIn(info *unix.TCPInfo) Window {
	congestion := int(info.Snd_cwnd) * int(info.Snd_mss)
	size := min(congestion, cmp.Or(int(info.Snd_wnd), congestion)) // Linux tells the receiver's window since 5.4
	return Window{
		Size:      size,
		Used:      int(info.Unacked)*int(info.Snd_mss) + int(info.Notsent_bytes),
		Grows:     info.Snd_cwnd < info.Snd_ssthresh || size < congestion,
		RoundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
		Queueing:  time.Duration(info.Rtt-min(info.Min_rtt, info.Rtt)) * time.Microsecond,
	}
}

// ExpectBursts lets the receive window of conn open to so many bytes as fast as data arrives. Otherwise the kernel enlarges
// the buffer only after the process has read at a higher rate for a round trip, which it overestimates on an idle connection.
//
// SO_RCVBUF would turn that tuning off, and is capped at 208 KiB by default. But Linux also enlarges the buffer
// to hold a low-water mark, and leaves it so when the mark is lowered. It takes no memory until data waits.
func ExpectBursts(conn net.Conn, bytes int) {
	if raw := descriptor(conn); raw != nil {
		raw.Control(func(fd uintptr) {
			if unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, bytes) == nil {
				unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
			}
		})
	}
}
