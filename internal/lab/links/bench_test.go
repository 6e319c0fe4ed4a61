package links

import (
	"io"
	"slices"
	"testing"
	"time"
)

// BenchmarkRoundTrip reports how much longer than asked a round trip takes.
func BenchmarkRoundTrip(b *testing.B) {
	const roundTrip = 6 * time.Millisecond
	caller, callee := newWorld(b, roundTrip).connect("a", "b")
	go io.Copy(callee, callee)
	var excess []time.Duration
	for b.Loop() {
		began := time.Now()
		caller.send("x")
		caller.expect("x")
		excess = append(excess, time.Since(began)-roundTrip)
	}
	slices.Sort(excess)
	b.ReportMetric(float64(excess[len(excess)/2].Microseconds()), "p50-excess-µs")
	b.ReportMetric(float64(excess[len(excess)*99/100].Microseconds()), "p99-excess-µs")
}

// BenchmarkStream fills one connection over the demo's longest link.
func BenchmarkStream(b *testing.B) {
	caller, callee := newWorld(b, 66*time.Millisecond).connect("a", "b")
	go io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{callee}, make([]byte, 1<<20))
	frame := make([]byte, 64<<10)
	b.SetBytes(int64(len(frame)))
	for b.Loop() {
		if _, err := caller.Write(frame); err != nil {
			b.Fatal(err)
		}
	}
}
