package load

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// window is the stretch over which a p99 is taken to see whether it stays flat. A run's own p99 hides a few bad minutes.
const window = 10 * time.Second

// windows gives the p99 of each whole window between two times, in ms, rounded up to its class.
func (c course) windows(from, to time.Duration) (p99s []float64) {
	for ; from+window <= to && int((from+window)/step) <= len(c); from += window {
		var sum moment
		for _, m := range c[from/step : (from+window)/step] {
			for class, count := range m.Latencies {
				sum.Latencies[class] += count
			}
		}
		p99s = append(p99s, math.Round(10*sum.quantile(0.99))/10)
	}
	return p99s
}

// writeWindows says nothing of a run that is too short for a share of its windows to mean anything.
func (r *Report) writeWindows(b *strings.Builder) {
	const fewest = 6
	for _, e := range r.Entries {
		if p99s := slices.Sorted(slices.Values(e.Writes.Windows)); len(p99s) >= fewest {
			at := func(share float64) float64 { return p99s[int(math.Ceil(share*float64(len(p99s))))-1] }
			fmt.Fprintf(b, "In %d windows of %v at %s, the writes' p99 was at most %.1f ms in half, %.1f in 95%%, and %.1f in all.\n",
				len(p99s), window, e.Entry, at(0.5), at(0.95), at(1))
		}
	}
}
