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
			sum.addLatencies(m)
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
			at := func(share float64, format string) string {
				if p99 := p99s[int(math.Ceil(share*float64(len(p99s))))-1]; p99 < milliseconds(longestWait) {
					return fmt.Sprintf(format, p99)
				}
				return "unbounded" // since over 1% were given up
			}
			fmt.Fprintf(b, "In %d windows of %v at %s, the writes' p99 was %s in half, %s in 95%%, and %s in all.\n",
				len(p99s), window, e.Entry, at(0.5, "at most %.1f ms"), at(0.95, "%.1f"), at(1, "%.1f"))
		}
	}
}
