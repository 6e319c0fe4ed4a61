package main

import (
	"os"
	"strings"

	"holdout/bench/internal/procfs"
	"holdout/internal/lab/demo"
)

// usage is what each kind of process has cost: log, store, gateway, witness, and lab for the links and the load.
type usage map[string]cost

type cost struct{ cpuSeconds, bytesWritten float64 }

func (u usage) add(kind string, c cost) {
	u[kind] = cost{u[kind].cpuSeconds + c.cpuSeconds, u[kind].bytesWritten + c.bytesWritten}
}

// meter reads the costs of a demo's processes from /proc.
type meter struct {
	dir  string
	last map[int]cost // by process id
}

func newMeter(dir string) *meter {
	m := &meter{dir, map[int]cost{}}
	m.sinceLast()
	return m
}

func (m *meter) sinceLast() usage {
	u := usage{}
	count := func(kind string, pid int) (parent int) {
		used, err := procfs.UsageOf(pid)
		if err == nil { // else it has been killed
			now := cost{used.CPUSeconds, used.BytesWritten}
			u.add(kind, cost{now.cpuSeconds - m.last[pid].cpuSeconds, now.bytesWritten - m.last[pid].bytesWritten})
			m.last[pid] = now
		}
		return used.Parent
	}
	manifest, _ := demo.ReadManifest(m.dir) // without one, the load fails too
	links := 0                              // the servers' parent simulates them
	for _, p := range manifest.Processes {
		_, kind, _ := strings.Cut(string(p.Name), "/")
		kind, _, _ = strings.Cut(kind, "-")
		links = max(links, count(kind, p.PID))
	}
	count("lab", links)
	count("lab", os.Getpid())
	return u
}
