// Tcpflow sends a message every 2 ms from chi to dal over several connections, and prints how late they arrive.
package main

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"holdout/internal/net/socket"
)

func main() {
	size, _ := strconv.Atoi(os.Args[1])
	length, _ := time.ParseDuration(os.Args[2])
	var all sync.WaitGroup
	for _, kind := range os.Args[3:] {
		all.Go(func() { flow(kind, size, length) })
	}
	all.Wait()
}

func flow(kind string, size int, length time.Duration) {
	l, err := net.Listen("tcp", "10.3.0.1:0")
	if err != nil {
		panic(err)
	}
	d := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(10, 2, 0, 1)}, Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, kind) })
	}}
	out, err := d.Dial("tcp", l.Addr().String())
	if err != nil {
		panic(err)
	}
	in, _ := l.Accept()
	began := time.Now()
	go func() {
		defer out.Close()
		b, restarted := make([]byte, size), time.Duration(0)
		for due := time.Duration(0); due < length; due += 2 * time.Millisecond {
			time.Sleep(due - time.Since(began))
			if kind == "restart" && due%(100*time.Millisecond) == 0 && due-restarted > 4*time.Second && socket.RestartBBR(out) {
				restarted = due
			}
			binary.LittleEndian.PutUint64(b, uint64(due))
			out.Write(b)
		}
	}()
	var late []time.Duration
	for b := make([]byte, size); ; {
		if _, err := io.ReadFull(in, b); err != nil {
			break
		}
		if due := time.Duration(binary.LittleEndian.Uint64(b)); due > 2*time.Second {
			late = append(late, time.Since(began)-due-10*time.Millisecond)
		}
	}
	slices.Sort(late)
	at := func(p float64) float64 { return late[int(p*float64(len(late)-1))].Seconds() * 1000 }
	fmt.Printf("%-8s p50 %.1f p90 %.1f p99 %.1f p99.9 %.1f\n", kind, at(.5), at(.9), at(.99), at(.999))
}
