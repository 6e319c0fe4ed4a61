package meter

import (
	"math"
	"time"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/histogram"
)

const flowEvery = time.Second

// Latency costs most commands one comparison and one addition. Commands that
// arrived together are mostly answered together, and so waited exactly as long.
type Latency struct {
	wait time.Duration // of the run of commands that is not yet in total
	run  uint64

	total, earlier histogram.Waits
	earlierAt      time.Duration
	recent         Recent
}

// Recent is what makes a Flow, in a form that adds up.
type Recent struct {
	histogram.Waits
	count     uint64
	perSecond float64
}

// Flow gives the rate and the percentiles.
func (r Recent) Flow() gatewayapi.Flow {
	return gatewayapi.Flow{PerSecond: math.Round(r.perSecond), P50: r.Milliseconds(0.50 * float64(r.count)), P99: r.Milliseconds(0.99 * float64(r.count))}
}

// AddTo adds one shard's part to the sums for the gateway.
func (m *Latency) AddTo(total *histogram.Waits, recent *Recent) {
	total.Add(m.waits())
	recent.Add(m.recent.Waits)
	recent.count, recent.perSecond = recent.count+m.recent.count, recent.perSecond+m.recent.perSecond
}

// Observe counts so many commands that have waited equally long.
func (m *Latency) Observe(wait time.Duration, commands uint64) {
	if wait != m.wait {
		m.endRun()
		m.wait = wait
	}
	m.run += commands
}

func (m *Latency) endRun() {
	m.total.Observe(m.wait, m.run)
	m.run = 0
}

func (m *Latency) waits() histogram.Waits {
	m.endRun()
	return m.total
}

// Tick renews what is recent, once a second.
func (m *Latency) Tick(now time.Duration) {
	if now-m.earlierAt < flowEvery {
		return
	}
	recent, count := m.waits(), uint64(0)
	for i := range recent.Buckets {
		recent.Buckets[i] -= m.earlier.Buckets[i]
		count += recent.Buckets[i]
	}
	m.recent = Recent{recent, count, float64(count) / (now - m.earlierAt).Seconds()}
	m.earlier, m.earlierAt = m.total, now
}
