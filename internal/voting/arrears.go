package voting

import "time"

// arrears is how long a site has lacked one released entry. A leader times only
// its own term, so each new one would give a laggard a fresh start. Every site
// therefore keeps this count for the others, from their probes.
//
// It runs only while more is being released: a site that missed an entry just
// before an outage is no further behind for the length of the outage.
type arrears struct {
	owed     Index
	lasted   time.Duration
	released Index // our own, at the previous probe
}

// note takes in a probe that came some time after the previous one.
func (a *arrears) note(theirs, ours Index, after time.Duration) {
	switch {
	case theirs >= a.owed:
		a.owed, a.lasted = ours, 0
	case ours > a.released:
		a.lasted += after
	}
	a.released = ours
}

// inheritedLag is a site's arrears once they pass the lag bound, and otherwise
// zero: they are too coarse for the finer judgements.
func (n *Node) inheritedLag(h Host) time.Duration {
	if n.gossip(h) == nil {
		return 0
	}
	if a := n.links[h].arrears; a.lasted > n.cfg.Timing.LagBound && n.lead.reached(h) < a.owed {
		return a.lasted
	}
	return 0
}
