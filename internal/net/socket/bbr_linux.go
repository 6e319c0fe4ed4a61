package socket

import (
	"net"
	"sync"

	"golang.org/x/sys/unix"
)

// RestartBBR starts the congestion control of conn afresh if that is BBR, and all that was written has left without a loss.
// It reports false if there is such a backlog or loss, and so the caller should try again soon.
//
// Ten seconds after it has last seen its shortest round trip, BBR allows only four packets at a time for 200 ms. That drains
// the queue which the connection has built in the network. A connection that sends less than its link carries has built none,
// and the probe only delays a fiftieth of its data, by up to 200 ms. A restart keeps the window, and begins the ten seconds anew.
// CUBIC has no such probe, but collapses on a link that loses packets: see journal/tail-of-writes.md.
func RestartBBR(conn net.Conn) (done bool) {
	done = true
	if raw := descriptor(conn); raw != nil {
		raw.Control(func(fd uintptr) { done = restartBBR(int(fd)) })
	}
	return done
}

func restartBBR(fd int) (done bool) {
	const stateOpen = 0 // TCP_CA_Open
	if name, err := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); err != nil || name != "bbr" || !mayChooseBBR() {
		return true
	}
	if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && (info.Notsent_bytes > 0 || info.Ca_state != stateOpen) {
		return false
	}
	// Linux ignores a change to the algorithm that is in use, and lets every process choose Reno.
	if chooseCongestionControl(fd, "reno") {
		chooseCongestionControl(fd, "bbr")
	}
	return true
}

// mayChooseBBR is false if a route has given it to a process that may not ask for it, and so could not go back to it.
var mayChooseBBR = sync.OnceValue(func() bool {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	return chooseCongestionControl(fd, "reno") && chooseCongestionControl(fd, "bbr")
})

func chooseCongestionControl(fd int, name string) bool {
	return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) == nil
}
