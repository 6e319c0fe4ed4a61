package transport

import (
	"context"
	"slices"
	"sync"

	"holdout/internal/cluster"
)

// A key can be stolen, so what a peer can make a process hold is bounded by its role: a few
// connections on each lane, of which one at a time is read into a frame of bounded size.

// MaxCalls of one process are open on one lane. An honest one has more than one only for copies, or until those that it gave up have timed out.
const MaxCalls = 16

// The largest frames of a process that is no log.
const (
	smallFrameBytes = 16 << 10 // whatever has no keys or values in it
	lightFrameBytes = 8 << 20  // many small commands, or a piece of a huge answer
	// LargeFrameBytes has room for the largest command, and for the most that a store answers at once.
	LargeFrameBytes = 80 << 20
)

var largestFrames = map[cluster.Role][laneCount]int{
	cluster.RoleLog:     {MaxFrameBytes, MaxFrameBytes, MaxFrameBytes, MaxFrameBytes, MaxFrameBytes},
	cluster.RoleGateway: {Reads: lightFrameBytes, Bulk: lightFrameBytes, Heavy: LargeFrameBytes, Local: lightFrameBytes},
	cluster.RoleStore:   {Reads: LargeFrameBytes, Heavy: LargeFrameBytes, Huge: lightFrameBytes},
}

// largestFrame is what a process may send on a lane. The receiver checks it before it reads a frame.
func largestFrame(from cluster.Process, lane Lane) int {
	return max(largestFrames[from.Role()][lane], smallFrameBytes)
}

// calls is the connections that others have opened, and that were admitted.
type calls struct {
	mu   sync.Mutex
	open map[line][]*call // oldest first
}

type line struct {
	from cluster.Process
	lane Lane
}

type call struct {
	line
	hangUp   context.CancelFunc
	carrying bool // frames, which makes it the oldest of its line
}

// add makes room by hanging up on the oldest call that carries no frames. To refuse the
// new one would let connections that a cut has left behind keep an honest peer out.
func (cs *calls) add(c *call) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	open := append(cs.open[c.line], c)
	if len(open) > MaxCalls {
		oldest := slices.IndexFunc(open, func(c *call) bool { return !c.carrying })
		open[oldest].hangUp()
		open = slices.Delete(open, oldest, oldest+1)
	}
	cs.open[c.line] = open
}

// carry hangs up on the calls before one on which a frame has begun. The sender has given those up: see receiver.
func (cs *calls) carry(c *call) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if at := slices.Index(cs.open[c.line], c); at >= 0 {
		for _, earlier := range cs.open[c.line][:at] {
			earlier.hangUp()
		}
		c.carrying, cs.open[c.line] = true, slices.Delete(cs.open[c.line], 0, at)
	}
}

func (cs *calls) remove(c *call) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.open[c.line] = slices.DeleteFunc(cs.open[c.line], func(other *call) bool { return other == c }); len(cs.open[c.line]) == 0 {
		delete(cs.open, c.line)
	}
}
