package admission

import (
	"math"
	"time"

	"holdout/internal/gateway/fifo"
)

// Terms are what tells one window from another.
type Terms struct {
	// Target is the length of the queue that the window may keep in the cluster.
	Target time.Duration
	// Start is the bytes that the window has on trust, while no answer is late.
	Start int
	// HalfLife is how fast it forgets what the cluster has carried. Zero is at once.
	HalfLife time.Duration
	// Stretches means that on a long link the target is a round trip, so that the window opens as quickly there.
	Stretches bool
}

// The windows share links, stores and cores. Where they compete, the one with the shorter target makes way.
const WriteDelayTarget, ReadDelayTarget, largeDelayTarget = 100 * time.Millisecond, 50 * time.Millisecond, 20 * time.Millisecond

// The terms of the four kinds of window.
var (
	Writes = Terms{Target: WriteDelayTarget, Start: 512 << 10, HalfLife: 500 * time.Millisecond, Stretches: true}
	Reads  = Terms{Target: ReadDelayTarget, Start: 512 << 10, HalfLife: 500 * time.Millisecond, Stretches: true}
	Large  = Terms{Target: largeDelayTarget, Start: 512 << 10, HalfLife: 200 * time.Millisecond}
	Stores = Terms{Target: time.Second, Start: 300 << 10}
)

const (
	// LeastWindow is the bytes that each window of a gateway has, however late its answers are.
	LeastWindow = 32 << 10
	// distrustFor is how long a late answer counts.
	distrustFor = 2 * time.Second
	// stillAfter is how much longer than its latency a path must go without an answer to be out of service.
	stillAfter = 200 * time.Millisecond
	// A window that has been full, and slow for slowFor, is halved at the next whole probeEvery of the log's time.
	probeEvery, slowFor = time.Second, 300 * time.Millisecond
	// Only one probe in rareProbes is made while the latency is known to be inherent, since each then costs throughput.
	rareProbes = 5
	// mostInherent bounds what a probe can find, since a stall may have met it.
	mostInherent = 500 * time.Millisecond
	// gathering is more than a command that has been admitted waits for its batch.
	gathering = 10 * time.Millisecond
)

// Window bounds the prices of the commands that are under way, so that the excess waits at the gateway, where it can
// still be refused with certainty. They may be what was answered within the horizon, and a little more. The horizon is a
// round trip and the target. So the window grows while answers take less than that, and shrinks while they take more.
//
// Answers can also be slow for a reason that no window cures, such as a busy machine, and the window would then starve.
// So a full window that stays slow is halved for one round trip, and the horizon is at least half as much again as the latency
// that remains. If the queue was its own, that latency is half the horizon, and nothing changes. All gateways
// do this at the same instants, or each would take the others' queue for a slow machine.
type Window struct {
	Terms
	least    int
	underWay int
	answers  fifo.Queue[answered] // within the horizon
	recent   int                  // their sum
	proven   int                  // the most that this has been, fading with the half-life
	pinned   int                  // see Pin
	haste    float64              // the part of the target that the clients' timeouts do not leave

	lowest, network time.Duration // the shortest latency, and the leader's word for it; zero if unknown
	smoothed        time.Duration
	inherent        time.Duration // the latency that halving did not remove
	trusted         bool          // no answer has been late for distrustFor

	movedAt, lateAt, promptAt, fullAt, tickedAt time.Duration

	probe      time.Duration // the log's time, in units of probeEvery
	halvedAt   time.Duration // zero unless it is halved
	halvedFor  int           // its limit meanwhile
}

// answered is the bytes of the answers from one time until the next entry's.
type answered struct {
	at    time.Duration
	bytes int
}

// NewWindow gives one that always has room for so many bytes.
func NewWindow(terms Terms, least int) Window {
	return Window{Terms: terms, least: least, trusted: true}
}

// Limit is how many bytes may be under way now. The command that fills the window may pass it, so an empty one admits any.
func (w *Window) Limit() int {
	switch {
	case w.halvedAt != 0:
		return w.halvedFor
	case w.pinned != 0:
		return w.pinned
	case w.trusted:
		return w.proven + max(w.Start, w.least)
	}
	return w.proven + int(math.Ceil(float64(w.least)*(1-w.haste)))
}

// Full reports that no further command should set out.
func (w *Window) Full() bool { return w.underWay >= w.Limit() }

// UnderWay is the bytes that have been added and have not returned.
func (w *Window) UnderWay() int { return w.underWay }

// Opening reports that commands wait only for the window to grow.
func (w *Window) Opening() bool { return w.trusted && w.pinned == 0 && w.Full() }

// Slow reports that answers have lately taken most of a round trip and the target, or more.
func (w *Window) Slow() bool { return w.movedAt-w.promptAt >= slowFor }

