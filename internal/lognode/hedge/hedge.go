// Package hedge keeps one slow store from delaying anybody. It passes the leader's
// fetches on to the stores of its site, notes how long each store takes, and asks a
// second copy too whenever one is late. It does no I/O, and reads no clock.
//
// A hedge has the ID of its original and names the slots that it is for, so the asker
// takes each record from whichever store is first. That is safe because any copy gives
// the same records for a read's position, and a prefetch accepts any position from its own on.
//
// The answers to reads go straight to the gateways. So the leader follows reads with a
// probe, an empty read of its own at the same position, whose answer stands for theirs.
package hedge

import (
	"holdout/internal/logpos"
	"slices"
	"sync"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lognode/copies"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// TickEvery is how often Tick should be called. It is close to leastTimeout, so a late store is noticed though no further fetch comes.
const TickEvery = 10 * time.Millisecond

const (
	// A store is late once it has owed an answer for leastTimeout, and for timeoutFactor
	// times as long as the quickest store usually takes. When all are slow the cause is the
	// load, and hedges would only add to it.
	leastTimeout  = 8 * time.Millisecond
	timeoutFactor = 4
	// A store that is bypassFactor times as late is sent nothing more until it has answered.
	bypassFactor = 10
	// lostAfter is when an answer is no longer expected. By then the routes have passed over a dead store, and the asker has repeated its fetch.
	lostAfter = 500 * time.Millisecond
	// probeEvery is half of leastTimeout, so that a store which has just stalled is found late without a probe behind every read.
	probeEvery = 4 * time.Millisecond
	// probeBit is in the IDs of probes, and in none of the sequencer's.
	probeBit = 1 << 63
)

// Send is how a Hedger sends. It must not block.
type Send func(to cluster.Process, f *wire.Fetch)

// Hedger serves one term of one leader. It is safe for concurrent use.
type Hedger struct {
	self   cluster.Process
	routes func() *copies.Routes
	send   Send

	mu     sync.Mutex
	queues map[queueName]*queue
	usual  map[bool]time.Duration // of the quickest queue, by wire.Fetch.Exact
	probes uint64
	hedges uint64
}

// queueName tells a store's reads from its prefetches, which it queues apart.
type queueName struct {
	store cluster.Process
	exact bool
}

// queue is what one store owes, oldest first.
type queue struct {
	queueName
	owed     []owed
	hedged   int // so many of the first need no hedge any more
	usual    time.Duration
	probedAt voting.Time
	unprobed logpos.Index // the position of the last read, unless a probe has followed it
}

type owed struct {
	fetch  *wire.Fetch
	sentAt voting.Time
	timed  bool // its answer comes to the leader
}

// New makes a Hedger for the log called self. routes gives the present routes.
func New(self cluster.Process, routes func() *copies.Routes, send Send) *Hedger {
	return &Hedger{self: self, routes: routes, send: send, queues: map[queueName]*queue{}}
}

// Hedges counts the fetches that were sent to second copies.
func (h *Hedger) Hedges() uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.hedges
}

// Fetch sends f, which must not change afterwards. Heavy work, scans and lists of holds are not hedged, being
// costly, and no measure of a stall. Nor is a store of another site, which is a second copy already.
func (h *Hedger) Fetch(now voting.Time, store cluster.Process, f *wire.Fetch) {
	if f.Heavy || f.Scan != nil || f.Postings != nil || store.Place() != h.self.Place() || h.expect(now, store, f) {
		h.send(store, f)
	}
}

// expect notes that a store is about to owe f, or else sends f past it and reports false.
func (h *Hedger) expect(now voting.Time, store cluster.Process, f *wire.Fetch) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	q := h.queueOf(queueName{store, f.Exact})
	if q.waited(now) > bypassFactor*h.timeout(q) {
		return h.hedge(f, store)
	}
	if q.owed = append(q.owed, owed{f, now, !f.Exact}); f.Exact {
		q.unprobed = f.At
	}
	h.chase(now, q)
	return true
}

// Answered notes an answer to the leader, and reports whether it was a probe's, which nobody else wants.
func (h *Hedger) Answered(now voting.Time, store cluster.Process, id uint64) (probe bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	probe = id&probeBit != 0
	q := h.queues[queueName{store, probe}]
	if q == nil {
		return probe
	}
	i := slices.IndexFunc(q.owed, func(o owed) bool { return o.timed && o.fetch.ID == id })
	if i < 0 {
		return probe
	}
	took := now - q.owed[i].sentAt
	q.usual += (took - q.usual) / 16
	switch {
	case probe:
		q.forget(0, i+1)
	case took <= h.timeout(q): // so what has been hedged before it was lost, or is held up alone
		q.forget(i, i+1)
		q.forget(0, min(i, q.hedged))
	default:
		q.forget(i, i+1)
	}
	return probe
}

// Tick does what depends on the passing of time.
func (h *Hedger) Tick(now voting.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	usual, inUse := map[bool]time.Duration{}, h.routes().Stores
	for name, q := range h.queues {
		h.chase(now, q)
		lost := 0
		for lost < len(q.owed) && now-q.owed[lost].sentAt > lostAfter {
			lost++
		}
		if q.forget(0, lost); len(q.owed) == 0 && !slices.Contains(inUse, name.store) {
			delete(h.queues, name)
		} else if least, ok := usual[name.exact]; !ok || q.usual < least {
			usual[name.exact] = q.usual
		}
	}
	h.usual = usual
}

func (h *Hedger) queueOf(name queueName) *queue {
	if h.queues[name] == nil {
		h.queues[name] = &queue{queueName: name, probedAt: -probeEvery}
	}
	return h.queues[name]
}

func (h *Hedger) timeout(q *queue) time.Duration {
	return max(leastTimeout, timeoutFactor*h.usual[q.exact])
}

// chase sends the probe that is due, and hedges all that a late store owes.
func (h *Hedger) chase(now voting.Time, q *queue) {
	if q.unprobed != 0 && now-q.probedAt >= probeEvery {
		h.probes++
		probe := &wire.Fetch{ID: probeBit | h.probes, At: q.unprobed, Exact: true}
		h.send(q.store, probe)
		q.owed, q.probedAt, q.unprobed = append(q.owed, owed{probe, now, true}), now, 0
	}
	if q.waited(now) <= h.timeout(q) {
		return
	}
	for ; q.hedged < len(q.owed); q.hedged++ {
		if o := q.owed[q.hedged]; !q.exact || !o.timed {
			h.hedge(o.fetch, q.store)
		}
	}
}

// hedge sends f to the second copies of its keys, and reports whether the late store has some that no other has.
func (h *Hedger) hedge(f *wire.Fetch, late cluster.Process) (needed bool) {
	for store, part := range h.routes().Second.Divide(f) {
		if store == late {
			needed = true
		} else {
			h.hedges++
			h.send(store, part)
		}
	}
	return needed
}

// waited is for how long the store has owed the leader an answer.
func (q *queue) waited(now voting.Time) time.Duration {
	for _, o := range q.owed {
		if o.timed {
			return now - o.sentAt
		}
	}
	return 0
}

func (q *queue) forget(from, to int) {
	q.owed = slices.Delete(q.owed, from, to)
	q.hedged -= min(q.hedged, to) - min(q.hedged, from)
}
