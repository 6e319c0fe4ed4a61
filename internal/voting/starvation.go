package voting

import (
	"time"

	"holdout/internal/voting/quorum"
)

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
