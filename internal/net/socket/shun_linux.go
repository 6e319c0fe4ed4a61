package socket

import (
	"encoding/binary"
	"math"
	"net"
	"net/netip"

	"golang.org/x/sys/unix"
)

// Shun has the kernel ignore these hosts' attempts to connect, in place of those of the last call. TCP
// repeats them after a second. Open connections go on. It does nothing where the system will not have it.
func Shun(l net.Listener, hosts []netip.Addr) {
	if raw := descriptor(l); raw != nil {
		filter := filterOf(hosts)
		raw.Control(func(fd uintptr) {
			program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
			if len(hosts) == 0 || unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program) != nil {
				unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
			}
		})
	}
}

// filterOf is a classic BPF program. It drops only SYNs, since accepted connections inherit it for good.
func filterOf(hosts []netip.Addr) []unix.SockFilter {
	const (
		tcpFlags, syn = 13, 0x02
		ipHeader      = 1<<32 - 0x100000 // SKF_NET_OFF
		loadByte      = unix.BPF_LD | unix.BPF_B | unix.BPF_ABS
		loadWord      = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
		ifEqual       = unix.BPF_JMP | unix.BPF_JEQ
	)
	keep, drop := unix.SockFilter{Code: unix.BPF_RET, K: math.MaxUint32}, unix.SockFilter{Code: unix.BPF_RET}
	filter := []unix.SockFilter{{Code: loadByte, K: tcpFlags}, {Code: unix.BPF_JMP | unix.BPF_JSET, K: syn, Jt: 1}, keep}
	for _, host := range hosts {
		address, version, source := host.Unmap().AsSlice(), uint32(4), uint32(ipHeader+12)
		if len(address) == net.IPv6len {
			version, source = 6, ipHeader+8
		}
		toNextHost := uint8(len(address)/2 + 1)
		filter = append(filter, unix.SockFilter{Code: loadByte, K: ipHeader}, unix.SockFilter{Code: unix.BPF_ALU | unix.BPF_RSH, K: 4},
			unix.SockFilter{Code: ifEqual, K: version, Jf: toNextHost})
		for at := 0; at < len(address); at += 4 {
			toNextHost -= 2
			filter = append(filter, unix.SockFilter{Code: loadWord, K: source + uint32(at)},
				unix.SockFilter{Code: ifEqual, K: binary.BigEndian.Uint32(address[at:]), Jf: toNextHost})
		}
		filter = append(filter, drop)
	}
	return append(filter, keep)
}
