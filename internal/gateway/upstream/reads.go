package upstream

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"holdout/internal/auth/users"
	"holdout/internal/engine"
	"holdout/internal/gateway/fifo"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

const (
	// These bound the reads that are sent and unanswered, whatever the windows allow. They leave
	// a shard 900,000 reads a second with a round trip of 70 ms. A store queues as many fetches as there are attempts.
	windowAttempts = 4096
	windowReads    = 64 << 10
	// windowHeavyBytes bounds the prices of the heavy reads under way, but for the last. One host's largest leaves room.
	windowHeavyBytes = 2 * engine.MaxBytes
	// slowestHeavy is the speed, in bytes a second, under which a heavy read is taken for lost.
	slowestHeavy = 1 << 20
)

// Reads is the read path. The leader names a position, the stores send the
// records there, and the commands are evaluated here: nothing is logged.
// This file sends the reads and keeps time for them. What becomes of each
// is in attempt.go, and why its answer can be trusted is in confirm.go.
//
// A shard has a second one for heavy reads, and two for local reads.
type Reads struct {
	router      *Router
	heavy       bool
	local       *LocalReads // nil unless it is one of their paths
	bytes       int         // the prices of the commands in attempts
	waiting     line
	attempts    fifo.Queue[attempt]
	firstID     uint64 // random, so that an answer meant for an earlier start fits no attempt
	commands    int    // in attempts
	roundTrip   RoundTrip
	awaitsRound atomic.Bool   // for those who route confirmations: set before it asks, and until no attempt is left
	askedAt     time.Duration // when it last started a round
	moved       time.Duration // the last answer that was not past the oldest attempt
	failure     string        // why the last attempt failed, unless one has worked since
}

func newReads(r *Router, heavy bool) *Reads {
	return &Reads{router: r, heavy: heavy, firstID: rand.Uint64()}
}

// Serving reports that there is a log to ask.
func (s *Reads) Serving() bool {
	if s.local != nil {
		return s.local.chosen.log != ""
	}
	return s.router.leader.Known()
}

// Queued counts the reads that have been added and not answered.
func (s *Reads) Queued() int { return s.waiting.commands + s.commands }

// InFlight counts those of them that have been sent.
func (s *Reads) InFlight() int { return s.commands }

// Failure says why the last attempt failed, unless one has worked since.
func (s *Reads) Failure() string { return s.failure }

// Add puts a read in line for the next attempt.
func (s *Reads) Add(t Handle) {
	if c := t.call(); c == nil || c.Write { // it would be evaluated here, and acknowledged without any effect
		panic(fmt.Sprintf("upstream: call %d has lapsed (%v), or is a write on the read path", t.Number, c == nil))
	}
	if s.local != nil {
		assertLocal(t)
	}
	s.waiting.Push(t)
}

// flush sends what can be sent.
func (s *Reads) flush() {
	for s.Serving() && s.attempts.Len() < windowAttempts && s.commands < windowReads &&
		(!s.heavy || s.bytes < windowHeavyBytes) && s.dropLapsed() {
		list := s.router.Users()
		if first := s.waiting.First(); first.call().Page != nil && first.call().Login.LapsedIn(list) {
			first.Connection.RetryReads(0) // no command can stand in for a page, so its connection refuses it
		} else {
			s.send(list)
		}
	}
}

// dropLapsed reports whether a live read is left waiting.
func (s *Reads) dropLapsed() bool {
	for s.waiting.Len() > 0 && s.waiting.First().call() == nil {
		s.waiting.First().release()
		s.waiting.Pop()
	}
	return s.waiting.Len() > 0
}

