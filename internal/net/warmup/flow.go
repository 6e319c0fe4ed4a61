package warmup

import (
	"math"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/net/transport"
)

const (
	// These are the time constants with which a flow forgets its rates, and its longest gap.
	rateMemory, gapMemory = 250 * time.Millisecond, 3 * time.Second
	// A log is silent after leastSilence, or half as long again as its longest gap.
	// So each false alarm makes the next less likely, and traffic that comes in lumps raises none.
	leastSilence = 20 * time.Millisecond
	// longestGap is the most that a gap counts for. A leader's heartbeats and greetings come more often.
	longestGap = 120 * time.Millisecond
)

// traffic is bytes, or bytes a second, on the lanes that move with the lead.
type traffic struct{ bulkIn, bulkOut, readsOut float64 }

func (t traffic) total() float64 { return t.bulkIn + t.bulkOut + t.readsOut }

// flow is this process's traffic with one log.
type flow struct {
	log     cluster.Process
	counts  traffic
	atAlarm float64 // the total of counts when the last warm-up began

	// These change only when the log is heard, so a silence leaves them as they were.
	heard       time.Duration
	signs       uint64
	countsHeard traffic
	rates       traffic
	gap         time.Duration
}

func newFlow(net Network, log cluster.Process, signs uint64, now time.Duration) *flow {
	f := &flow{log: log, signs: signs, heard: now}
	f.count(net)
	f.countsHeard = f.counts
	return f
}

func (f *flow) count(net Network) {
	bulk := net.Usage(f.log, transport.Bulk)
	f.counts = traffic{float64(bulk.Delivered), float64(bulk.Sent), float64(net.Usage(f.log, transport.Reads).Sent)}
}

func (f *flow) observe(net Network, signs uint64, now time.Duration) {
	if f.count(net); signs == f.signs || now == f.heard {
		return
	}
	passed := now - f.heard
	weight := 1 - math.Exp(-float64(passed)/float64(rateMemory))
	blend := func(rate *float64, bytes float64) { *rate += weight * (max(bytes, 0)/passed.Seconds() - *rate) } // counts start again when a peer moves
	if f.gap -= time.Duration(float64(f.gap) * min(float64(passed)/float64(gapMemory), 1)); f.rates.total() >= leastRate {
		f.gap = max(f.gap, min(passed, longestGap)) // at a lower rate, the gaps are only those between two steps
	}
	blend(&f.rates.bulkIn, f.counts.bulkIn-f.countsHeard.bulkIn)
	blend(&f.rates.bulkOut, f.counts.bulkOut-f.countsHeard.bulkOut)
	blend(&f.rates.readsOut, f.counts.readsOut-f.countsHeard.readsOut)
	f.heard, f.signs, f.countsHeard = now, signs, f.counts
}

func (f *flow) hasFallenSilent(now time.Duration) bool {
	return now-f.heard > max(leastSilence, f.gap*3/2)
}
