package voting

import "time"

// arrears is how long a site has lacked one released entry. A leader times only
// its own term, so each new one would give a laggard a fresh start. Every site
// therefore keeps this count for the others, from their probes.
//
// It runs only while somebody leads: a site that missed an entry just before an
// outage is no further behind for the length of the outage.
type arrears struct {
	owed   Index
	lasted time.Duration
}

// noteArrears takes in a probe.
func (n *Node) noteArrears(l *link, p *Probe) {
	if p.Released.Index >= l.arrears.owed {
		l.arrears = arrears{owed: n.released.Index}
	}
}

// ageArrears counts the time between probes too: over a flapping link they can all
// arrive in the gaps between terms.
func (n *Node) ageArrears() {
	passed := n.awake - n.aged
	if n.aged = n.awake; n.currentLeader() != 0 {
		for h := range (n.cfg.Sites & n.others()).All() {
			n.links[h].arrears.lasted += passed
		}
	}
}

// inheritedLag is a site's arrears once they pass the lag bound, and otherwise
// zero: they are too coarse for the finer judgements. A silent site has them too,
// or a run of short terms could write on for ever, and never drop it.
func (n *Node) inheritedLag(h Host) time.Duration {
	if n.links[h] == nil {
		return 0
	}
	if a := n.links[h].arrears; a.lasted > n.cfg.Timing.LagBound && n.lead.reached(h) < a.owed {
		return a.lasted
	}
	return 0
}
