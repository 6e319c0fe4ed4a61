package writeback

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// BenchmarkSorted sorts what one partition of 20 million accounts gathers in 30 s of the peak.
func BenchmarkSorted(b *testing.B) {
	const writes = 17_000
	for name, format := range map[string]string{"decimal": "r..abench:%08d", "hexadecimal": "r..a%016x"} {
		lists := New(1)
		for range writes {
			lists.Append(0, fmt.Appendf(nil, format, rand.Uint64()>>map[string]int{"decimal": 40}[name]), make([]byte, 15))
		}
		b.Run(name, func(b *testing.B) {
			var s sorter
			for b.Loop() {
				s.newest(lists.lists[0], nil, nil)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*writes), "ns/write")
		})
	}
}
