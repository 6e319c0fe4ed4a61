package gateway

import (
	"math"
	"slices"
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
	return Flow{PerSecond: math.Round(r.perSecond), P50: r.milliseconds(0.50 * float64(r.count)), P99: r.milliseconds(0.99 * float64(r.count))}
}

func (w *Waits) add(more Waits) {
	for i, n := range more.Buckets {
		w.Buckets[i] += n
	}
	w.Seconds += more.Seconds
}

func (m *waitMeter) addTo(total *Waits, recent *recentWaits) {
	total.add(m.waits())
	recent.add(m.recent.Waits)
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
	bucket, _ := slices.BinarySearch(WaitBounds[:], m.wait)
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

// milliseconds estimates the wait of the command with the given rank.
func (w Waits) milliseconds(rank float64) float64 {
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

// timeAnswer counts a command that went to the cluster, or was given up.
func (r *relay) timeAnswer(answered *request) {
	meter := &r.readWaits
	if answered.write {
		meter = &r.writeWaits
	}
	meter.observe(r.now - answered.came)
}
