package demo

import (
	"slices"
	"syscall"
	"time"
)

// QuitServers ends the servers of a running demo so that each leaves the stacks of its goroutines in its log.
// It returns once the demo has seen them end, or after startPatience.
func QuitServers(dir string) {
	running := func() []ProcessInfo {
		manifest, _ := ReadManifest(dir) // a demo that has none has no server that is worth a look
		return slices.DeleteFunc(manifest.Processes, func(p ProcessInfo) bool { return !p.Running || p.PID <= 0 })
	}
	for _, p := range running() {
		syscall.Kill(p.PID, syscall.SIGQUIT)
		syscall.Kill(p.PID, syscall.SIGCONT)
	}
	for deadline := time.Now().Add(startPatience); len(running()) > 0 && time.Now().Before(deadline); {
		time.Sleep(pollEvery)
	}
}
