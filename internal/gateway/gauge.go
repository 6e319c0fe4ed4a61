package gateway

import "time"

const (
	gaugeEvery = 250 * time.Millisecond
	// gaugeStreak samples must agree, so that a burst is not taken for overload.
	gaugeStreak = 4
	// gaugeOutage samples without an answer are an outage, and the gaugeGrace after it do not
	// count: its backlog is long, and a new leader's stores are slow until their caches fill.
	gaugeOutage, gaugeGrace = 3, 20
	// A queue this short is never overload.
	gaugeFloor = 2 * maxQueued
)

// gauge detects a queue that moves, but too slowly. Left to grow, it would
// spend all the cluster's work on commands that are about to pass their deadline.
// A queue that stands still is an outage instead: its commands wait for a leader.
type gauge struct {
	answered int     // since the last sample
	rate     float64 // answers a sample, smoothed
	streak   int
	limit    int
	still    int // samples in a row for which the queue has stood still
	grace    int // samples left that do not count
}

// sample is called every gaugeEvery, with the time in which the queue should drain.
func (g *gauge) sample(queued int, drain time.Duration) {
	g.rate += (float64(g.answered) - g.rate) / 2
	g.limit = max(gaugeFloor, int(g.rate*float64(drain)/float64(gaugeEvery)))
	if g.still++; g.answered > 0 || queued == 0 {
		g.still = 0
	}
	if g.grace = max(g.grace-1, 0); g.still >= gaugeOutage {
		g.grace = gaugeGrace
	}
	// Half the limit, because refusing holds the queue just under the whole.
	if g.answered > 0 && g.grace == 0 && queued > g.limit/2 {
		g.streak++
	} else {
		g.streak = 0
	}
	g.answered = 0
}

// window is how many commands to have under way: what is answered in a second. More
// would only wait at the leader, and there a deadline makes them UNKNOWN.
func (g *gauge) window(most int) int {
	return min(max(int(g.rate*float64(time.Second/gaugeEvery)), maxQueued), most)
}

func (g *gauge) overloaded(queued int) bool { return g.streak >= gaugeStreak && queued >= g.limit }
