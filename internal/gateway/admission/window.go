package admission

import (
	"math"
	"time"
)

const (
	// Both paths share links, stores and cores. Reads tolerate less delay there, so they make way for writes.
	// Both are above what busy cores, or the loss of a site, add to a latency: a smaller window would not help against those.
	// They come down while clients are timing out.
	ReadDelayTarget, WriteDelayTarget = 100 * time.Millisecond, 150 * time.Millisecond
	// The ceiling of a window lies between these.
	leastCeiling, mostCeiling = 8 << 10, 64 << 10
	// minPeriod is the shortest time between two changes of a window.
	minPeriod     = 50 * time.Millisecond
	periodsInVain = 2
	rateEvery     = 250 * time.Millisecond
	// stillAfter is how much longer than its floor a path must go without an answer to be out of service.
	stillAfter = 200 * time.Millisecond
	// usualOverhead is how much of a latency beyond the network's is believed to be work, and not a queue, without proof.
	usualOverhead = 20 * time.Millisecond
	// A window that has shrunk by futileFactor, while the latency stayed within a quarter of what it was, has not caused that latency.
	futileFactor = 4
	// hasteFutileFor is how long a window then keeps to its usual target, whatever its clients' timeouts.
	hasteFutileFor = 5 * time.Second
	// A raised floor is put to the test every drainEvery, for drainPeriods, unless that would leave it fewer than periodsBetweenDrains: see ProbeFloor.
	drainEvery, drainPeriods, periodsBetweenDrains = 5 * time.Second, 3, 6
)

// Window is how many commands a path may have under way. It is as large as it can be
// without a standing queue in the cluster, so that what the gateway admits is answered
// quickly, and the rest waits here, where it can still be dropped or refused with certainty.
//
// It goes by the shortest latency of each period. A pause delays some answers, but
// only a standing queue delays them all.
type Window struct {
	target time.Duration // of that queue
	size   float64       // zero for no limit but the ceiling
	spare  bool          // it could still shrink
	floor  time.Duration // the latency without a queue; zero if unknown
	haste  float64       // the part of the target that the clients' timeouts do not leave

	// The floor is the lowest latency that has been seen, but no more than the network's and the overhead together.
	// The lowest alone would not do: after a change of leader under load, every answer may have stood in a queue.
	lowest, network, overhead time.Duration

	shrunkFrom       int           // what was under way when the window began to shrink steadily, or zero
	shrunkAt         time.Duration // the latency then
	hasteFutileUntil time.Duration

	drainRound time.Duration // the cluster's time, in units of drainEvery
	draining   int           // periods to go
	adjusted   int           // periods since then

	began    time.Duration // the period
	shortest time.Duration // in it, or zero
	peak     int           // of the commands under way in it
	delayed  int           // periods in a row with a standing queue
	inVain   int           // periods in a row with the least window and too much delay

	moved    time.Duration // when it last had an answer, or nothing to wait for
	answered int           // since rateAt
	rateAt   time.Duration
	rate     float64 // answers a second, smoothed
}

// NewWindow gives one that aims at a standing queue of the target's length.
func NewWindow(target time.Duration) Window { return Window{target: target} }

// Floor is the latency without a queue, or zero if that is not known.
func (w *Window) Floor() time.Duration { return w.floor }

// Rate is the answers a second.
func (w *Window) Rate() float64 { return w.rate }

// CanShrink reports that the window is larger than its least.
func (w *Window) CanShrink() bool { return w.spare }

// Queueing reports that the cluster has had a standing queue for some periods.
func (w *Window) Queueing() bool { return w.delayed >= periodsInVain }

// MovedAt is when the path last had an answer, or nothing to wait for.
func (w *Window) MovedAt() time.Duration { return w.moved }

// SetSize overrules the window until its next period ends.
func (w *Window) SetSize(commands int) { w.size = float64(commands) }

// SetNetworkFloor tells what the network alone adds to a write.
func (w *Window) SetNetworkFloor(floor time.Duration) { w.network = floor }

// SetHaste lowers the target by a part of it: see [Timeouts.Haste].
func (w *Window) SetHaste(haste float64) { w.haste = haste }

// Observe takes in the answers to so many commands. Their latency is zero if it is not known.
func (w *Window) Observe(commands int, latency, now time.Duration) {
	w.answered, w.moved = w.answered+commands, now
	if latency > 0 && (w.shortest == 0 || latency < w.shortest) {
		w.shortest = latency
	}
}

// Ceiling is what is answered in a second. It bounds what is sent to a leader that has just died.
func (w *Window) Ceiling() int { return min(max(int(w.rate), leastCeiling), mostCeiling) }

// Limit is how many commands may be under way now.
func (w *Window) Limit() int {
	if w.size == 0 {
		return w.Ceiling()
	}
	if w.draining > 0 {
		return min(int(w.size), w.Ceiling()) / futileFactor
	}
	return min(int(w.size), w.Ceiling())
}