// RoundTrip is the latency without a queue, or zero if that is not known. Every answer may have stood in one, so the network's word counts too.
func (w *Window) RoundTrip() time.Duration {
	if w.network == 0 {
		return w.lowest
	}
	return min(w.lowest, w.network)
}

// Horizon is the latency at which the window neither grows nor shrinks.
func (w *Window) Horizon() time.Duration { return max(w.aim(), w.inherent*3/2) }

// aim is the horizon while nothing else slows the answers.
func (w *Window) aim() time.Duration {
	trip, target := w.RoundTrip(), w.Target
	if w.Stretches {
		target = max(target, trip)
	}
	return trip + time.Duration(float64(target)*(1-w.haste))
}

// MovedAt is when the window last had an answer, or nothing to wait for.
func (w *Window) MovedAt() time.Duration { return w.movedAt }

// Still reports a path that has stopped answering.
func (w *Window) Still(now time.Duration) bool {
	return now-w.movedAt > max(w.lowest, min(w.smoothed, time.Second))+stillAfter
}

// SetNetworkFloor tells what the network alone adds to a write.
func (w *Window) SetNetworkFloor(floor time.Duration) { w.network = floor }

// ForgetFloor is for when the shortest latency may have changed.
func (w *Window) ForgetFloor() { w.lowest = 0 }

// SetHaste lowers the target by a part of it: see [Timeouts.Haste].
func (w *Window) SetHaste(haste float64) { w.haste = haste }

// Pin overrules the limit, unless bytes is zero.
func (w *Window) Pin(bytes int) { w.pinned = bytes }

// Add counts bytes as under way. Negative ones leave without an answer, and prove nothing.
func (w *Window) Add(bytes int) { w.underWay += bytes }

// Answered takes back the bytes of commands that were sent together.
func (w *Window) Answered(bytes int, sentAt, now time.Duration) {
	latency := max(now-sentAt, 1)
	if w.halvedAt != 0 && sentAt > w.halvedAt+gathering {
		if w.halvedAt = 0; latency > w.smoothed*3/4 {
			w.inherent = min(latency, w.RoundTrip()+mostInherent)
		} else {
			w.inherent = min(w.inherent, latency) * 3 / 4
		}
	}
	w.observe(latency, now)
	w.underWay -= bytes
	// Late answers are summed over their latency, and scaled to the horizon. A shorter sum could hold one whole clump of
	// them, and a window whose commands leave and return together would never shrink.
	bytes = int(float64(bytes) * min(float64(w.Horizon())/float64(latency), 1))
	w.expire(now)
	if q := &w.answers; q.Len() == 0 || now-q.At(q.Tail-1).at > w.Target/32 {
		q.Push(answered{at: now})
	}
	w.answers.At(w.answers.Tail - 1).bytes += bytes
	w.recent += bytes
	w.proven = max(w.proven, w.recent)
}

func (w *Window) observe(latency, now time.Duration) {
	if w.lowest == 0 || latency < w.lowest {
		w.lowest = latency
	}
	w.smoothed += (latency - w.smoothed) / 8
	w.inherent, w.movedAt = min(w.inherent, max(w.smoothed, latency)), now
	if w.smoothed < w.aim()*3/4 {
		w.promptAt = now
	}
	if latency > w.aim() {
		w.lateAt, w.trusted = now, false
	}
}

func (w *Window) expire(now time.Duration) {
	for horizon := max(w.Horizon(), w.smoothed); w.answers.Len() > 0 && now-w.answers.First().at > horizon; w.answers.Pop() {
		w.recent -= w.answers.First().bytes
	}
}

// Tick must be called every few milliseconds. An outage says nothing of what the path carries,
// and a window that faded meanwhile would be smallest just when it has a backlog to carry.
func (w *Window) Tick(now time.Duration) {
	if w.underWay == 0 {
		w.movedAt = now
	}
	if w.expire(now); w.HalfLife == 0 {
		w.proven = w.recent
	} else if !w.Still(now) {
		w.proven = max(w.recent, int(float64(w.proven)*math.Exp2(-float64(now-w.tickedAt)/float64(w.HalfLife))))
	}
	w.trusted, w.tickedAt = w.trusted || now-w.lateAt > distrustFor, now
}

// Probe follows Tick, for a window that must not starve. It is wanted if commands are waiting for it.
func (w *Window) Probe(wanted bool, logTime, now time.Duration) {
	if wanted {
		w.fullAt = now
	} else if w.underWay == 0 {
		w.halvedAt, w.promptAt = 0, now
	}
	due := logTime/probeEvery != w.probe && (w.inherent < w.aim() || logTime/probeEvery%rareProbes == 0)
	if w.probe = logTime / probeEvery; due && w.halvedAt == 0 && now-w.fullAt < slowFor && w.Slow() {
		w.halvedAt, w.halvedFor = now, max(min(w.underWay, w.Limit())/2, 1)
	}
}
