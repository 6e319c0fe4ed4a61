package stalls

import (
	"slices"
	"time"

	"holdout/internal/cluster"
)

// These repeat the timers of internal/voting/ARGUMENT.md. They are not taken from the
// servers' code, so that a timer which becomes too short there fails the tests.
const (
	// unseen is how much of a silence a probe can miss: a heartbeat, and probeEvery.
	unseen = 100 * time.Millisecond
	// A site that holds up writes by itself is dropped after shortSilence. Any other must lag for shortLag or more.
	shortSilence, shortLag = 500 * time.Millisecond, 1200 * time.Millisecond
	// storeHole is how far behind a store must be to count against its site.
	storeHole = 5 * time.Second
	// dropWithin is how long a drop can follow its cause: an election, and then the lag bound.
	dropWithin = 6 * time.Second
	// longestElectionTimeout is what stalls can raise that timeout to.
	longestElectionTimeout = 1200 * time.Millisecond
)

// Term says from when a site led.
type Term struct {
	Leader string
	From   time.Time
}

// Terms lists the elections of a run, in order.
type Terms []Term

// leaders gives the leader of each term that overlaps a time.
func (t Terms) leaders(from, to time.Time) (sites []string) {
	for i, term := range t {
		if !term.From.After(to) && (i == len(t)-1 || t[i+1].From.After(from)) {
			sites = append(sites, term.Leader)
		}
	}
	return sites
}

// Drop is a site's loss of its vote, in a cluster of up to five sites.
type Drop struct {
	Site       string
	At         time.Time
	VotersLeft int
}

// CauseOf finds one unbroken stall that can have caused a drop. It must have
// held up the dropped site or the leader, for as long as a drop takes, shortly before it.
func (r Record) CauseOf(d Drop, terms Terms) (Stall, bool) {
	for _, s := range r.unbroken() {
		needed, p := shortLag, cluster.Process(s.Of)
		if d.VotersLeft < 3 { // Three would have been a majority without it.
			needed = shortSilence
		}
		switch {
		case s.shared():
		case p.Role() == cluster.RoleLog && (p.Place() == d.Site || slices.Contains(terms.leaders(s.From, d.At), p.Place())):
		case p.Role() == cluster.RoleStore && p.Place() == d.Site:
			needed = storeHole
		default:
			continue
		}
		if min(s.To.Sub(s.From), d.At.Sub(s.From)) >= needed-unseen && d.At.Sub(s.To) <= dropWithin {
			return s, true
		}
	}
	return Stall{}, false
}

// unbroken joins the stalls of one thing between which no probe of it was on time.
func (r Record) unbroken() (joined Record) {
	latest := map[string]int{}
	for _, s := range r {
		if i, ok := latest[s.Of]; ok && s.From.Sub(joined[i].To) < 2*probeEvery {
			joined[i].To = s.To
		} else {
			latest[s.Of] = len(joined)
			joined = append(joined, s)
		}
	}
	return joined
}

// Delay is the most that stalls between two times can have added to the wait of a request through an entry point.
// That is the time for which its gateway or the leader's site was held up, since any other site can be done without.
// If an election followed, it is up to three times that, but no more than the longest election timeout is added.
func (r Record) Delay(entry string, from, to time.Time, terms Terms) time.Duration {
	leaders := terms.leaders(from, to)
	bearing := r.where(func(s Stall) bool {
		p := cluster.Process(s.Of)
		return s.shared() || slices.Contains(leaders, p.Place()) || p.Place() == entry && p.Role() == cluster.RoleGateway
	})
	var beforeElection time.Duration
	for _, term := range terms {
		if term.From.After(from) && !term.From.After(to) {
			beforeElection = bearing.between(from, term.From)
		}
	}
	return bearing.between(from, to) + min(2*beforeElection, longestElectionTimeout)
}