// Tick keeps the window from going under least, which is too little to be the cause of a queue.
// If the latency stays high even so, it is the way that has become longer, unless the
// gateway's other path is pressing on it.
func (w *Window) Tick(underWay, least int, otherPresses bool, now time.Duration) {
	if w.peak = max(w.peak, underWay); underWay == 0 {
		w.moved = now
	}
	w.measureRate(now)
	if w.shortest == 0 || now-w.began < max(minPeriod, w.shortest) {
		return
	}
	if w.draining > 0 {
		was := w.floor
		if w.findFloor(); w.floor < was {
			w.size *= float64(w.floor+w.target) / float64(was+w.target)
		}
		w.draining--
	} else {
		w.adjust(least, otherPresses, now)
		w.adjusted++
	}
	w.began, w.shortest, w.peak = now, 0, underWay
}

// adjust ends a period.
func (w *Window) adjust(least int, otherPresses bool, now time.Duration) {
	if w.delayed++; w.shortest <= w.floor+w.target/2 {
		w.delayed = 0
	}
	if w.inVain++; w.peak > least+least/4 || otherPresses || w.shortest <= w.floor+w.target {
		w.inVain = 0
	}
	if w.floor != 0 && w.inVain >= periodsInVain {
		w.raiseFloor(w.target / 2)
	}
	w.findFloor()
	before := w.size
	w.resize(least, now)
	if otherPresses || w.size > before*0.99 || (w.shortest-w.shrunkAt).Abs() > w.shrunkAt/4 {
		w.shrunkFrom, w.shrunkAt = w.peak, w.shortest
	} else if w.peak <= w.shrunkFrom/futileFactor {
		w.undoShrinking(now)
	}
	w.spare = w.size > float64(least)
}

func (w *Window) findFloor() {
	if w.lowest == 0 || w.shortest < w.lowest {
		w.lowest, w.overhead = w.shortest, min(w.overhead, w.shortest-w.network)
	}
	if w.floor = w.lowest; w.network > 0 {
		w.floor = min(w.floor, w.network+max(w.overhead, usualOverhead))
	}
}

// raiseFloor accepts the present latency, and leaves the window room to add so much to it.
func (w *Window) raiseFloor(room time.Duration) {
	w.lowest = w.shortest - w.target + room
	w.floor, w.overhead = w.lowest, w.lowest-w.network
}

// resize moves towards the size that would meet the target. Once there is a queue, it goes half of the way: the latency shows
// a change only a period later, so a window that went all the way would swing for ever.
func (w *Window) resize(least int, now time.Duration) {
	target := float64(w.target)
	if now >= w.hasteFutileUntil {
		target *= 1 - w.haste
	}
	size, factor := w.Limit(), (float64(w.floor)+target)/float64(w.shortest)
	if float64(w.shortest-w.floor) > target/2 {
		factor = math.Sqrt(factor)
	}
	if factor < 1 {
		size = min(size, w.peak)
	}
	// This part favours the smaller windows, so those of all shards and gateways tend to one size.
	growth := math.Sqrt(float64(max(size, least)*least)) / 16
	w.size = max(float64(size)*min(max(factor, 0.5), 2)+growth, float64(least))
}

// undoShrinking is for a delay that is not this window's doing: the way has become longer, or other
// gateways keep a longer queue than this one aims at. Shrinking further would only starve its own clients.
func (w *Window) undoShrinking(now time.Duration) {
	w.size, w.hasteFutileUntil = float64(w.shrunkFrom), now+hasteFutileFor
	// A small excess gets no room, or the floors of different gateways would push each other up.
	if excess := w.shortest - w.floor - w.target; excess > 0 {
		w.raiseFloor(min(max(excess-usualOverhead, 0), w.target/2))
	}
}

// ProbeFloor drains a full window now and then, if its floor was raised. Otherwise, when the cause of the delay fades slowly,
// the window fills the difference with a queue and never sees a lower latency. All gateways drain together, since they share that queue.
func (w *Window) ProbeFloor(clusterTime time.Duration) {
	round := clusterTime / drainEvery
	if round != w.drainRound && w.adjusted >= periodsBetweenDrains && w.overhead > usualOverhead && w.peak >= w.Limit()*3/4 {
		w.draining, w.adjusted, w.shrunkFrom = drainPeriods, 0, 0
	}
	w.drainRound = round
}

// measureRate leaves outages out. They say nothing of what the path carries, and a rate
// that fell meanwhile would make the window smallest just when it has a backlog to carry.
func (w *Window) measureRate(now time.Duration) {
	if w.Still(now) {
		w.answered, w.rateAt = 0, now
	} else if passed := w.moved - w.rateAt; passed >= rateEvery {
		w.rate += (float64(w.answered)/passed.Seconds() - w.rate) / 2
		w.answered, w.rateAt = 0, w.moved
	}
}

// Still reports a path that has stopped answering.
func (w *Window) Still(now time.Duration) bool { return now-w.moved > w.floor+stillAfter }

// ForgetFloor is for when the shortest latency may have changed.
func (w *Window) ForgetFloor() { w.floor, w.lowest, w.shortest = 0, 0, 0 }
