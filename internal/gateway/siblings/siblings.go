// Package siblings chooses which of an entry point's gateways a client should use.
//
// The choice must be stable: a Sentinel client closes all its connections whenever it is
// told another address. So each client host ranks the gateways in an order of its own
// (rendezvous hashing), and gets the first that is fit. Every gateway computes the same
// order, hosts spread evenly, and a gateway that comes or goes moves only its own share.
//
// A gateway is asked how it is when a client wants to know, and not on a timer. So one that
// was killed is never named, and an entry point without Sentinel clients pays nothing.
package siblings

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"holdout/internal/cluster"
)

const (
	// Timeout is how long a gateway may take to answer. Much less would take a busy
	// one for dead, and the reconnects of its clients would only add to the load.
	Timeout = 500 * time.Millisecond
	// freshFor lets many clients share one probe.
	freshFor = 25 * time.Millisecond
	// suspectFor is how long after it began a probe that timed out still speaks against its gateway.
	suspectFor = 3 * Timeout
	// settled is how long a gateway must have taken writes before it is preferred to one that
	// takes none. After a failover all find the leader within moments, and nobody should move.
	settled = time.Second
)

// Health is what a gateway says of itself. The zero value is that of one that cannot be reached.
type Health struct {
	Accepting   bool // it listens for clients
	HungUp      bool // it has closed its clients' connections, or is doing so: it is stopping, or its process has died
	Writable    bool
	WritableFor time.Duration // without a break
	BackFor     time.Duration // since its last break of a second or more, or zero if it has had none
	Faltering   bool          // it takes no writes, but did until under a second ago
	Recovering  bool          // it has lately been without writes for longer than that
	OutFor      time.Duration // since it last had a whole second of writes behind it, or zero if it has now
	Full        bool          // it has lately had no room for any new connection
	FullFor     []string      // the hosts that it has lately turned away for having too many
}

func (h Health) keepsClients() bool { return (h.Writable || h.Faltering) && !h.Recovering }

// Siblings is one gateway's knowledge of those of its entry point, itself included.
type Siblings struct {
	ask func(context.Context, cluster.Process) Health

	mutex  sync.Mutex
	probes map[cluster.Process]*probe // the latest of each
}

type probe struct {
	began time.Time // by the timers, or a gateway whose clock has stopped would never ask again
	// suspect is set if a recent probe timed out. Then nobody waits for this one.
	suspect bool

	done     chan struct{} // closed once the rest is set
	health   Health
	timedOut bool
}

// New takes the way to ask a gateway, which must return when its context ends.
func New(ask func(context.Context, cluster.Process) Health) *Siblings {
	return &Siblings{ask: ask, probes: map[cluster.Process]*probe{}}
}

// Choose picks one of the gateways for a client's host, within Timeout. It reports false if none is fit.
func (s *Siblings) Choose(gateways []cluster.Process, host string) (chosen cluster.Process, ok bool) {
	rank := func(p cluster.Process) uint64 { return xxhash.Sum64String(host + " " + string(p)) }
	ranked := slices.SortedFunc(slices.Values(gateways), func(a, b cluster.Process) int { return cmp.Compare(rank(a), rank(b)) })
	probes := s.probe(ranked)
	var toBeat Health // of the chosen one
	for i := 0; i < len(ranked); i++ {
		switch health := probes[i].await(); {
		case !health.Accepting:
		case i < len(gateways) && (health.Full || slices.Contains(health.FullFor, host)):
			// It goes to the back, since it still serves the connections that it has.
			ranked, probes = append(ranked, ranked[i]), append(probes, probes[i])
		case chosen == "" && health.keepsClients():
			return ranked[i], true
		case chosen == "":
			chosen, toBeat = ranked[i], health
		case health.Writable && health.WritableFor >= max(toBeat.WritableFor, toBeat.BackFor)+settled:
			return ranked[i], true
		case !toBeat.Writable && health.OutFor > 0 && toBeat.OutFor >= health.OutFor+settled:
			// The clients came here before this one's own outage, which may be only a change of leader.
			if chosen, toBeat = ranked[i], health; health.keepsClients() {
				return chosen, true
			}
		}
	}
	return chosen, chosen != ""
}

// Of is the health of one gateway, within Timeout.
func (s *Siblings) Of(gateway cluster.Process) Health {
	return s.probe([]cluster.Process{gateway})[0].await()
}

// probe gives a probe of each gateway that is recent, or still under way.
func (s *Siblings) probe(gateways []cluster.Process) []*probe {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, probes := time.Now(), make([]*probe, len(gateways))
	for i, gateway := range gateways {
		p := s.probes[gateway]
		if p == nil || p.finished() && now.Sub(p.began) >= freshFor {
			p = &probe{began: now, suspect: p != nil && p.timedOut && now.Sub(p.began) < suspectFor, done: make(chan struct{})}
			s.probes[gateway] = p
			go s.run(p, gateway)
		}
		probes[i] = p
	}
	return probes
}

func (s *Siblings) run(p *probe, gateway cluster.Process) {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	p.health = s.ask(ctx, gateway)
	p.timedOut = ctx.Err() != nil && !p.health.Accepting
	close(p.done)
}

func (p *probe) finished() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

func (p *probe) await() Health {
	if p.suspect && !p.finished() {
		return Health{}
	}
	<-p.done
	return p.health
}
