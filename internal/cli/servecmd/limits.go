package servecmd

import (
	"fmt"

	"holdout/internal/cli"
	"holdout/internal/cluster"
	"holdout/internal/gateway/footprint"
	"holdout/internal/machine"
	"holdout/internal/process"
)

// leastOpenFiles is for the connections and the files of an empty, small cluster.
const leastOpenFiles = 256

func checkOpenFiles() error {
	if limit := machine.OpenFiles(); limit < leastOpenFiles {
		return fmt.Errorf("the limit on open files is %d, and a server needs at least %d: %s", limit, leastOpenFiles, machine.RaiseOpenFiles)
	}
	return nil
}

// ballast is smaller under a low limit, since as much garbage gathers, and it counts against the heap's limit.
func ballast(p process.Config, bytes int64) []byte {
	if p.MemoryBytes > 0 {
		bytes = min(bytes, p.MemoryBytes/8)
	}
	return cli.Ballast(int(bytes))
}

// warnOfLittleMemory says so if a process has less than its settings, or its role, assume.
func warnOfLittleMemory(p process.Config) {
	warn := func(what string, wanted, has int64) {
		if 0 < has && has < wanted {
			p.Logger.Warn("the memory limit of this machine or cgroup is too low for "+what, "limit_mib", p.MemoryBytes>>20, "wanted_mib", wanted>>20, "using_mib", has>>20)
		}
	}
	switch settings := p.Layout.Current().Settings; p.Self.Role() {
	case cluster.RoleStore:
		warn("store_memory, so the store takes less", settings.StoreMemoryBytes, p.StoreMemory())
	case cluster.RoleLog:
		warn("log_memory, so the log takes less", settings.LogMemoryBytes, p.LogMemory())
	case cluster.RoleGateway:
		warn("all that clients may have a gateway hold, so a flood can get it killed", footprint.LeastHeapLimit, p.MemoryBytes)
	}
}
