package voting

import (
	"slices"
	"time"
)

// link is what a site knows of another host, whoever leads. Only answers count
// as hearing, so a cut in one direction looks the same as a cut in both.
// Its times are on Node.awake.
type link struct {
	heard     time.Duration
	everHeard bool
	steadyAt  time.Duration // when the present unbroken run of answers starts to count as steady
	up        bool          // as of the last tick
	roundTrip windowMin
	queueing  time.Duration // how far round trips lie above that least one, smoothed

	spoke time.Duration // when its last message came, answer or not
	gaps  worstDelay    // between its messages

	gossip   *Probe // a site's newest
	gossipAt time.Duration
	arrears  arrears
	ledTil   time.Duration // see noteLeader

	seat damper // counts the times that it was dropped or unseated
	lead damper // counts the times that it lost the lead
}

func newLink(now time.Duration) *link {
	// Hosts never start at quite the same time, so silence counts from later.
	return &link{heard: now + longPromise, spoke: now + longPromise}
}

// windowMin is the least of the recent samples. Round trips use it rather than
// a mean, which would count the queues on a busy leader's links against it and
// chase leadership from site to site.
type windowMin struct {
	previous, current time.Duration
	ends              time.Duration
}

const (
	roundTripWindow = 2 * time.Second
	queueingSamples = 64 // a few seconds' worth
)

func (w *windowMin) add(sample, now time.Duration) {
	switch {
	case now >= w.ends+roundTripWindow || w.ends == 0:
		*w = windowMin{sample, sample, now + roundTripWindow}
	case now >= w.ends:
		*w = windowMin{w.current, sample, now + roundTripWindow}
	default:
		w.current = min(w.current, sample)
	}
}

func (w *windowMin) value() time.Duration { return min(w.previous, w.current) }

// heard notes an answer to something sent at the given time.
func (n *Node) heard(from Host, sent Time) {
	l, t := n.links[from], n.cfg.Timing
	switch {
	case !l.everHeard:
		l.steadyAt = n.awake + t.Stall
	case !n.inTouch(from):
		l.steadyAt = n.awake + t.Probation
	}
	l.heard, l.everHeard = n.awake, true
	if sent <= n.now {
		l.roundTrip.add(n.now-sent, n.awake)
		l.queueing += (n.now - sent - l.roundTrip.value() - l.queueing) / queueingSamples
	}
}

func (n *Node) silence(h Host) time.Duration {
	if h == n.cfg.Host {
		return 0
	}
	if n.links[h] == nil { // in the membership, but not in this site's configuration
		return n.awake
	}
	return n.awake - n.links[h].heard
}

func (n *Node) inTouch(h Host) bool {
	return h == n.cfg.Host || n.links[h] != nil && n.links[h].everHeard && n.silence(h) <= n.cfg.Timing.Lately
}

// hears is this site and all that are in touch with it.
func (n *Node) hears() HostSet { return n.others().where(n.inTouch).with(n.cfg.Host) }

// gossip is the latest word of a site, or nil if that is stale.
func (n *Node) gossip(h Host) *Probe {
	if l := n.links[h]; l != nil && n.awake-l.gossipAt <= n.cfg.Timing.Lately {
		return l.gossip
	}
	return nil
}

func (n *Node) reach() Reach {
	hears := n.hears()
	if n.leaderOverdue() {
		hears = hears.without(n.leader)
	}
	steady := hears.where(func(h Host) bool { return h == n.cfg.Host || n.awake >= n.links[h].steadyAt })
	return Reach{Hears: hears, Steady: steady, Whole: n.copy.Whole, Wait: n.expectedWait(hears)}
}

// expectedWait is the network's floor under a write if this site led: the mean
// round trip to the entry points, and one to the nearest majority of sites.
func (n *Node) expectedWait(hears HostSet) time.Duration {
	var wait time.Duration
	if n.awake < n.chokedTil {
		wait = n.choked
	}
	entries := hears & n.cfg.Witnesses
	for h := range entries.All() {
		wait += n.links[h].roundTrip.value() / time.Duration(entries.Len())
	}
	sites := n.members.Voters.Sites
	var trips []time.Duration
	for h := range (hears & sites).without(n.cfg.Host).All() {
		trips = append(trips, n.links[h].roundTrip.value())
	}
	slices.Sort(trips)
	if needed := min(sites.Len()/2, len(trips)); needed > 0 {
		wait += trips[needed-1]
	}
	return wait
}

// noise is how much the round trips to the entry points vary. Under overload no
// sample escapes the queues, and a difference below this says nothing of the links.
func (n *Node) noise() (noise time.Duration) {
	entries := n.hears() & n.cfg.Witnesses
	for h := range entries.All() {
		noise += n.links[h].queueing / time.Duration(entries.Len())
	}
	return noise
}

func (n *Node) tickLinks() {
	for h := range n.others().All() {
		if l := n.links[h]; l.up != n.inTouch(h) {
			l.up, n.stirred = !l.up, n.awake
		}
	}
	if n.now >= n.nextProbe {
		n.probe()
	}
}

func (n *Node) probe() {
	n.nextProbe = n.now + probeEvery
	probe := &Probe{Sent: n.now, Resigned: n.resigned, Last: n.last, Applied: n.applied, Released: n.released, Reach: n.reach()}
	for h := range n.others().All() {
		n.send(h, probe)
	}
}

func (n *Node) onProbe(from Host, p *Probe) {
	n.send(from, &ProbeReply{Sent: p.Sent})
	l := n.links[from]
	if l.gossip == nil || l.gossip.Reach.Hears != p.Reach.Hears {
		n.stirred = n.awake
	}
	n.noteArrears(l, p)
	l.gossip, l.gossipAt = p, n.awake
	n.learnResigned(p.Resigned)
	if n.election.mustHold.Before(p.Released) {
		n.election.mustHold = p.Released
	}
	n.learnCommitted(p.Applied)
}
