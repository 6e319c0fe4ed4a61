package main

import (
	"encoding/binary"
	"io"
	"net"
	"strconv"
	"time"
)

// beat is how often a number goes to each peer, over UDP and over TCP. The receiver
// judges, so a mishap has a direction, and UDP's numbers tell loss from delay.
const beat = 5 * time.Millisecond

func watchLinks(port int, peers []string) {
	datagrams := must(net.ListenUDP("udp4", &net.UDPAddr{Port: port}))
	streams := must(net.ListenTCP("tcp4", &net.TCPAddr{Port: port}))
	for _, peer := range peers {
		address := net.JoinHostPort(peer, strconv.Itoa(port))
		go sendBeats("udp4", address)
		go sendBeats("tcp4", address)
	}
	go hearDatagrams(datagrams)
	for {
		go hearStream(must(streams.Accept()))
	}
}

func sendBeats(network, address string) {
	for ; ; time.Sleep(time.Second) {
		conn, err := net.Dial(network, address)
		if err != nil {
			continue
		}
		for number := uint64(0); err == nil; number++ {
			_, err = conn.Write(binary.BigEndian.AppendUint64(nil, number))
			time.Sleep(beat)
		}
		conn.Close()
	}
}

// hearing is the last beat that came from one sender.
type hearing struct {
	at     time.Time
	number uint64
}

func (h hearing) next(message []byte, network string, from net.Addr) hearing {
	now := hearing{time.Now(), binary.BigEndian.Uint64(message)}
	late, lost := now.at.Sub(h.at)-beat, max(0, int(now.number-h.number)-1)
	if !h.at.IsZero() && (late > notable || lost > 0) {
		report(max(0, late), "%s silent from %v, lost %d", network, from, lost)
	}
	return now
}

func hearDatagrams(conn *net.UDPConn) {
	senders, message := map[string]hearing{}, make([]byte, 8)
	for {
		_, from, err := conn.ReadFrom(message)
		check(err)
		senders[from.String()] = senders[from.String()].next(message, "udp", from)
	}
}

func hearStream(conn net.Conn) {
	defer conn.Close()
	var last hearing
	for message := make([]byte, 8); ; last = last.next(message, "tcp", conn.RemoteAddr()) {
		if _, err := io.ReadFull(conn, message); err != nil {
			return
		}
	}
}
