package voting

import (
	"fmt"
	"slices"
	"time"

	"holdout/internal/voting/hoststat"
	"holdout/internal/voting/quorum"
)

// Lateness is judged once, here, five times a second. The seats, the policy, the events and the status all read that verdict.
//
// A part can be late in two ways. It may add latency, which shows in its own readings. Or it may cap the rate, and then shows little,
// since the gateways' windows shrink until its queue is short. The excess waits at the gateways, so they say whether writes queue,
// and the readings only say for which part.
//
// A disk is slow only by comparison. If most are slow, the cause is the load or a device that they share, and no other arrangement would help.
//
// Invariant: a stall that most disks share is held against none of them. Readings are taken at different moments, so a disk's best reading
// of the last second is compared with the others' worst. Its mean is compared with theirs, but counts only once it has lasted, or writes queue.

const (
	// A disk that syncs within noticeableSync is never slow. A write may wait for two syncs, and should lose no more than 50 ms to them.
	noticeableSync = 25 * time.Millisecond
	// SlowFactor is how many times worse than others a disk must be. It leaves room for different makes, and for a leader's greater load.
	SlowFactor = 4
	// SlowestLog is the longest sync with which a slow disk keeps its site's vote, if two others have theirs. A write that begins
	// a new segment of the log takes three syncs, and may wait for a fourth; and a second's wait counts as a stall.
	SlowestLog = 250 * time.Millisecond
	// awaitedSyncs is how many a write may wait for: two at the disk, and a third at a gateway, whose answers come in bursts.
	awaitedSyncs = 3
)

// Lateness says which hosts are late, and why. It never changes once it is made.
type Lateness struct {
	// Slow has the slow disks, each with how long its syncs keep taking.
	Slow map[quorum.Host]time.Duration `json:",omitempty"`
	// Needed is the slow sites that vote all the same, since writes would otherwise have a single copy.
	Needed quorum.HostSet `json:",omitempty"`
	// Capping is those of the slow sites for whose disks writes queue.
	Capping quorum.HostSet `json:",omitempty"`
	// Stolen is the percentage of its time that the leader's host takes, if writes queue for its executor, and otherwise zero.
	Stolen uint8 `json:",omitempty"`
	// Short has the hosts whose own lack of cores explains what their links read, each with the percentage of the time that it has lately lost.
	Short map[quorum.Host]uint8 `json:",omitempty"`

	awaited time.Duration // see AwaitedSyncs
}

// WhySlow describes a slow disk.
func (l Lateness) WhySlow(h quorum.Host) string {
	if l.Capping.Has(h) {
		return fmt.Sprintf("writes queue for its disk, which takes %d ms to sync", l.Slow[h].Milliseconds())
	}
	return fmt.Sprintf("its disk takes %d ms to sync", l.Slow[h].Milliseconds())
}

// WhyShort describes a host that is short of cores.
func (l Lateness) WhyShort(h quorum.Host) string {
	return fmt.Sprintf("it is kept from running for %d%% of the time", l.Short[h])
}

// tooSlow is the sites whose disks cannot be counted on.
func (l Lateness) tooSlow(sites quorum.HostSet) quorum.HostSet {
	return sites.Where(func(h quorum.Host) bool { return l.Slow[h] > SlowestLog })
}

// queue is the latest run of the gateways' complaints.
type queue struct{ first, last time.Duration }

// judgeLateness is called at each tick. Every site keeps the readings, so a new leader need not begin again.
func (n *Node) judgeLateness() {
	if q := &n.queue; n.measured.WritesLate {
		if !n.writesQueue(0) {
			q.first = n.awake
		}
		q.last = n.awake
	}
	note, due := (*hoststat.Disk).Sample, n.awake >= n.nextVerdict
	if due {
		note, n.nextVerdict = (*hoststat.Disk).Add, n.awake+probeEvery
	}
	note(&n.disks[n.cfg.Host], n.syncs.Latency(n.awake, n.diskWait()))
	for h := range n.others().All() {
		note(&n.disks[h], n.links[h].disk)
	}
	if due {
		n.late = n.lateness()
	}
}

