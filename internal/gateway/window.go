package gateway

import "time"

const (
	// Both paths share links, stores and cores. Reads tolerate less delay there, so they make way for writes.
	// Both are above what busy cores, or the loss of a site, add to a latency: a smaller window would not help against those.
	// They come down while clients are timing out.
	readDelayTarget, writeDelayTarget = 100 * time.Millisecond, 150 * time.Millisecond
	// minPeriod is the shortest time between two changes of a window.
	minPeriod     = 50 * time.Millisecond
	periodsInVain = 2
	// yieldFor is how long reads keep to their least window, once both paths are found to be overloaded.
	yieldFor  = 3 * time.Second
	rateEvery = 250 * time.Millisecond
	// stillAfter is how much longer than its floor a path must go without an answer to be out of service.
	stillAfter = 200 * time.Millisecond
)

// window is how many commands a path may have under way. It is as large as it can be
// without a standing queue in the cluster, so that what the gateway admits is answered
// quickly, and the rest waits here, where it can still be dropped or refused with certainty.
//
// It goes by the shortest latency of each period. A pause delays some answers, but
// only a standing queue delays them all.
type window struct {
	target time.Duration // of that queue
	size   float64       // zero for no limit but the ceiling
	spare  bool          // it could still shrink
	floor  time.Duration // the latency without a queue; zero if unknown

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

// observe takes in the answers to so many commands. Their latency is zero if it is not known.
func (w *window) observe(commands int, latency, now time.Duration) {
	w.answered, w.moved = w.answered+commands, now
	if latency > 0 && (w.shortest == 0 || latency < w.shortest) {
		w.shortest = latency
	}
}

// ceiling is what is answered in a second. It bounds what is sent to a leader that has just died.
func (w *window) ceiling() int { return min(max(int(w.rate), maxQueued), windowReads) }

func (w *window) limit() int {
	if w.size == 0 {
		return w.ceiling()
	}
	return min(int(w.size), w.ceiling())
}

// tick keeps the window from going under least, which is too little to be the cause of a queue.
// If the latency stays high even so, it is the way that has become longer, unless the
// gateway's other path is pressing on it.
func (w *window) tick(underWay, least int, otherPresses bool, now time.Duration) {
	if w.peak = max(w.peak, underWay); underWay == 0 {
		w.moved = now
	}
	w.measureRate(now)
	if w.shortest == 0 || now-w.began < max(minPeriod, w.shortest) {
		return
	}
	if w.delayed++; w.shortest <= w.floor+w.target/2 {
		w.delayed = 0
	}
	if w.inVain++; w.peak > least+least/4 || otherPresses || w.shortest <= w.floor+w.target {
		w.inVain = 0
	}
	if w.floor == 0 || w.shortest < w.floor {
		w.floor = w.shortest
	} else if w.inVain >= periodsInVain { // by no more than it takes to open the window, or floors would push each other up
		w.floor = w.shortest - w.target/2
	}
	size, factor := w.limit(), float64(w.floor+w.target)/float64(w.shortest)
	if factor < 1 {
		size = min(size, w.peak)
	}
	// The constant part lets the windows of all shards and gateways tend to one size.
	w.size = max(float64(size)*min(max(factor, 0.5), 2)+float64(least)/8, float64(least))
	w.spare = w.size > float64(least)
	w.began, w.shortest, w.peak = now, 0, underWay
}

// measureRate leaves outages out. They say nothing of what the path carries, and a rate
// that fell meanwhile would make the window smallest just when it has a backlog to carry.
func (w *window) measureRate(now time.Duration) {
	if w.still(now) {
		w.answered, w.rateAt = 0, now
	} else if passed := w.moved - w.rateAt; passed >= rateEvery {
		w.rate += (float64(w.answered)/passed.Seconds() - w.rate) / 2
		w.answered, w.rateAt = 0, w.moved
	}
}

// still reports a path that has stopped answering.
func (w *window) still(now time.Duration) bool { return now-w.moved > w.floor+stillAfter }

// forgetFloor is for when the shortest latency may have changed.
func (w *window) forgetFloor() { w.floor, w.shortest = 0, 0 }

func (s *stream) tickWindow() {
	s.window.tick(s.queued(), s.relay.limits.leastWindow, s.relay.readGate.presses(), s.relay.now)
}

// tickWindow has reads make way for writes, but not so far that they starve. A link that is shared
// evenly between connections would give them half, so it is not left to their lower target alone.
func (s *reads) tickWindow() {
	least := max(s.relay.limits.leastWindow, s.relay.stream.commands/4)
	w, writes, now := &s.window, s.relay.writeGate, s.relay.now
	if w.tick(s.queued(), least, writes.presses(), now); writes.presses() && writes.controller.Standing(now) {
		if now < s.yieldUntil {
			w.size = float64(least)
		} else if w.delayed >= periodsInVain {
			s.yieldUntil = now + yieldFor
		}
	}
}