// send makes one attempt of the first waiting commands. A query for a page travels alone.
func (s *Reads) send(list *users.List) {
	read, count := wire.Read{ID: s.firstID + s.attempts.Tail, Term: s.router.leader.Term, Heavy: s.heavy, Made: s.router.logTime(), Users: s.router.serialOf(list)}, 1
	var commands []engine.Command
	if first := *s.waiting.First(); first.call().Page != nil {
		first.call().Page.fill(&read, first)
	} else {
		commands = nextBatch(&s.waiting, list)
		count = len(commands)
	}
	handles, reads := s.waiting.Take(count)
	a := attempt{handles: handles, reads: reads, commands: commands, users: read.Users, term: read.Term, floor: s.router.answered.position(), postings: read.Postings != nil, sentAt: s.router.now()}
	timeouts, asked := 0, 0
	followed := refuseDisputed(s.router.Layout.Current(), commands, handles)
	for _, t := range a.handles {
		r := t.call()
		timeouts = max(timeouts, t.Connection.ReadTimeouts())
		a.bytes += r.Price.Bytes
		asked += r.Cost.Fixed
	}
	s.bytes += a.bytes
	a.timeout = s.roundTrip.timeout(timeouts)
	log, lane := s.router.leader.Log, transport.Reads.Or(s.heavy)
	if s.local != nil {
		log, lane = s.local.address(&read, &a), transport.Local
	} else if !handles[0].call().Page.confirmedByLog() {
		a.round = s.ask()
	}
	s.attempts.Push(a)
	s.commands += reads

	var records *engine.Table
	var frame []byte
	s.aside(read.ID, s.heavy && asked > HeavyBytes && commands != nil, func() { // any others leave in order, and so get their positions in order
		if commands != nil {
			records = engine.Named(commands)
			for _, key := range followed {
				records.Want(key)
			}
			read.Keys, read.Limits = records.Keys(), records.Limits()
		}
		frame = wire.Encode(&read)
	}, func(a *attempt) {
		a.records = records
		if !s.router.Network.Send(log, lane, frame) {
			s.fail(a, "overload: the link to the leader is full")
		}
	})
}

func (s *Reads) trim() {
	for s.attempts.Len() > 0 && s.attempts.First().handles == nil {
		s.attempts.Pop()
	}
	s.awaitsRound.Store(s.attempts.Len() > 0)
}

// allowance is the time that the heavy answers under way may take to cross a slow link.
func (s *Reads) allowance() time.Duration {
	if !s.heavy {
		return 0
	}
	return time.Duration(s.bytes) * (time.Second / slowestHeavy)
}

// tick retries what has failed. While answers to earlier attempts still come,
// the link is slow and not lossy, and asking again would only make it slower.
func (s *Reads) tick() {
	var givenUp []uint64 // stores may still be working on these
	for n, now := s.attempts.Head, s.router.now(); n < s.attempts.Tail; n++ {
		a := s.attempts.At(n)
		unanswered := a.handles != nil && a.last == nil
		s.noteTakeover(a)
		switch {
		case a.handles == nil:
		case !slices.ContainsFunc(a.handles, Handle.live):
			s.end(a)
		case a.retryAt != 0 && now >= a.retryAt:
			s.retry(a, 0)
		case now >= max(a.sentAt, a.heldUntil, s.moved)+a.timeout+s.allowance():
			s.failure = "no store answered in time"
			if a.last != nil {
				s.failure = s.router.lastKnown.Unconfirmed()
				s.confirmByLog(a)
			}
			s.retry(a, 1)
		case s.wantsAnotherRound(a):
			s.ask()
		}
		if unanswered && a.handles == nil {
			givenUp = append(givenUp, s.firstID+n)
		}
	}
	s.cancel(givenUp)
	s.trim()
	s.dropLapsed()
	s.waiting.Shrink()
}

// cancel has the leader tell the stores that nobody waits for these attempts.
func (s *Reads) cancel(ids []uint64) {
	if len(ids) > 0 && s.router.leader.Known() {
		s.router.Network.Send(s.router.leader.Log, transport.Reads, wire.Encode(&wire.Cancel{IDs: ids}))
	}
}

// follow turns to a new leader.
func (s *Reads) follow() {
	for n := s.attempts.Head; n < s.attempts.Tail; n++ {
		s.retry(s.attempts.At(n), 0)
	}
	s.trim()
	s.hurry()
}

// hurry ends the long waits that grew while the leader was silent or refusing.
func (s *Reads) hurry() {
	for n := s.attempts.Head; n < s.attempts.Tail; n++ {
		a := s.attempts.At(n)
		a.timeout = min(a.timeout, s.roundTrip.timeout(0))
	}
	s.router.shard.ResetReadTimeouts()
}