func (n *Node) lateness() (late Lateness) {
	hears := n.hears()
	late.Slow = n.slowDisks(hears, (*hoststat.Disk).Best, (*hoststat.Disk).Worst)
	late.Short = n.shortOfCores()
	onAverage := n.slowDisks(hears, (*hoststat.Disk).Mean, (*hoststat.Disk).Mean)
	for h := range n.others().With(n.cfg.Host).All() {
		if n.slowOnAverage[h].note(onAverage[h] != 0, n.awake); n.slowOnAverage[h].lasted(lasting, n.awake) && late.Slow[h] == 0 {
			late.Slow = with(late.Slow, h, onAverage[h])
		}
	}
	if l := n.lead; l != nil {
		unavoidable := (n.members.VotingSites() & hears).Where(func(h quorum.Host) bool { return n.waitsFor(quorum.Hosts(h)) })
		for _, sync := range n.slowDisks(unavoidable, (*hoststat.Disk).Worst, (*hoststat.Disk).Worst) {
			late.awaited = max(late.awaited, min(awaitedSyncs*sync, n.cfg.Timing.lastCopyLag()))
		}
		var inTheWay quorum.HostSet
		if n.writesQueue(lasting) {
			inTheWay = unavoidable.Without(n.cfg.Host) &^ n.limited() // behind a full link, they queue for that
		}
		// A leader that was handed the lead has yet to work off its predecessor's backlog. Waiting for that
		// also spaces these moves, so that each gains more than its pause costs.
		if n.writesQueue(urgentWait) && (!l.handedTo || n.awake-l.began > followsWithin) {
			if inTheWay = inTheWay.With(n.cfg.Host); n.measured.ExecutorFull {
				late.Stolen = n.measured.Stolen
			}
		}
		late.Capping = inTheWay.Where(func(h quorum.Host) bool { return onAverage[h] != 0 })
		for h := range late.Capping.All() {
			late.Slow = with(late.Slow, h, onAverage[h])
		}
	}
	if slow := late.tooSlow(n.cfg.Sites); (n.members.Voters.Sites & hears &^ slow).Len() < 2 {
		late.Needed = slow.Where(func(h quorum.Host) bool { return 2*late.Slow[h] <= n.cfg.Timing.lastCopyLag() })
	}
	return late
}

// lastCopyLag is how long writes wait for the last but one copy. A drop that follows still lets a payment meet its 2 s.
func (t Timing) lastCopyLag() time.Duration { return t.Stall * 4 / 3 }

// lasting is longer than a stall of a second shows in a disk's mean. Writes must queue for as long before a copy is given up for them,
// since the gateways need a few round trips to widen their windows for a disk that is only late.
const lasting = 2500 * time.Millisecond

func with[V any](m map[quorum.Host]V, h quorum.Host, v V) map[quorum.Host]V {
	if m == nil {
		m = map[quorum.Host]V{}
	}
	m[h] = v
	return m
}

// writesQueue reports that the gateways have been complaining for so long, and still are.
// They complain as they answer, so a wait for a slow disk is no break.
func (n *Node) writesQueue(length time.Duration) bool {
	longestBreak := n.cfg.Timing.Lately + max(n.late.awaited/awaitedSyncs, n.disks[n.cfg.Host].Worst())
	return n.queue.last != 0 && n.awake-n.queue.last <= longestBreak && n.queue.last-n.queue.first >= length
}

// slowDisks gives those of the hosts whose disks, by one figure, are far worse than most voters' by another.
func (n *Node) slowDisks(hosts quorum.HostSet, own, others func(*hoststat.Disk) time.Duration) (slow map[quorum.Host]time.Duration) {
	if hosts = hosts.Where(func(h quorum.Host) bool { return own(&n.disks[h]) > noticeableSync }); hosts == 0 {
		return nil
	}
	var usual []time.Duration
	for h := range (n.members.Voters.Sites & n.hears()).All() {
		usual = append(usual, others(&n.disks[h]))
	}
	if len(usual) == 0 {
		return nil
	}
	slices.Sort(usual)
	for h := range hosts.All() {
		if sync := own(&n.disks[h]); sync > SlowFactor*usual[(len(usual)-1)/2] { // of two voters, the quicker sets the standard
			slow = with(slow, h, sync)
		}
	}
	return slow
}

// holdingUpByDisk is the followers that should go for their disks, if every write waits for them and the rest are a quorum with a whole copy.
// They are unfit at once. The policy would wait for 5 s, and its change would then have to pass through their disks.
func (n *Node) holdingUpByDisk() quorum.HostSet {
	sites := (n.late.tooSlow(n.members.VotingSites())&^n.late.Needed | n.late.Capping).Without(n.cfg.Host)
	if sites == 0 || !n.waitsFor(sites) || !n.members.Quorum(n.hears()&^sites) || n.carriers(n.members.VotingSites()&^sites) == 0 {
		return 0
	}
	return sites
}

