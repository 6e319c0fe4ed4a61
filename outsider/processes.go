package main

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
)

// procField is the first word of a line of /proc/PID/status, and "" if there is no such process.
func procField(pid int, name string) string {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if _, rest, found := strings.Cut(string(text), "\n"+name+":"); found {
		return strings.Fields(rest)[0]
	}
	return ""
}

func running(pid int) bool {
	state := procField(pid, "State")
	return state != "" && state != "Z"
}

// runsIn is running for a process that may have died long ago, so that another may have its number by now.
func runsIn(pid int, dir string) bool {
	arguments, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return running(pid) && strings.Contains(string(arguments), dir)
}

func (d *demo) pid(name string) int {
	for _, p := range d.manifest().Processes {
		if p.Name == name {
			return p.Pid
		}
	}
	return 0
}

// memory is each process's resident size, in bytes.
func (d *demo) memory() map[string]int64 {
	sizes := map[string]int64{}
	for _, p := range d.manifest().Processes {
		sizes[p.Name] = atoi(procField(p.Pid, "VmRSS")) << 10
	}
	return sizes
}

func (s *stage) allRunning(p promise, when string) {
	for _, process := range s.manifest().Processes {
		s.check(p, running(process.Pid), "%s is not running %s", process.Name, when)
	}
}

// tool runs a program of the system.
func tool(name string, args ...string) error {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", name, args, err, out)
	}
	return nil
}

// copyWhole keeps modes, which os.CopyFS does not: a key that others may read is refused.
func copyWhole(from, to string) error { return tool("cp", "-a", from, to) }
