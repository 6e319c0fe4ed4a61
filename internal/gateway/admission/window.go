package admission

import (
	"cmp"
	"math"
	"time"
)

// Terms are what tells one window from another.
type Terms struct {
	// Target is the length of the queue that the window may keep in the cluster.
	Target time.Duration
	// Start is the bytes that the window has on trust, while no answer is late.
	Start int
	// Least is the bytes that it keeps in any case, if that is more than its share of LeastWindow.
	Least int
	// DipGrowth is the most that it grows in a round trip because of a recent dip. Only that for payments
	// does so: another might take their probes for dips, and would then not make way for them.
	DipGrowth float64
}

// The windows share links, stores and cores. Where they compete, the one with the shorter target makes way.
// The first is a fifth of the shortest timeout that clients are advised to use, and still keeps the leader busy through a slow sync.
const WriteDelayTarget, ReadDelayTarget = 100 * time.Millisecond, 50 * time.Millisecond

// The terms of the four kinds of window. A start of 512 KiB is about 1,900 payments, which a shard at the peak sends in a round trip or two.
var (
	Writes = Terms{Target: WriteDelayTarget, Start: 512 << 10, DipGrowth: 0.25}
	Reads  = Terms{Target: ReadDelayTarget, Start: 512 << 10}
	Large  = Terms{Target: 20 * time.Millisecond, Start: 512 << 10, Least: 128 << 10}
	// Feed is for the pages that a gateway fetches for all its readers. However others are delayed, those can follow the feed at the peak.
	Feed   = Terms{Target: Large.Target, Least: 1 << 20}
	Stores = Terms{Target: 400 * time.Millisecond, Start: 300 << 10} // the leader stops all writes once its stores lag by 750 ms
)

const (
	// LeastWindow is the bytes that each window of a gateway has, however late its answers are.
	// That is some 120 payments: enough answers to notice a recovery by, and too few to be the cause of a queue.
	LeastWindow = 32 << 10
	// A window grows only while a part in headroom of it is used. Otherwise it halves in each halfLife.
	// So it has room for a burst of four times the load, but an idle one saves up nothing to flood the leader with.
	headroom, halfLife = 4, time.Second
	// yieldingGrowth is how long a window that yields takes to grow by its own size. It must be slow: see Yield.
	yieldingGrowth = 5 * time.Second
	// The shortest latency rises by one part in floorDrift of the time, so that a path which has become a little longer is not a queue for ever.
	floorDrift = 4000
	// distrustFor is how long a late answer counts. It spans two probes, so a lull in one gives no window its start back.
	distrustFor = 2 * time.Second
	// stillAfter is how much longer than usual a path must go without an answer to be out of service.
	// It equals the least election timeout, so the pause of a failover is not taken for overload.
	stillAfter = 200 * time.Millisecond
)

// Window bounds the prices of the commands that are under way, so that the excess waits at the gateway, where it can
// still be refused with certainty. It aims at what the cluster answers within its horizon, which is a round trip and the
// target. As in FAST TCP, each round trip takes it half of the way there. While it meets no queue, it doubles.
// dips.go, probe.go and share.go keep it from starving, and giveway.go has reads make way for payments.
type Window struct {
	Terms
	size, least float64
	underWay    int
	pinned      int // see Pin
	kept        int // see GiveWay

	lowest, network time.Duration // the shortest latency, and the leader's word for it; zero if unknown
	smoothed        time.Duration
	usual           time.Duration // see noteUsual
	trusted         bool          // no answer has been late for distrustFor

	movedAt, usedAt, lateAt, promptAt, fullAt, tickedAt time.Duration

	haste, beforeHaste float64 // see SetHaste

	probe    probe
	dips     dips
	share    share
	probes   bool // it must not starve
	yields   bool
	others   time.Duration // see Yield
	inherent time.Duration // the latency that the last probe did not remove
}

// NewWindow gives one that always has room for so many bytes.
func NewWindow(terms Terms, least int) Window {
	least = max(least, terms.Least)
	return Window{Terms: terms, size: float64(max(terms.Start, least)), least: float64(least), trusted: true}
}

// Limit is how many bytes may be under way now. The command that fills the window may pass it, so an empty one admits any.
func (w *Window) Limit() int { return cmp.Or(w.probe.limit, w.pinned, int(w.size)) }

// Full reports that no further command should set out.
func (w *Window) Full() bool { return w.underWay >= w.Limit() }

// UnderWay is the bytes that have been added and have not returned.
func (w *Window) UnderWay() int { return w.underWay }

// Latency is that of the last answers, smoothed.
func (w *Window) Latency() time.Duration { return w.smoothed }

// Quickest is the shortest latency, or zero if nothing is under way.
func (w *Window) Quickest() time.Duration { return w.lowest * time.Duration(min(w.underWay, 1)) }

// Opening reports that commands wait only for the window to grow.
func (w *Window) Opening() bool { return w.trusted && w.pinned == 0 && w.Full() }

// Slow reports that answers have lately used over half of the target.
func (w *Window) Slow() bool { return w.movedAt-w.promptAt >= slowFor }

// RoundTrip is the latency without a queue, or zero if that is not known. Every answer may have stood in one, so the network's word counts too.
func (w *Window) RoundTrip() time.Duration { return min(w.lowest, cmp.Or(w.network, w.lowest)) }

// Horizon is the latency at which the window neither grows nor shrinks.
func (w *Window) Horizon() time.Duration {
	if w.givesWay() {
		return w.RoundTrip() + w.Target/2 + max(w.usual, 0)
	}
	return max(w.RoundTrip()+w.Target, w.inherent*4/3)
}

// MovedAt is when the window last had an answer, or nothing to wait for.
func (w *Window) MovedAt() time.Duration { return w.movedAt }