// AwaitedSyncs is what a slow disk may add to a write, if no quorum can do without it.
// It goes by the worst reading, since the gateways would have narrowed their windows by the time that the best had risen.
func (n *Node) AwaitedSyncs() time.Duration { return n.late.awaited }

// A site is starved if its machines keep its log, or one of its stores, from running for most of the time. The policy then moves
// the lead to a site that is not. But under equal quotas the cause may be the load, which would starve each leader in turn.
//
// Invariant: once starvation has followed the lead from one site to the next, it moves the lead no more until it has been gone for a while.

const (
	// Starved is the percentage of the time from which a site is. On saturated cores, a process loses far less to its own work.
	Starved = 50
	// ShortOfCores is the percentage from which that may explain a site's slowness. It is well under Starved, so that the
	// lead does not return to a site that is barely better.
	ShortOfCores = Starved / 2
	// followsWithin is how soon after one leader the next must be starved, for the load to be blamed.
	// It covers a handover and the new leader's first readings, and is less than the 15 s between two failures.
	followsWithin = 10 * time.Second
	// loadBlamedFor is as long as a host's lapses are held against it.
	loadBlamedFor = 2 * time.Minute
	// A site that has lost the lead while starved is not given it back for speed for outOfFavourFor, and twice as long each
	// time, up to longestOutOfFavour times that. Busy neighbours come and go for minutes, and each move pauses writes.
	outOfFavourFor, longestOutOfFavour = time.Minute, 16
)

// shortage is the most that a host has lately said it loses. It is kept for as long as late probes and thin readings count against a link.
type shortage struct {
	percent uint8
	until   time.Duration
}

func (s *shortage) note(percent uint8, now time.Duration) {
	if percent >= ShortOfCores && (percent >= min(s.percent, Starved) || now >= s.until) {
		*s = shortage{percent, now + followsWithin}
	}
}

// shortOfCores gives the other hosts that are starved, and the worst of those that are only short. All of them may be short
// on busy machines, and a fault at this site's end of its links must still show on some.
func (n *Node) shortOfCores() (short map[quorum.Host]uint8) {
	var worst quorum.Host
	for h := range n.others().All() {
		switch s := n.links[h].short; {
		case n.awake >= s.until:
		case s.percent >= Starved:
			short = with(short, h, s.percent)
		case worst == 0 || s.percent > n.links[worst].short.percent:
			worst = h
		}
	}
	if worst != 0 {
		short = with(short, worst, n.links[worst].short.percent)
	}
	return short
}

// starvedLeader is the last that a site has seen. Every site keeps that, since any may be the next.
type starvedLeader struct {
	host            quorum.Host
	seen, loadUntil time.Duration
}

// starvation is the percentage of the time for which a site is kept from running, or zero if that is not known.
func (n *Node) starvation(h quorum.Host) uint8 {
	if h == n.cfg.Host {
		return n.measured.Starvation
	}
	if theirs := n.gossip(h); theirs != nil {
		return theirs.Reach.Starvation
	}
	return 0
}

func (n *Node) starved(h quorum.Host) bool { return n.starvation(h) >= Starved }

// noteStarvation is called at each tick.
func (n *Node) noteStarvation() {
	leader, last := n.currentLeader(), &n.starvedLeader
	if leader == 0 || !n.starved(leader) {
		return
	}
	followed := last.host != 0 && last.host != leader && n.awake-last.seen < followsWithin
	if n.starvedByLoad() || followed && !n.starved(last.host) {
		last.loadUntil = n.awake + loadBlamedFor
	}
	if !followed {
		last.host, last.seen = leader, n.awake
	}
}

func (n *Node) starvedByLoad() bool { return n.awake < n.starvedLeader.loadUntil }

// noteLostLead is called when another site is seen to lead.
func (n *Node) noteLostLead(old quorum.Host) {
	if n.links[old] != nil && n.starved(old) {
		n.links[old].starved.Strike(n.awake, outOfFavourFor)
	}
}

func (n *Node) outOfFavour(h quorum.Host) bool {
	return n.links[h].starved.Waiting(n.awake, outOfFavourFor, longestOutOfFavour)
}
