package main

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A link can fail one connection and spare the next, so Holdout's own are watched
// too, as the kernel sees them. Bytes that are sent and not acknowledged wait for the
// network; bytes that have come and are not read wait for Holdout.

// sample is the state of one connection.
type sample struct {
	name           string
	unread, unsent uint32
	unix.TCPInfo
}

// history is a connection's last sample, and when each thing last went well.
type history struct {
	sample
	acked, read, sent time.Time
}

func watchConnections() {
	const every = 25 * time.Millisecond
	kernel := must(unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM, unix.NETLINK_SOCK_DIAG))
	known, buffer := map[string]*history{}, make([]byte, 64<<10)
	for range time.Tick(every) {
		now, open := time.Now(), map[string]*history{}
		for _, s := range connections(kernel, buffer) {
			if open[s.name] = known[s.name]; known[s.name] == nil {
				open[s.name] = &history{s, now, now, now}
			}
			open[s.name].add(s, now)
		}
		known = open
	}
}

func (h *history) add(s sample, now time.Time) {
	const slack = 100 * time.Millisecond // an acknowledgement may be put off for 40, and each end of a wait is seen late
	roundTrip := time.Duration(s.Rtt) * time.Microsecond
	well := func(since *time.Time, usual time.Duration, what string) {
		if lasted := now.Sub(*since); lasted > usual+slack {
			report(lasted, "%s %s, window %d of %d bytes", what, s.name, h.Snd_cwnd, h.Snd_mss)
		}
		*since = now
	}
	if s.Unacked == 0 || s.Bytes_acked > h.Bytes_acked {
		well(&h.acked, roundTrip, "unacknowledged")
	}
	if s.unread == 0 || s.Bytes_received-uint64(s.unread) > h.Bytes_received-uint64(h.unread) {
		well(&h.read, 0, "unread")
	}
	if s.unsent == 0 {
		well(&h.sent, 0, "unsent")
	}
	if more := s.Total_retrans - h.Total_retrans; more > 0 {
		report(0, "resent %s, %d packets, state %d, window %d", s.name, more, s.Ca_state, s.Snd_cwnd)
	}
	h.sample = s
}

// connections lists those between processes, on the ports that holdout init gives out: see sock_diag(7).
// The kernel describes every connection, so where there are thousands of clients this takes much of a core.
func connections(kernel int, buffer []byte) (all []sample) {
	const established, wantInfo = 1 << 1, 1 << 1
	request := struct {
		unix.NlMsghdr
		Family, Protocol, Extensions, _ uint8
		States                          uint32
		_                               [48]byte
	}{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, Extensions: wantInfo, States: established}
	request.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP}
	must(unix.Write(kernel, must(binary.Append(nil, binary.NativeEndian, request))))
	for {
		for _, m := range must(syscall.ParseNetlinkMessage(buffer[:must(unix.Read(kernel, buffer))])) {
			if m.Header.Type != unix.SOCK_DIAG_BY_FAMILY {
				return all
			}
			if s, ours := parseSample(m.Data); ours {
				all = append(all, s)
			}
		}
	}
}

// parseSample reads an inet_diag_msg, and the attribute with its tcp_info.
func parseSample(m []byte) (s sample, ours bool) {
	const messageBytes, infoAttribute = 72, 2
	from := netip.AddrPortFrom(netip.AddrFrom4([4]byte(m[8:])), binary.BigEndian.Uint16(m[4:]))
	to := netip.AddrPortFrom(netip.AddrFrom4([4]byte(m[24:])), binary.BigEndian.Uint16(m[6:]))
	if !holdoutPort(from.Port()) && !holdoutPort(to.Port()) {
		return s, false
	}
	for rest := m[messageBytes:]; len(rest) > 0; {
		length := int(binary.NativeEndian.Uint16(rest))
		if binary.NativeEndian.Uint16(rest[2:]) == infoAttribute {
			copy(unsafe.Slice((*byte)(unsafe.Pointer(&s.TCPInfo)), unix.SizeofTCPInfo), rest[4:length])
		}
		rest = rest[(length+3)&^3:]
	}
	s.name, s.unread, s.unsent = fmt.Sprint(from, ">", to), binary.NativeEndian.Uint32(m[56:]), s.Notsent_bytes
	return s, true
}

func holdoutPort(port uint16) bool { return port >= 7100 && port < 7200 }
