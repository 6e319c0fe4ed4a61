package voting

import (
	"slices"
	"time"

	"holdout/internal/voting/quorum"
)

// Terms fence an old leader, so a timer that fires too soon costs an election or a seat, and never
// an answer. The timers that a failover waits for are therefore short, and grow only as far as
// the delays of the last minute call for.

const (
	// longestLease also bounds the round trips of a leader: one that needs more gives way.
	longestLease = 600 * time.Millisecond
	// longGrant outlasts any lease. A host gives it at every start, since it has forgotten
	// what it granted before, and no delay makes a leader ask for more.
	longGrant = 2 * longestLease // linkstat.LongestDelay is the same
)

// leaseFrom is how long a leader trusts a grant, counted from when it asked for it.
// What it leaves over lets one clock lose a tenth while another gains a tenth.
func leaseFrom(grant time.Duration) time.Duration { return min(grant*4/5, longestLease) }

// grantNeeded is what this site asks for when it leads: half as much again as it has
// lately had to go on one round of answers. A site that has not led lately goes by
// its round trips and its own pauses.
func (n *Node) grantNeeded() time.Duration {
	t := n.cfg.Timing
	expected := t.Heartbeat + n.quorumRoundTrip() + n.pauses.Value(n.awake)
	return max(t.Grant, min(max(expected, n.renewals.Value(n.awake))*3/2, longGrant))
}

// retime sets the grant for the next heartbeats, and tells the operator of a large change.
func (n *Node) retime() {
	l := n.lead
	l.grant = n.grantNeeded()
	if (l.grant - l.grantNoted).Abs() > l.grantNoted/4 {
		l.grantNoted = l.grant
		n.note(Retimed, "the election timeout is now %d ms: lately it has gone up to %d ms on one round of answers, and paused for up to %d ms",
			l.grant.Milliseconds(), n.renewals.Value(n.awake).Milliseconds(), n.pauses.Value(n.awake).Milliseconds())
	}
}

// grantAsked is longer than usual while answers are later than a lease. Otherwise, when round trips
// suddenly grow, all that is asked before the first slow answer arrives would be spent on its way back.
// It holds up no failover: these heartbeats keep their receivers from voting until the leader resigns anyway.
func (n *Node) grantAsked() time.Duration {
	l := n.lead
	if n.now-l.confirmed > leaseFrom(l.grant) {
		return max(l.grant, min(3*l.grant, longGrant))
	}
	return l.grant
}

// WriteFloor is the least round trip to an entry point and then to a quorum, or zero if this site does not lead.
// It is timed with small messages that pass the queues of writes. A slow disk that every write needs is no queue either.
func (n *Node) WriteFloor(entry quorum.Host) time.Duration {
	if n.lead == nil {
		return 0
	}
	floor := n.quorumRoundTrip() + n.AwaitedSyncs()
	if l := n.links[entry]; l != nil {
		floor += l.RoundTrip()
	}
	return floor
}

// quorumRoundTrip is the least time in which a quorum answers, or zero if none is in touch.
func (n *Node) quorumRoundTrip() time.Duration {
	trip := func(h quorum.Host) time.Duration { return n.links[h].RoundTrip() }
	near := quorum.Hosts(n.cfg.Host)
	for _, h := range slices.SortedFunc((n.hears() &^ near).All(), func(a, b quorum.Host) int { return int(trip(a) - trip(b)) }) {
		if near = near.With(h); n.members.Quorum(near) {
			return trip(h)
		}
	}
	return 0
}

// noteRenewal times how old the newest confirmed heartbeat had become when a later one was confirmed.
// That one figure takes in round trips, jitter, lost packets, and pauses at either end; but
// only those that hold up a quorum, so that one bad host slows nobody's failover.
func (n *Node) noteRenewal() {
	l := n.lead
	before := l.confirmed
	if n.confirmedAfter(n.now) { // it is a quorum by itself
		l.confirmed = n.now
	}
	for h := range n.members.Electors().All() {
		if asked := l.peers[h].asked; asked > l.confirmed && n.confirmedAfter(asked-1) {
			l.confirmed = asked
		}
	}
	if n.confirmedAfter(before) {
		n.renewals.Add(n.now-before, n.awake)
		l.renewed = n.awake
	}
}

// leaderOverdue reports that a follower has just missed a heartbeat or two. It then reckons
// without the leader, and tells the others where its log ends, so that all agree on a successor by the time they are free.
func (n *Node) leaderOverdue() bool {
	missed := n.awake - n.leaderHeard
	return n.lead == nil && n.grantTerm > n.resigned && missed > n.grantLength/2 && missed <= longGrant
}

// seemsDead reports whether writes should stop waiting for a site before Timing.Stall is over:
// nothing at all has come from it for far longer than usual, and no other voter hears it either.
// A mistake costs a copy for some seconds, so this waits twice as long as an election would.
func (n *Node) seemsDead(h quorum.Host) bool {
	l := n.links[h]
	if l == nil || n.resendAllowance(h) > 0 || n.lead.peers[h].stopping { // a stopping site means to be back at once
		return false
	}
	if l.SinceMessage(n.awake) <= max(n.cfg.Timing.Lately, 2*n.lead.grant, l.LongestGap(n.awake)*5/2) {
		return false
	}
	// Hosts that fell silent with it must not still pass for being in touch.
	if n.hears().Where(func(other quorum.Host) bool { return n.silence(other) > n.cfg.Timing.Lately/2 }) != 0 {
		return false
	}
	return n.members.VotingSites().Without(h).Where(func(other quorum.Host) bool {
		theirs := n.gossip(other)
		return theirs != nil && theirs.Reach.Hears.Has(h)
	}) == 0
}

// idleGap is how long a sound link may go without a message, if no heartbeats cross it. Such gaps
// must not count in seemsDead, or a site that has only lately begun to lead would be missed later than any other.
func (n *Node) idleGap(h quorum.Host) time.Duration {
	if n.lead != nil || h == n.currentLeader() {
		return 0
	}
	return probeEvery + n.cfg.Timing.Heartbeat
}

// resendAllowance is how much longer a site is waited for if more than one probe had lately been lost or late, as of its
// last answer. TCP doubles its wait with each loss of one packet, so such a link will now and then stall for over a second.
func (n *Node) resendAllowance(h quorum.Host) time.Duration {
	if l := n.links[h]; l != nil && l.WasLossy() {
		return longGrant
	}
	return 0
}

// lagAllowed is how far a site that holds up writes may be behind. Each message that is
// lost on the way to it costs Raft two or three round trips.
func (n *Node) lagAllowed(h quorum.Host) time.Duration {
	stall := n.cfg.Timing.Stall
	if n.links[h] == nil {
		return stall
	}
	least := stall
	if n.late.Needed.Has(h) && n.awake-n.lead.peers[h].syncedAt < stall {
		least = n.cfg.Timing.lastCopyLag() // its disk is slow, but at work
	}
	return min(max(least, stall+n.resendAllowance(h), 8*n.links[h].RoundTrip()), 2*stall)
}