// Still reports a path that has stopped answering.
func (w *Window) Still(now time.Duration) bool {
	return now-w.movedAt > max(w.lowest, w.inherent)+stillAfter
}

// SetNetworkFloor tells what the network alone adds to a write.
func (w *Window) SetNetworkFloor(floor time.Duration) { w.network = floor }

// ForgetFloor is for when the shortest latency may have changed.
func (w *Window) ForgetFloor() { w.lowest = 0 }

// Delay is how long the window's commands have lately queued in the cluster.
func (w *Window) Delay() time.Duration {
	if w.underWay == 0 {
		return 0
	}
	return w.smoothed - w.lowest
}

// Yield takes the place of Probe for a window that must starve rather than delay others. It keeps their delay
// to half its target, and grows slowly: by the time that a delay shows, a buffer may have hidden the excess for long.
func (w *Window) Yield(delay time.Duration) {
	w.probes, w.yields, w.others, w.inherent, w.probe.limit = false, true, delay, 0, 0
}

// Pace is how long a window that yields takes to carry so many bytes, and otherwise zero.
func (w *Window) Pace(bytes int) time.Duration {
	if !w.yields {
		return 0
	}
	return time.Duration(float64(w.lowest+w.Target/2) * float64(bytes) / w.size)
}

// SetHaste lowers the target by a part of it: see [Timeouts.Haste]. That is in vain if other gateways keep a longer
// queue anyway, so it leaves the window two fifths of what it would have had.
func (w *Window) SetHaste(haste float64) {
	if w.haste == 0 || w.dips.standing(w.smoothed) > w.Horizon()*9/8 {
		w.beforeHaste = w.size
	}
	w.haste = haste
}

func (w *Window) hastyTarget() time.Duration { return time.Duration((1 - w.haste) * float64(w.Target)) }

// Pin overrules the limit, unless bytes is zero.
func (w *Window) Pin(bytes int) { w.pinned = bytes }

// Add counts bytes as under way. Negative ones leave without an answer, and prove nothing.
func (w *Window) Add(bytes int) { w.underWay += bytes }

// Answered takes back the bytes of commands that were sent together.
func (w *Window) Answered(bytes int, sentAt, now time.Duration) {
	latency := max(now-sentAt, 1)
	if w.probe.limit != 0 {
		w.followProbe(sentAt, now)
	}
	if w.probes && latency < w.smoothed-w.Target/4 && !w.probe.affects(sentAt) {
		w.dips.note(latency)
	}
	w.observe(latency, now)
	w.share.note(bytes, latency)
	w.underWay -= bytes
	change := w.change(latency, now)
	if w.probes {
		change = max(change, min(w.change(w.dips.standing(latency), now), w.DipGrowth))
	}
	if w.usedAt < sentAt || w.probe.limit != 0 || sentAt <= w.probe.growsAt {
		change = min(change, 0)
	}
	w.size = max(w.size+w.withinShare(change)*min(float64(bytes), w.size), w.floor())
}

// change is by how much of itself the window should change in a round trip.
func (w *Window) change(latency, now time.Duration) float64 {
	if w.yields {
		const ownWeight = 5 // its own latency counts for less, since a large command takes long even without a queue
		delay := max((latency-w.lowest)/ownWeight, w.others)
		if delay > w.Target/2 {
			w.lateAt, w.trusted = now, false
		}
		return min(float64(w.lowest+w.Target/2)/float64(w.lowest+delay)-1, float64(latency)/float64(yieldingGrowth))
	}
	if aim := w.RoundTrip() + w.hastyTarget(); w.haste > 0 && aim > w.inherent*4/3 && w.size > w.beforeHaste*2/5 {
		w.lateAt, w.trusted = now, false
		return min(float64(aim)/float64(latency)-1, 1) / 2
	}
	if latency < w.RoundTrip()+w.Target/4 || w.probe.inVain && latency < w.inherent*9/8 {
		return 1
	}
	// The root favours the smaller windows, so those of all shards and gateways tend to one size.
	return min((float64(w.Horizon())/float64(latency)-1)/2+math.Sqrt(w.least/w.size)/6, 1)
}

func (w *Window) observe(latency, now time.Duration) {
	w.lowest, w.movedAt = min(latency, cmp.Or(w.lowest, latency)), now
	w.smoothed += (latency - w.smoothed) / 8
	if w.smoothed < w.RoundTrip()+min(w.Target/2, w.hastyTarget()) {
		w.promptAt = now
	}
	if latency > w.RoundTrip()+w.Target {
		w.lateAt, w.trusted = now, false
	}
	if float64(w.underWay*headroom) > w.size {
		w.usedAt = now
	}
}

// Tick must be called every few milliseconds. The window is wanted if commands are waiting for it. It does not
// fade then, or it would be smallest just when it has the backlog of an outage to carry.
func (w *Window) Tick(wanted bool, now time.Duration) {
	if w.underWay == 0 {
		w.movedAt = now
	}
	if wanted {
		w.fullAt = now
	} else if float64(w.underWay*headroom) < w.size {
		w.size = max(w.size*math.Exp2(-float64(now-w.tickedAt)/float64(halfLife)), w.floor())
	}
	// A window that is wanted has prompt answers only because it is small, so those do not give it back its start.
	if w.trusted = w.trusted || !wanted && !w.givesWay() && now-w.lateAt > distrustFor && !w.Still(now); w.trusted {
		w.size, w.inherent = max(w.size, float64(w.Start)), 0
	}
	if w.lowest != 0 && w.underWay > 0 {
		w.lowest += min(now-w.tickedAt, time.Second) / floorDrift
	}
	w.noteUsual(now - w.tickedAt)
	w.tickedAt = now
}
