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
	// SlowFactor is how many times worse than others a disk or a machine must be. It leaves room for different makes, and for a leader's greater load.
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
