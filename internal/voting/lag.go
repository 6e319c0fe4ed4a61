package voting

import (
	"time"

	"holdout/internal/logpos"
	"holdout/internal/voting/quorum"
)

// releaseTimes is when entries were released, as any site sees it. A leader times only its own
// term, so each new one would give a laggard a fresh start. Every site therefore keeps this too.
//
// Its clock runs only while somebody leads: a site that missed an entry just before an
// outage is no further behind for the length of the outage.
type releaseTimes struct {
	timeline
	untimed logpos.Index // entries up to here may have been released at any time: before this start, or while it heard no leader
	newest  logpos.Index
	led     time.Duration // that clock

	ticked, followed time.Duration // on Node.awake: the last tick, and the last with a leader
}

func (n *Node) timeReleases() {
	r := &n.releases
	if n.currentLeader() != 0 {
		r.led, r.followed = r.led+n.awake-r.ticked, n.awake
	} else if n.awake-r.followed > longPromise {
		r.untimed = max(r.untimed, n.last.Index)
	}
	if r.ticked = n.awake; n.released.Index > r.newest {
		r.newest = n.released.Index
		r.add(r.newest, 1, r.led)
		r.forget(r.led - 2*n.cfg.Timing.LagBound)
	}
}

// inheritedLag is how long a site has lacked a released entry, under whichever leaders, if that is past the
// lag bound. Otherwise it is zero: probes are too coarse for the finer judgements. A silent site has it too,
// or a run of short terms could write on for ever, and never drop it.
func (n *Node) inheritedLag(h quorum.Host) time.Duration {
	if n.links[h] == nil {
		return 0
	}
	if lag := n.releases.age(max(n.links[h].released, n.lead.reached(h)), n.releases.led); lag > n.cfg.Timing.LagBound {
		return lag
	}
	return 0
}

// mayBeOverdue reports that a site in touch has not shown that it has an entry whose release this one could not time.
// That is no reason to drop it, since it may have missed only the last moment before an outage.
func (n *Node) mayBeOverdue(h quorum.Host) bool {
	if h == n.cfg.Host || !n.inTouch(h) {
		return false
	}
	has := max(n.links[h].released, n.lead.reached(h))
	if theirs := n.gossip(h); theirs != nil {
		has = max(has, theirs.Last.Index)
	}
	return has < min(n.releases.untimed, n.lead.first)
}
