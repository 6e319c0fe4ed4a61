package gatewayapi

import (
	"math"
	"time"
)

const ms = time.Millisecond

// WaitBounds are the upper ends of a Waits' buckets, but for the last, which has none.
var WaitBounds = [...]time.Duration{
	1 * ms, 2 * ms, 3 * ms, 5 * ms, 7 * ms, 10 * ms, 15 * ms, 20 * ms, 25 * ms, 30 * ms, 35 * ms, 40 * ms, 45 * ms, 50 * ms,
	60 * ms, 70 * ms, 80 * ms, 90 * ms, 100 * ms, 125 * ms, 150 * ms, 200 * ms, 300 * ms, 500 * ms, 750 * ms,
	1000 * ms, 1500 * ms, 2000 * ms, 3000 * ms, 5000 * ms, 10000 * ms,
}

// Waits counts commands by their time from reaching the socket to their reply, with any time for which they lay unread.
type Waits struct {
	Buckets [len(WaitBounds) + 1]uint64 `json:"buckets"`
	Seconds float64                     `json:"seconds"` // the sum
}

// Flow describes the commands that were answered in the last second or so.
type Flow struct {
	PerSecond float64 `json:"per_second"`
	P50       float64 `json:"p50_ms"` // interpolated within a bucket
	P99       float64 `json:"p99_ms"`
}

// Add merges another histogram into this one.
func (w *Waits) Add(more Waits) {
	for i, n := range more.Buckets {
		w.Buckets[i] += n
	}
	w.Seconds += more.Seconds
}

// Milliseconds estimates the wait of the command with the given rank.
func (w Waits) Milliseconds(rank float64) float64 {
	var lower time.Duration
	for i, upper := range WaitBounds {
		n := float64(w.Buckets[i])
		if rank <= n {
			return math.Round((float64(lower)+float64(upper-lower)*rank/max(n, 1))/float64(ms)*10) / 10
		}
		rank, lower = rank-n, upper
	}
	return float64(lower / ms)
}
