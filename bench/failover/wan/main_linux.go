// Wan delays IP packets by the demo's round trips, so that the kernel's own TCP runs over long links on one machine.
// The demo's link simulator is a proxy, which hides congestion windows and receive windows.
//
// It creates the TUN device "wan". The host 10.N.0.1 is the Nth of the demo's places, with the sites first.
// Each line of standard input names a place, whose packets are dropped from then on.
// ../run sets up the routes.
package main

import (
	"bufio"
	"log"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"holdout/internal/lab/topology"
)

const (
	// With segmentation offload, a packet is up to 64 KiB and follows a header, which is passed on unchanged.
	offloadHeader, largestPacket = 10, 64<<10 + 256
	// These are where the second bytes of the two addresses lie.
	sourcePlace, destinationPlace = offloadHeader + 13, offloadHeader + 17
	grain                         = 250 * time.Microsecond
	slots                         = 512 // more than the longest delay in grains
)

var places = slices.Concat([]string{""}, topology.Sites(), topology.Entries())

// wheel holds each packet in the slot of the grain in which it arrives.
type wheel struct {
	mu    sync.Mutex
	slots [slots][][]byte
	began time.Time
	cut   [256]atomic.Bool
}

func main() {
	device, err := open("wan")
	if err != nil {
		log.Fatal(err)
	}
	w := &wheel{began: time.Now()}
	go w.take(device)
	go w.deliver(device)
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		w.cut[slices.Index(places, lines.Text())].Store(true)
	}
}

func open(name string) (device int, err error) {
	if device, err = unix.Open("/dev/net/tun", unix.O_RDWR, 0); err != nil {
		return 0, err
	}
	request, err := unix.NewIfreq(name)
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err := unix.IoctlIfreq(device, unix.TUNSETIFF, request); err != nil {
		return 0, err
	}
	return device, unix.IoctlSetInt(device, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)
}

func (w *wheel) take(device int) {
	runtime.LockOSThread()
	var delays [16][16]time.Duration
	for from := 1; from < len(places); from++ {
		for to := 1; to < len(places); to++ {
			delays[from][to] = topology.RoundTrip(places[from], places[to]) / 2
		}
	}
	for buffer := make([]byte, largestPacket); ; {
		n, err := unix.Read(device, buffer)
		if err != nil || n <= destinationPlace || buffer[offloadHeader]>>4 != 4 {
			continue
		}
		packet := slices.Clone(buffer[:n])
		w.mu.Lock()
		slot := &w.slots[(time.Since(w.began)+delays[packet[sourcePlace]%16][packet[destinationPlace]%16])/grain%slots]
		*slot = append(*slot, packet)
		w.mu.Unlock()
	}
}

func (w *wheel) deliver(device int) {
	runtime.LockOSThread()
	for next := time.Duration(0); ; next++ {
		for time.Since(w.began) < next*grain {
			pause := unix.NsecToTimespec(int64(grain / 2))
			unix.Nanosleep(&pause, nil)
		}
		w.mu.Lock()
		packets := w.slots[next%slots]
		w.slots[next%slots] = nil
		w.mu.Unlock()
		for _, packet := range packets {
			if !w.cut[packet[sourcePlace]].Load() && !w.cut[packet[destinationPlace]].Load() {
				unix.Write(device, packet) // a packet that the kernel refuses is lost, as on any link
			}
		}
	}
}
