package voting

import (
	"slices"
	"time"
)

// Measurements are what a site's process knows and the core cannot see for itself.
// The core times round trips, lost probes and syncs on its own.
type Measurements struct {
	// Capacity has the links to sites and entry points on which a limit has been seen.
	Capacity map[Host]Capacity
	// Unproven is the places whose links have not lately been seen to carry the load, with or without a known limit.
	Unproven HostSet
	// Gateways is the entry points at which a gateway is in touch with this site, both ways.
	Gateways HostSet
	// GatewayTrips is the round trip to the nearest of those gateways, where it is known.
	GatewayTrips map[Host]time.Duration
	// Demand is known to a leader. While it is zero, the last leader's word stands.
	Demand Demand
	// PeakLog is the highest Demand.Log of about the last day, or zero if that is not known.
	PeakLog uint64
}

// Capacity is what a link carries from this site and to it, in bytes a second. Zero is no known limit.
type Capacity struct{ Out, In uint64 }

// Demand is the bytes a second that small writes took when they were last served without waiting.
// A flood does not raise it to what the links carry.
type Demand struct {
	Log      uint64 // from the leader to each other site
	Requests uint64 // from the busiest entry point to the leader
	Replies  uint64 // and back
}

// SetMeasurements replaces the last ones. The core keeps the map, and does not modify it.
func (n *Node) SetMeasurements(m Measurements) {
	if m.Demand == (Demand{}) {
		m.Demand = n.measured.Demand
	}
	n.measured = m
}

// Demand is the latest that a leader has measured.
func (n *Node) Demand() Demand { return n.measured.Demand }

// syncTimes is how long a host's last two syncs took. A single stall is over once it ends, but a slow disk is not.
type syncTimes struct{ last, before, ended time.Duration }

// syncMemory is how long an idle disk keeps its reputation.
const syncMemory = 10 * time.Second

// add takes in how long the oldest write of a sync waited. Its wait for the sync before does not count.
func (s *syncTimes) add(waited, now time.Duration) {
	*s = syncTimes{min(waited, now-s.ended), s.last, now}
}

// latency takes in how long the oldest unsynced write has been waiting.
func (s *syncTimes) latency(now, waiting time.Duration) time.Duration {
	if waiting == 0 && now-s.ended > syncMemory {
		return 0
	}
	return max(min(waiting, now-s.ended), min(s.last, s.before))
}

// loss is the share of recent probes that got no timely answer. Losses come in bursts, so
// what counts is a peak that falls slowly: a bad link must not look sound between two of them.
type loss struct{ mean, peak float64 }

const (
	// lateAnswer is how much later than the quickest an answer may be. Over TCP, a lost packet shows only as such a delay.
	lateAnswer = 300 * time.Millisecond
	// outage is a silence that is too long to be a run of lost packets.
	outage      = 2 * time.Second
	lossSamples = 32
	worstLoss   = 0.4 // so that a link which has been mended is trusted again within seconds
)

// add takes in one probe, less the answers that have come since the last.
func (l *loss) add(missed int) {
	l.mean = min(worstLoss, max(0, l.mean+(float64(missed)-l.mean)/lossSamples))
	l.peak = max(l.mean, l.peak-0.005)
}

// resends counts the answers that came as late as a resent packet would, after one that came promptly. A link that loses
// a twentieth of its packets seldom makes a probe late enough to count as lost, but does this every few seconds.
type resends struct {
	count float64
	at    time.Duration
	late  bool
	stall time.Duration // when one ended that has yet to be judged, or zero
}

const (
	resendDelay = 170 * time.Millisecond // a little under TCP's least timeout
	stall       = 600 * time.Millisecond // two of them in a row, which counts for all that are remembered, unless a host paused
	stallNews   = time.Second            // how long before or after its end that may become known
	// One is forgotten in each resendMemory, so a host that pauses now and then never adds up to manyResends.
	resendMemory             = 8 * time.Second
	manyResends, mostResends = 3, 8
)

// add takes in how much later than the quickest an answer came.
func (r *resends) add(delay, now time.Duration) {
	r.count, r.at = max(0, r.count-float64(now-r.at)/float64(resendMemory)), now
	if delay >= resendDelay && !r.late {
		if r.count = min(r.count+1, mostResends); delay >= stall && delay <= outage {
			r.stall = now
		}
	}
	r.late = delay >= resendDelay || r.late && delay >= resendDelay/2
}

// judgeStall holds a stall against a link only if both ends ran meanwhile. A site that paused shows a gap
// in the times of its probes, which a link only delays. A witness that paused is late for every site.
func (n *Node) judgeStall(h Host) {
	l := n.links[h]
	ended := l.resends.stall
	if ended == 0 || n.awake < ended+stallNews {
		return
	}
	l.resends.stall = 0
	if woke := max(n.woke, l.woke); woke != 0 && woke >= ended-stallNews || n.cfg.Witnesses.Has(h) && !n.promptElsewhere(h) {
		return
	}
	l.resends.count = mostResends
}

// SlightLoss is the percentage of one lost probe. It is the least that a site tells of a link that keeps resending.
const SlightLoss = 100 / lossSamples

// DoubtfulLoss is the least that a site tells of a link on which no promise should count. It is far too little to cost
// a seat or the lead, and every release reads it so.
const DoubtfulLoss = SlightLoss + 1

// lossTo is the percentage of loss that this site tells of a link. If most of its links are late alike,
// the cause may be a busy machine. But only a site that has itself been held up has that excuse.
func (n *Node) lossTo(h Host) uint8 {
	l := n.links[h]
	percent := uint8(100 * l.loss.peak)
	if l.resends.count < manyResends {
		return percent
	}
	others := n.hears() & n.others().without(h)
	prompt := others.where(func(other Host) bool { return n.links[other].resends.count == 0 })
	if 2*prompt.Len() <= others.Len() && !n.runsSmoothly() {
		return percent
	}
	// A witness cannot tell of its own end. One that keeps pausing is no more to be counted on than its links.
	if n.cfg.Witnesses.Has(h) && (n.runsSmoothly() || n.promptElsewhere(h)) {
		return max(percent, DoubtfulLoss)
	}
	return max(percent, SlightLoss)
}

// falter is a gap between ticks that shows a busy machine. It is slight, since a log's
// ticks get their turn on a core far sooner than its messages do.
const falter = 3 * TickEvery / 2

// runsSmoothly reports that this site has not been held up for as long as any resend is remembered.
func (n *Node) runsSmoothly() bool {
	return n.faltered == 0 || n.awake-n.faltered > mostResends*resendMemory
}

// promptElsewhere reports that another site sees no loss to a witness, which so does not pause. It cannot tell of its own end, as a site does.
func (n *Node) promptElsewhere(witness Host) bool {
	return n.cfg.Sites.where(func(site Host) bool {
		theirs := n.gossip(site)
		return theirs != nil && theirs.Reach.Hears.Has(witness) && slices.ContainsFunc(theirs.Reach.Links, func(l Link) bool { return l.To == witness && l.Loss == 0 })
	}) != 0
}
