package machine

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"holdout/internal/clock"
)

const (
	// The median of starvationWindows spans a second, and a single pause fills only one window however long it is.
	starvationWindow, starvationWindows = 200 * time.Millisecond, 5
	// ownDelay is how long Go lets one goroutine keep a core. A timer that is late by less shows only the process's own work.
	ownDelay = 10 * time.Millisecond
	// leastWanted is five of the kernel's ticks. Fewer give no share worth the name.
	leastWanted = 50 * time.Millisecond
)

// Starvation measures for how much of the time this process is kept from running. A quota or a pause stops it for
// long enough to show in its timers. A hypervisor may take the cores in shorter turns, which the kernel counts as steal.
type Starvation struct{ percent, stolen atomic.Uint32 }

// Percent is the share of the last second. It is zero unless Run runs.
func (s *Starvation) Percent() uint8 { return uint8(s.percent.Load()) }

// Stolen is the percentage that steal alone accounts for.
func (s *Starvation) Stolen() uint8 { return uint8(s.stolen.Load()) }

// Run measures until ctx ends.
func (s *Starvation) Run(ctx context.Context) { s.run(ctx, clock.Sleep, readCPUTimes) }

func (s *Starvation) run(ctx context.Context, sleep func(context.Context, time.Duration) bool, read func() cpuTimes) {
	var shares, steals [starvationWindows]float64
	median := func(of []float64) uint32 { return uint32(100 * slices.Sorted(slices.Values(of))[len(of)/2]) }
	for n, before := 0, read(); ctx.Err() == nil; n++ {
		late, after := lateShare(ctx, sleep), read()
		stolen := after.stolenSince(before)
		shares[n%len(shares)], steals[n%len(steals)], before = max(late, stolen), stolen, after
		s.percent.Store(median(shares[:]))
		s.stolen.Store(median(steals[:]))
	}
}

// lateShare sleeps through one window in steps of random length, since a steady one could fall in step with a quota.
func lateShare(ctx context.Context, sleep func(context.Context, time.Duration) bool) float64 {
	const shortest, spread = 5 * time.Millisecond, 20 * time.Millisecond
	var late, passed time.Duration
	for passed < starvationWindow {
		began, step := time.Now(), shortest+rand.N(spread)
		if !sleep(ctx, step) {
			return 0
		}
		took := time.Since(began)
		late, passed = late+max(0, took-step-ownDelay), passed+took
	}
	return float64(late) / float64(passed)
}

// cpuTimes are sums over the machine's cores since it started. Wanted includes stolen.
type cpuTimes struct{ wanted, stolen time.Duration }

// readCPUTimes gives zero where there is no /proc/stat.
func readCPUTimes() cpuTimes {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return cpuTimes{}
	}
	stat, err := proc.Stat()
	if err != nil {
		return cpuTimes{}
	}
	t, duration := stat.CPUTotal, func(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
	return cpuTimes{duration(t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ + t.Steal), duration(t.Steal)}
}

func (t cpuTimes) stolenSince(before cpuTimes) float64 {
	if t.wanted-before.wanted < leastWanted {
		return 0
	}
	return min(1, max(0, float64(t.stolen-before.stolen)/float64(t.wanted-before.wanted)))
}
