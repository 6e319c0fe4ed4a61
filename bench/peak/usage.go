package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"holdout/internal/lab/demo"
)

// ticksPerSecond is the unit of CPU time in Linux's /proc.
const ticksPerSecond = 100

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
		now, parent, running := costOf(pid)
		if running {
			u.add(kind, cost{now.cpuSeconds - m.last[pid].cpuSeconds, now.bytesWritten - m.last[pid].bytesWritten})
			m.last[pid] = now
		}
		return parent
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

func costOf(pid int) (c cost, parent int, running bool) {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	io, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", pid))
	_, afterName, _ := strings.Cut(string(stat), ") ")
	_, written, found := strings.Cut(string(io), "\nwrite_bytes: ")
	fields := strings.Fields(afterName)
	if len(fields) < 13 || !found {
		return cost{}, 0, false
	}
	parent, _ = strconv.Atoi(fields[1])
	user, _ := strconv.ParseFloat(fields[11], 64)
	system, _ := strconv.ParseFloat(fields[12], 64)
	c.cpuSeconds = (user + system) / ticksPerSecond
	fmt.Sscan(written, &c.bytesWritten)
	return c, parent, true
}
