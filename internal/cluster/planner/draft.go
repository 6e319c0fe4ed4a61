package planner

import (
	"fmt"
	"strings"

	"holdout/internal/cluster"
)

// draft is the next layout in the making, with what it does in words.
type draft struct {
	next  *cluster.Cluster
	deeds []string
}

func (d *draft) did(format string, args ...any) {
	d.deeds = append(d.deeds, fmt.Sprintf(format, args...))
}

// finish gives nil if nothing was done.
func (d *draft) finish() (next *cluster.Cluster, what string) {
	if len(d.deeds) == 0 {
		return nil, ""
	}
	d.next.Version++
	return d.next, strings.Join(d.deeds, "; ")
}
