// Package histogram has the form in which a process's status gives waiting times.
package histogram

import (
	"math"
	"slices"
	"time"
)

const ms = time.Millisecond

// Bounds are the upper ends of a Waits' buckets, but for the last, which has none.
var Bounds = [...]time.Duration{
	1 * ms, 2 * ms, 3 * ms, 5 * ms, 7 * ms, 10 * ms, 15 * ms, 20 * ms, 25 * ms, 30 * ms, 35 * ms, 40 * ms, 45 * ms, 50 * ms,
	60 * ms, 70 * ms, 80 * ms, 90 * ms, 100 * ms, 125 * ms, 150 * ms, 200 * ms, 300 * ms, 500 * ms, 750 * ms,
	1000 * ms, 1500 * ms, 2000 * ms, 3000 * ms, 5000 * ms, 10000 * ms,
}

// Waits counts waits by their length.
type Waits struct {
	Buckets [len(Bounds) + 1]uint64 `json:"buckets"`
	Seconds float64                 `json:"seconds"` // the sum
}

// Observe counts some waits of one length.
func (w *Waits) Observe(wait time.Duration, count uint64) {
	bucket, _ := slices.BinarySearch(Bounds[:], wait)
	w.Buckets[bucket] += count
	w.Seconds += float64(count) * wait.Seconds()
}

// Add merges another histogram into this one.
func (w *Waits) Add(more Waits) {
	for i, n := range more.Buckets {
		w.Buckets[i] += n
	}
	w.Seconds += more.Seconds
}

// Milliseconds estimates the wait with the given rank.
func (w Waits) Milliseconds(rank float64) float64 {
	var lower time.Duration
	for i, upper := range Bounds {
		n := float64(w.Buckets[i])
		if rank <= n {
			return math.Round((float64(lower)+float64(upper-lower)*rank/max(n, 1))/float64(ms)*10) / 10
		}
		rank, lower = rank-n, upper
	}
	return float64(lower / ms)
}
