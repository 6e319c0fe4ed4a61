package gateway

import (
	"context"
	"math"
	"os"
	"regexp"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// A gateway must fit a machine of 4 GiB, whatever its clients do. The limits of flow.go come to 2.3 GiB with their
// reserves, and those of package feed to 0.2. The rest is for what each connection keeps besides, which is up to some 60 KiB, and for garbage.
const (
	leastHeapLimit                      = 3400 << 20
	connectionsPerGiB, leastConnections = 5_000, 20_000
)

// LimitHeap has garbage collected in time, until ctx ends, unless GOMEMLIMIT says otherwise. Left
// alone, Go lets as much gather as is in use. It is for a process that runs one gateway and no more.
func LimitHeap(ctx context.Context) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	inUse := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	machine := int64(machineMemory())
	for tick := time.Tick(time.Second); ; {
		metrics.Read(inUse)
		debug.SetMemoryLimit(heapLimit(int64(inUse[0].Value.Uint64()+inUse[1].Value.Uint64()), machine))
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}

// heapLimit rises with what is in use, as on a larger machine with more connections. Or the collector would never rest.
// But a collector that never rests is better than a gateway that is killed. The machine's memory is zero if it is not known.
func heapLimit(inUse, machine int64) int64 {
	limit := inUse + inUse/6
	if machine > 0 {
		limit = min(limit, machine-machine/16)
	}
	return max(leastHeapLimit, limit)
}

// connectionLimits are what one host may have, and all together. The rest is the reserve: see fits.
type connectionLimits struct{ ofOneHost, inAll int }

var machineConnections = connectionLimitsFor(openFiles(), machineMemory())

// connectionLimitsFor keeps a third of the files in reserve, but only a quarter of the memory: a balancer
// is one host, and at the peak of docs/capacity.md it has 13,500 connections to each gateway that is left.
func connectionLimitsFor(files, memoryBytes int) connectionLimits {
	all := connectionsFor(files, memoryBytes)
	return connectionLimits{min(connectionsFor(files, 0)/3*2, all/4*3), all}
}

func openFiles() int {
	limit := syscall.Rlimit{Cur: 1024}
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // on failure, the usual limit stands
	return int(min(limit.Cur, math.MaxInt32))
}

// connectionsFor leaves the files that the gateway's own work needs. The memory is zero if it is not known.
func connectionsFor(files, memoryBytes int) int {
	const ownFiles = 512
	most := max(files-ownFiles, files/2)
	if memoryBytes > 0 {
		most = min(most, max(leastConnections, memoryBytes>>20*connectionsPerGiB>>10))
	}
	return most
}

// machineMemory is that of a Linux machine, or of its container if that is less.
func machineMemory() (bytes int) {
	text, _ := os.ReadFile("/proc/meminfo")
	if total := regexp.MustCompile(`MemTotal: *(\d+) kB`).FindSubmatch(text); total != nil {
		bytes, _ = strconv.Atoi(string(total[1]))
		bytes <<= 10
	}
	text, _ = os.ReadFile("/sys/fs/cgroup/memory.max")
	if most, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil {
		bytes = min(bytes, most)
	}
	return bytes
}
