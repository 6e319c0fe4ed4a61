package admin

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"holdout/internal/cluster"
)

// and gives "a, b and c".
func and(names []string) string {
	last := len(names) - 1
	if last <= 0 {
		return strings.Join(names, "")
	}
	return strings.Join(names[:last], ", ") + " and " + names[last]
}

// thousands gives "1,234,567".
func thousands(n uint64) string {
	if n < 1000 {
		return strconv.FormatUint(n, 10)
	}
	return fmt.Sprintf("%s,%03d", thousands(n/1000), n%1000)
}

func size(bytes uint64) string {
	amount, units := float64(bytes)/1024, []string{"KiB", "MiB", "GiB", "TiB"}
	for ; amount >= 1024 && len(units) > 1; units = units[1:] {
		amount /= 1024
	}
	return fmt.Sprintf("%.1f %s", amount, units[0])
}

// notes joins those that are not empty.
func notes(all ...string) string {
	return strings.Join(slices.DeleteFunc(all, func(note string) bool { return note == "" }), "; ")
}

func when(applies bool, note string) string {
	if applies {
		return note
	}
	return ""
}

// andProcesses names a place instead of all its processes.
func andProcesses(c *cluster.Cluster, processes []cluster.Process) string {
	var names []string
	for _, p := range processes {
		name := p.Place()
		if slices.ContainsFunc(c.ProcessesAt(name), func(q cluster.Process) bool { return !slices.Contains(processes, q) }) {
			name = string(p)
		}
		names = append(names, name)
	}
	return and(slices.Compact(names))
}
