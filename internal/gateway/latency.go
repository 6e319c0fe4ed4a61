package gateway

import (
	"math"
	"time"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/histogram"
)

const ms = time.Millisecond

const flowEvery = time.Second

// latencyMeter costs most commands one comparison and one addition. Commands that
// arrived together are mostly answered together, and so waited exactly as long.
type latencyMeter struct {
	wait time.Duration // of the run of commands that is not yet in total
	run  uint64

	total, earlier histogram.Waits
	earlierAt      time.Duration
	recent         recentLatencies
}

// recentLatencies is what makes a Flow, in a form that adds up.
type recentLatencies struct {
	histogram.Waits
	count     uint64
	perSecond float64
}

func (r recentLatencies) flow() gatewayapi.Flow {
	return gatewayapi.Flow{PerSecond: math.Round(r.perSecond), P50: r.Milliseconds(0.50 * float64(r.count)), P99: r.Milliseconds(0.99 * float64(r.count))}
}

func (m *latencyMeter) addTo(total *histogram.Waits, recent *recentLatencies) {
	total.Add(m.waits())
	recent.Add(m.recent.Waits)
	recent.count, recent.perSecond = recent.count+m.recent.count, recent.perSecond+m.recent.perSecond
}

func (m *latencyMeter) observe(wait time.Duration) {
	if wait != m.wait {
		m.endRun()
		m.wait = wait
	}
	m.run++
}

func (m *latencyMeter) endRun() {
	m.total.Observe(m.wait, m.run)
	m.run = 0
}

func (m *latencyMeter) waits() histogram.Waits {
	m.endRun()
	return m.total
}

func (m *latencyMeter) tick(now time.Duration) {
	if now-m.earlierAt < flowEvery {
		return
	}
	recent, count := m.waits(), uint64(0)
	for i := range recent.Buckets {
		recent.Buckets[i] -= m.earlier.Buckets[i]
		count += recent.Buckets[i]
	}
	m.recent = recentLatencies{recent, count, float64(count) / (now - m.earlierAt).Seconds()}
	m.earlier, m.earlierAt = m.total, now
}

// timeAnswer counts a command that went to the cluster, or was given up.
func (sh *shard) timeAnswer(answered *request) {
	meter := &sh.readLatency
	if answered.Write {
		meter = &sh.writeLatency
		sh.lateness.observe(sh.now-answered.Came, 1+uint64(answered.Merged))
	}
	meter.observe(sh.now - answered.Came)
	meter.run += uint64(answered.Merged)
}
