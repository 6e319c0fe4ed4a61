package upstream

import (
	"fmt"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

const (
	// keepAsking is for how long offers are still asked for after the last connection in READONLY has closed.
	// A client that connects for each request then gets local reads too.
	keepAsking = time.Minute
	// localTimeout is how long a local read waits, beyond three of its usual round trips.
	localTimeout = 100 * time.Millisecond
	// avoidFor is how long a site is passed over after it has failed a read.
	avoidFor = time.Second
	// localTries is how often a read is tried locally before it becomes an ordinary one.
	localTries = 2
	// usualAge is more than the age of the newest probe that a healthy site is known to have reached.
	usualAge = 4 * HelloEvery
	// nearerBy is by how much another site must be nearer to be chosen instead.
	nearerBy = 2 * time.Millisecond
)

// LocalReads sends reads to the nearest site whose position is recent enough: see freshness.go.
// They need no leader and no round of confirmation. journal/local-reads.md has the reasons for this design.
type LocalReads struct {
	// Ready takes the reads of connections that have seen nothing which the site is not known to have. Waiting takes the others,
	// whose position the site's stores may have to wait for. An attempt has one position, so on one path they would delay each other.
	Ready, Waiting *Reads

	router   *Router
	sites    []localSite
	probes   []*probe // the oldest first
	probeAt  time.Duration
	askUntil time.Duration

	// The site that is chosen, and the proof that goes with each read. The log is empty if there is none.
	chosen localSite
	proof  wire.LocalRead
}

// localSite is what a site has last offered.
type localSite struct {
	log        cluster.Process
	released   logpos.Index
	clock      time.Duration // the log's
	heardAt    time.Duration
	roundTrip  time.Duration
	avoidUntil time.Duration
}

func (s *localSite) heard(now time.Duration) bool { return now-s.heardAt < Silence }

func newLocalReads(r *Router) *LocalReads {
	l := &LocalReads{router: r, Ready: newReads(r, false), Waiting: newReads(r, false)}
	l.Ready.local, l.Waiting.local = l, l
	return l
}

// PathFor returns the path for a connection that has seen a position, or nil if no site can answer now.
func (l *LocalReads) PathFor(seen logpos.Index) *Reads {
	switch {
	case l.chosen.log == "":
		return nil
	case seen > l.chosen.released:
		return l.Waiting
	}
	return l.Ready
}

// askForOffers does nothing unless clients want local reads. The questions also keep the lane of those reads open to every site.
func (l *LocalReads) askForOffers() {
	r := l.router
	if r.LocalReaders != nil && r.LocalReaders.Load() > 0 {
		l.askUntil = r.now() + keepAsking
	}
	if r.now() < l.askUntil {
		for _, s := range r.logs {
			r.Network.Send(s.log, transport.Local, wire.Encode(&wire.AskOffer{Sent: r.now()}))
		}
	}
}

func (l *LocalReads) site(log cluster.Process) *localSite {
	if i := slices.IndexFunc(l.sites, func(s localSite) bool { return s.log == log }); i >= 0 {
		return &l.sites[i]
	}
	return nil
}

func (l *LocalReads) offered(from cluster.Process, m *wire.Offer) {
	now, s := l.router.now(), l.site(from)
	trip := now - m.Sent
	if trip < 0 || trip > wire.MaxStaleness { // it answers an earlier start, or was held up on the way
		return
	}
	if s == nil {
		l.sites = append(l.sites, localSite{log: from, roundTrip: trip})
		s = &l.sites[len(l.sites)-1]
	}
	s.released, s.clock, s.heardAt = m.Released, m.Clock, now
	s.roundTrip = min(trip, s.roundTrip+s.roundTrip/8+time.Millisecond) // so one late answer moves no reads
	if from == l.chosen.log {
		l.probeAt = 0
	}
	l.choose()
}

// choose picks the nearest site that keeps up with the probes. In a failover none does, and it is then the nearest that is recent enough.
func (l *LocalReads) choose() {
	now, before := l.router.now(), l.chosen.log
	l.chosen = localSite{}
	var least time.Duration
	for _, s := range l.sites {
		proof, age, ok := l.proofFor(&s, now)
		if !ok || !s.heard(now) || now < s.avoidUntil {
			continue
		}
		cost := s.roundTrip
		if s.log != before {
			cost += nearerBy
		}
		if age > usualAge {
			cost += wire.MaxStaleness
		}
		if l.chosen.log == "" || cost < least {
			l.chosen, l.proof, least = s, proof, cost
		}
	}
	if l.chosen.log != before {
		l.router.shard.LocalSiteChanged()
	}
}

// proofFor takes the newest probe whose position a site is known to have released. A dying
// leader may have told the gateway more than it told that site, so the newest of all will not do.
func (l *LocalReads) proofFor(s *localSite, now time.Duration) (proof wire.LocalRead, age time.Duration, ok bool) {
	for _, p := range slices.Backward(l.probes) {
		if p.proves(s.released, now) {
			since, usable := p.clockOf(s.log, now)
			return wire.LocalRead{Recent: p.at, Since: since, Least: p.at.Index}, p.age(now), usable
		}
	}
	return proof, 0, false
}

// address makes a read a local one, and returns the log to send it to.
func (l *LocalReads) address(read *wire.Read, a *attempt) cluster.Process {
	proof := l.proof
	for _, t := range a.handles {
		proof.Least = max(proof.Least, t.Connection.LastRead(), t.call().At) // the last is that of a statement's earlier page
	}
	read.Term, read.Local = 0, &proof
	a.site, a.least, a.floor = l.chosen.log, proof.Least, proof.Recent
	a.timeout = localTimeout + 3*max(l.chosen.roundTrip, l.Ready.roundTrip.Smoothed)
	return a.site
}

// admits reports whether the stores' complete answer to an attempt may be given to clients now. If so, it sets the attempt's present.
func (l *LocalReads) admits(a *attempt) bool {
	if a.last.TooLarge || a.at < a.least { // only an ordinary read can find that a reply is too large
		return false
	}
	if s := l.site(a.site); s.released != 0 && a.at > s.released {
		if s.released = a.at; s.log == l.chosen.log {
			l.chosen.released = a.at
		}
	}
	for _, p := range slices.Backward(l.probes) {
		if p.proves(a.at, l.router.now()) {
			a.present = p.call.present
			return true
		}
	}
	return false
}

// abandon has the reads of an attempt dispatched again, to another site or as ordinary reads.
// A site is not to blame if it lacks what a connection has only just written.
func (l *LocalReads) abandon(path *Reads, a *attempt) {
	if path == l.Ready {
		l.site(a.site).avoidUntil = l.router.now() + avoidFor
		l.choose()
	}
	for _, t := range a.handles {
		if c := t.call(); c != nil {
			if c.localFailures++; c.localFailures >= localTries || path == l.Waiting {
				c.Local = false
			}
		}
	}
	path.retry(a, 0)
}

// assertLocal guards the promise of every other read.
func assertLocal(t Handle) {
	if !t.call().Local {
		panic(fmt.Sprintf("upstream: call %d must be linearizable, and is on a local path", t.Number))
	}
}

// flush begins with the reads that name the later position, so that a connection which has some on each path gets them in order.
func (l *LocalReads) flush() {
	l.Waiting.flush()
	l.Ready.flush()
}

func (l *LocalReads) tick() {
	if len(l.sites) == 0 {
		return
	}
	l.tickProbes()
	l.choose()
	l.tickPath(l.Waiting)
	l.tickPath(l.Ready)
}

func (l *LocalReads) tickPath(path *Reads) {
	for n, now := path.attempts.Head, l.router.now(); n < path.attempts.Tail; n++ {
		if a := path.attempts.At(n); a.handles != nil && (a.retryAt != 0 || !a.evaluating && now >= max(a.sentAt, path.moved)+a.timeout) {
			l.abandon(path, a)
		}
	}
	path.trim()
	for path.dropLapsed() && !path.Serving() {
		path.waiting.First().Connection.RetryReads(0)
	}
	path.waiting.Shrink()
}

// A change of leader does not concern local reads.
func (l *LocalReads) follow() {}
func (l *LocalReads) hurry()  {}

func (l *LocalReads) inFlight() int { return l.Ready.commands + l.Waiting.commands }

func (l *LocalReads) unsent() int { return l.Ready.waiting.Len() + l.Waiting.waiting.Len() }
