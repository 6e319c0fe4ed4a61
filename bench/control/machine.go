package main

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// notable is the shortest pause that is reported.
const notable = 20 * time.Millisecond

// watchCores sleeps on each core, since a host can take away one and leave the others.
func watchCores() {
	const nap = 5 * time.Millisecond
	for core := range runtime.NumCPU() {
		go func() {
			runtime.LockOSThread()
			var only unix.CPUSet
			only.Set(core)
			check(unix.SchedSetaffinity(0, &only))
			for length := unix.NsecToTimespec(int64(nap)); ; {
				began := time.Now()
				unix.Nanosleep(&length, nil) // a signal only shortens it
				if late := time.Since(began) - nap; late > notable {
					report(late, "core %d woke late", core)
				}
			}
		}()
	}
}

func watchDisk(dir string) {
	file := must(os.CreateTemp(dir, "control"))
	check(os.Remove(file.Name()))
	block := make([]byte, 4096)
	for range time.Tick(notable) {
		began := time.Now()
		must(file.WriteAt(block, 0))
		check(unix.Fdatasync(int(file.Fd())))
		if took := time.Since(began); took > notable {
			report(took, "sync")
		}
	}
}

// watchCounters reports what the host stole, and what the kernel itself dropped or timed out.
func watchCounters() {
	const every, tick = 100 * time.Millisecond, 10 * time.Millisecond
	before := counters()
	for range time.Tick(every) {
		now := counters()
		if stolen := time.Duration(now["steal"]-before["steal"]) * tick; stolen > notable {
			report(every, "steal %v", stolen)
		}
		for _, name := range []string{"TCPTimeouts", "TCPRcvQDrop", "TCPBacklogDrop", "TCPZeroWindowDrop", "PruneCalled"} {
			if more := now[name] - before[name]; more > 0 {
				report(every, "counter %s +%d", name, more)
			}
		}
		before = now
	}
}

func counters() map[string]int {
	all := map[string]int{}
	all["steal"] = must(strconv.Atoi(strings.Fields(string(must(os.ReadFile("/proc/stat"))))[8]))
	lines := strings.Split(string(must(os.ReadFile("/proc/net/netstat"))), "\n")
	names, values := strings.Fields(lines[0]), strings.Fields(lines[1])
	for i := 1; i < len(names); i++ {
		all[names[i]] = must(strconv.Atoi(values[i]))
	}
	return all
}
