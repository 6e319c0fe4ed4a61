package gateway

import (
	"math"
	"slices"
	"time"

	"holdout/internal/api/gatewayapi"
)

const ms = time.Millisecond

const flowEvery = time.Second

// waitMeter costs most commands one comparison and one addition. Commands that
// arrived together are mostly answered together, and so waited exactly as long.
type waitMeter struct {
	wait time.Duration // of the run of commands that is not yet in total
	run  uint64

	total, earlier Waits
	earlierAt      time.Duration
	recent         recentWaits
}

// recentWaits is what makes a Flow, in a form that adds up.
type recentWaits struct {
	Waits
	count     uint64
	perSecond float64
}

func (r recentWaits) flow() Flow {
	return Flow{PerSecond: math.Round(r.perSecond), P50: r.Milliseconds(0.50 * float64(r.count)), P99: r.Milliseconds(0.99 * float64(r.count))}
}

func (m *waitMeter) addTo(total *Waits, recent *recentWaits) {
	total.Add(m.waits())
	recent.Add(m.recent.Waits)
	recent.count, recent.perSecond = recent.count+m.recent.count, recent.perSecond+m.recent.perSecond
}

func (m *waitMeter) observe(wait time.Duration) {
	if wait != m.wait {
		m.endRun()
		m.wait = wait
	}
	m.run++
}

func (m *waitMeter) endRun() {
	bucket, _ := slices.BinarySearch(gatewayapi.WaitBounds[:], m.wait)
	m.total.Buckets[bucket] += m.run
	m.total.Seconds += float64(m.run) * m.wait.Seconds()
	m.run = 0
}

func (m *waitMeter) waits() Waits {
	m.endRun()
	return m.total
}

func (m *waitMeter) tick(now time.Duration) {
	if now-m.earlierAt < flowEvery {
		return
	}
	recent, count := m.waits(), uint64(0)
	for i := range recent.Buckets {
		recent.Buckets[i] -= m.earlier.Buckets[i]
		count += recent.Buckets[i]
	}
	m.recent = recentWaits{recent, count, float64(count) / (now - m.earlierAt).Seconds()}
	m.earlier, m.earlierAt = m.total, now
}

// timeAnswer counts a command that went to the cluster, or was given up.
func (r *relay) timeAnswer(answered *request) {
	meter := &r.readWaits
	if answered.write {
		meter = &r.writeWaits
	}
	meter.observe(r.now - answered.came)
}
