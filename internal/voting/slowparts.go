package voting

import (
	"slices"
	"time"

	"holdout/internal/voting/quorum"
)

// A disk is slow only by comparison. If most are slow, the cause is the load or a device that they share, and no other arrangement would help.
//
// Invariant: a disk is called slow only if its best reading of the last second is several times the worst reading of most voters' disks.
// Readings are taken at different moments, but those spans overlap. So a stall that most disks share is held against none of them.

const (
	// A disk that syncs within noticeableSync is never slow. A write may wait for two syncs, and should lose no more than 50 ms to them.
	noticeableSync = 25 * time.Millisecond
	// SlowFactor is how many times worse than others a disk must be. It leaves room for different makes, and for a leader's greater load.
	SlowFactor = 4
	// SlowestLog is the longest sync with which a slow disk keeps its site's vote. A write that begins a new segment
	// of the log takes three syncs, and may wait for a fourth; and a second's wait counts as a stall.
	SlowestLog = 250 * time.Millisecond
)

// readDisks is called at each tick. Every site keeps the readings, so a new leader need not begin again.
func (n *Node) readDisks() {
	if n.awake < n.nextDiskReading {
		return
	}
	n.nextDiskReading = n.awake + probeEvery
	n.disks[n.cfg.Host].Add(n.syncs.Latency(n.awake, n.diskWait()))
	for h := range n.others().All() {
		n.disks[h].Add(n.links[h].disk)
	}
}

// slowDisks gives the hosts in touch whose disks are slow, each with the least that its syncs take.
func (n *Node) slowDisks() (slow map[quorum.Host]time.Duration) {
	hears := n.hears()
	var worst []time.Duration
	for h := range (n.members.Voters.Sites & hears).All() {
		worst = append(worst, n.disks[h].Worst())
	}
	if len(worst) == 0 {
		return nil
	}
	slices.Sort(worst)
	limit := max(noticeableSync, SlowFactor*worst[(len(worst)-1)/2]) // of two voters, the quicker sets the standard
	for h := range hears.All() {
		if best := n.disks[h].Best(); best > limit {
			if slow == nil {
				slow = map[quorum.Host]time.Duration{}
			}
			slow[h] = best
		}
	}
	return slow
}

// tooSlowForSeats is the voting sites whose disks are slow, and take over SlowestLog.
func (n *Node) tooSlowForSeats() quorum.HostSet {
	slow := n.slowDisks()
	return n.members.VotingSites().Where(func(h quorum.Host) bool { return slow[h] > SlowestLog })
}

// holdingUpByDisk is the followers among those, if every write waits for them and the rest are a quorum with a whole copy.
// They are unfit at once. The policy would wait for 5 s, and its change would then have to pass through their disks.
func (n *Node) holdingUpByDisk() quorum.HostSet {
	sites := n.tooSlowForSeats().Without(n.cfg.Host)
	if sites == 0 || !n.waitsFor(sites) || !n.members.Quorum(n.hears()&^sites) || n.carriers(n.members.VotingSites()&^sites) == 0 {
		return 0
	}
	return sites
}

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
