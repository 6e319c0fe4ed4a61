// Package ports hands tests ranges of loopback ports that nobody else will take,
// not even a test of another package that runs at the same time.
package ports

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"testing"
	"time"
)

// Count is the number of ports in a range: as many as a demo needs.
const Count = 500

const (
	firstPort = 8000
	stride    = Count + 1 // the port after a range is its lock
)

// The ranges lie below the ephemeral ports, so no connection can take the port of a process that is down for a while.
var ranges = (firstEphemeralPort() - firstPort) / stride

// firstEphemeralPort is never below 16384, the lowest that we have met, nor above Linux's default.
func firstEphemeralPort() (port int) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // other systems get the lowest
	fmt.Sscan(string(text), &port)
	return min(max(port, 16384), 32768)
}

// Some tests need several ranges, and would wait for each other for ever once all were held. So the last
// ranges are only for a test that already has one, and for one such test at a time, which can then finish.
const (
	spareRanges = 4
	sparesLock  = firstPort - 1
)

// holders has the tests of this process that hold a range, and whether each may use the spare ones.
var holders sync.Map

// patience is how long a test waits for others to finish with their ranges.
const patience = 20 * time.Minute

// Reserve returns the first of Count free ports, which are the test's until it ends.
// A test is sure to get only five ranges, so a longer loop needs a subtest for each round.
func Reserve(t testing.TB) int {
	t.Helper()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		mayUseSpares, holds := holders.Load(t)
		usable := ranges - spareRanges
		if mayUseSpares == true {
			usable = ranges
		}
		for _, i := range rand.Perm(usable) {
			base := firstPort + i*stride
			lock, err := listen(base + Count)
			if err != nil {
				continue
			}
			if allFree(base) {
				holders.LoadOrStore(t, false)
				t.Cleanup(func() {
					holders.Delete(t)
					lock.Close()
				})
				return base
			}
			lock.Close()
		}
		if holds && mayUseSpares == false {
			if lock, err := listen(sparesLock); err == nil {
				holders.Store(t, true)
				t.Cleanup(func() { lock.Close() })
			}
		}
	}
	t.Fatalf("no %d ports in a row came free between %d and %d", Count, firstPort, firstPort+ranges*stride)
	return 0
}

func allFree(base int) bool {
	for port := base; port < base+Count; port++ {
		// Dial, don't listen: a child forked meanwhile would hold the port for a moment.
		network, address := endpoint(port)
		if conn, err := net.Dial(network, address); err == nil {
			conn.Close()
			return false
		}
	}
	return true
}

func listen(port int) (net.Listener, error) { return net.Listen(endpoint(port)) }

// endpoint is replaced by this package's test, which must not take every range from the tests beside it.
var endpoint = func(port int) (network, address string) { return "tcp", fmt.Sprintf("127.0.0.1:%d", port) }
