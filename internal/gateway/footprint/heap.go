// Package footprint fits a gateway's heap and its number of connections to the machine.
package footprint

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"holdout/internal/machine"
)

// A gateway must fit a machine of 4 GiB, whatever its clients do. The limits of gateway/flow.go come to 2.3 GiB with their
// reserves, and those of package feed to 0.2. The rest is for what each connection keeps besides, which is up to some 60 KiB, and for garbage.
const (
	LeastHeapLimit                      = 3400 << 20
	connectionsPerGiB, leastConnections = 5_000, 20_000
)

// LimitHeap has garbage collected in time, until ctx ends, unless GOMEMLIMIT says otherwise. Left
// alone, Go lets as much gather as is in use. It is for a process that runs one gateway and no more.
func LimitHeap(ctx context.Context) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	inUse := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	memory := machine.Memory()
	for tick := time.Tick(time.Second); ; {
		metrics.Read(inUse)
		debug.SetMemoryLimit(heapLimit(int64(inUse[0].Value.Uint64()+inUse[1].Value.Uint64()), memory))
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}

// heapLimit rises with what is in use, as on a larger machine with more connections. Or the collector would never rest.
// But a collector that never rests is better than a gateway that is killed. The memory is zero if it is not known.
func heapLimit(inUse, memory int64) int64 {
	limit := max(LeastHeapLimit, inUse+inUse/6)
	if memory > 0 {
		return min(limit, memory-memory/16)
	}
	return limit
}

// Connections are what one host may have, and all together. The rest is the reserve: see fits in package gateway.
type Connections struct{ OfOneHost, InAll int }

// MachineConnections are the limits for the machine that the process runs on.
var MachineConnections = connectionLimitsFor(machine.OpenFiles(), int(machine.Memory()))

// connectionLimitsFor keeps a third of the files in reserve, but only a quarter of the memory: a balancer
// is one host, and at the peak of docs/capacity.md it has 13,500 connections to each gateway that is left.
func connectionLimitsFor(files, memoryBytes int) Connections {
	all := connectionsFor(files, memoryBytes)
	return Connections{min(connectionsFor(files, 0)/3*2, all/4*3), all}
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
