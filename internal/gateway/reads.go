package gateway

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"holdout/internal/confirm"
	"holdout/internal/engine"
	"holdout/internal/transport"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

const (
	windowAttempts = 4096
	windowReads    = 64 << 10
	// windowHeavyBytes bounds the prices of the heavy reads under way, but for the last.
	windowHeavyBytes = 8 << 20
	// slowestHeavy is the speed, in bytes a second, under which a heavy read is taken for lost.
	slowestHeavy = 1 << 20
	// manyReads are evaluated without the mutex, which would otherwise be held for that a quarter of its time.
	manyReads = 128
	// failurePause keeps a read that is refused from going round in a tight loop.
	failurePause = 20 * time.Millisecond
)

// reads is the read path. The leader names a position, the stores send the
// records there, and the commands are evaluated here: nothing is logged.
//
// Invariant: nothing that the stores say reaches a client until a round, sent
// after the read arrived, has confirmed the term of that leader.
//
// An attempt is never repeated. When one fails, its connections take back all
// their reads and dispatch them afresh, which keeps them in order.
//
// A relay has a second one for heavy reads.
type reads struct {
	relay       *relay
	heavy       bool
	bytes       int // the prices of the commands in attempts
	delay       delayMeter
	waiting     queue[ticket]
	attempts    queue[attempt]
	firstID     uint64 // random, so that an answer meant for an earlier start fits no attempt
	commands    int    // in attempts
	yieldUntil  time.Duration
	window      window
	trip        roundTrip
	awaitsRound atomic.Bool   // for those who route confirmations: set before it asks, and until no attempt is left
	askedAt     time.Duration // when it last started a round
	moved       time.Duration // the last answer that was not past the oldest attempt
	failure     string        // why the last attempt failed, unless one has worked since
}

// attempt is one Read. The zero value is one that is over.
type attempt struct {
	tickets    []ticket
	commands   []engine.Command // one for each ticket; nil for a scan
	records    *engine.Table    // nil for a scan
	term       voting.Term
	round      uint64        // that must confirm the term
	last       *wire.Fetched // set once the stores have said all
	fetchedIn  time.Duration // how long that took
	bytes      int           // their prices
	evaluating bool
	begun      bool         // some store has answered
	at         voting.Index // of the records so far
	sentAt     time.Duration
	patience   time.Duration
	retryAt    time.Duration // set once it is known to have failed
}

func newReads(r *relay, heavy bool) *reads {
	return &reads{relay: r, heavy: heavy, window: window{target: readDelayTarget}, firstID: rand.Uint64()}
}

// waited is how long the stores have owed their oldest answer.
func (s *reads) waited() time.Duration {
	for n := s.attempts.head; n < s.attempts.tail; n++ {
		if a := s.attempts.at(n); a.tickets != nil && a.last == nil {
			return s.relay.now - a.sentAt
		}
	}
	return 0
}

func (s *reads) serving() bool { return s.relay.leader.known() }

func (s *reads) queued() int { return s.waiting.len() + s.commands }

// flush sends what can be sent.
func (s *reads) flush() {
	for s.relay.leader.known() && s.attempts.len() < windowAttempts && s.commands < windowReads &&
		(!s.heavy || s.bytes < windowHeavyBytes) && s.dropLapsed() {
		s.send()
	}
}

// dropLapsed reports whether a live read is left waiting.
func (s *reads) dropLapsed() bool {
	for s.waiting.len() > 0 && s.waiting.first().request() == nil {
		s.waiting.pop()
	}
	return s.waiting.len() > 0
}

// send makes one attempt of the first waiting commands. A scan travels alone.
func (s *reads) send() {
	read, count := wire.Read{ID: s.firstID + s.attempts.tail, Term: s.relay.leader.term, Heavy: s.heavy}, 1
	var commands []engine.Command
	if scan := s.waiting.first().request().scan; scan != nil {
		read.Scan = new(scan.Scan)
	} else {
		commands = nextBatch(&s.waiting)
		count = len(commands)
	}
	a := attempt{tickets: s.waiting.take(count), commands: commands, term: read.Term, round: s.ask(), sentAt: s.relay.now}
	timeouts, asked := 0, 0
	for _, t := range a.tickets {
		timeouts = max(timeouts, t.pipeline.timeouts)
		a.bytes += t.request().price.bytes
		asked += t.request().cost.Fixed
	}
	s.bytes += a.bytes
	a.patience = s.trip.patience(timeouts)
	s.attempts.push(a)
	s.commands += count

	var records *engine.Table
	var frame []byte
	s.aside(read.ID, s.heavy && asked > heavyBytes, func() { // any others leave in order, and so get their positions in order
		if read.Scan == nil {
			records = engine.Named(commands)
			read.Keys, read.Limits = records.Keys(), records.Limits()
		}
		frame = wire.Encode(&read)
	}, func(a *attempt) {
		a.records = records
		if !s.relay.network.Send(s.relay.leader.log, transport.Reads.Or(s.heavy), frame) {
			s.fail(a, "overload: the link to the leader is full")
		}
	})
}

// aside is relay.aside for the attempt with an id. It leaves out the rest if the attempt is over by then.
func (s *reads) aside(id uint64, large bool, work func(), rest func(*attempt)) {
	s.relay.aside(large, work, func() {
		if a := s.live(id); a != nil {
			rest(a)
		}
		if s.heavy && s.waiting.len() > 0 {
			s.relay.wake()
		}
	})
}

// live is the attempt with an id, or nil if that is over.
func (s *reads) live(id uint64) *attempt {
	if n := id - s.firstID; n >= s.attempts.head && n < s.attempts.tail && s.attempts.at(n).tickets != nil {
		return s.attempts.at(n)
	}
	return nil
}

func (s *reads) ask() (round uint64) {
	s.askedAt = s.relay.now
	s.awaitsRound.Store(true)
	return s.relay.rounds.Next(s.relay.leader.term)
}

func (s *reads) fail(a *attempt, why string) {
	s.failure = why
	if a.retryAt == 0 {
		a.retryAt = s.relay.now + failurePause
	}
}

// fetched takes one store's answer, which may be the last that its attempt needs.
func (s *reads) fetched(m *wire.Fetched) {
	number := m.ID - s.firstID
	if number <= s.attempts.head { // which it is not, if it is for the other path
		s.moved = s.relay.now
	}
	switch a := s.live(m.ID); {
	case a == nil || a.last != nil:
	case m.Failure != "":
		s.fail(a, m.Failure)
	case m.TooLarge:
		a.last, a.fetchedIn = m, s.relay.now-a.sentAt
		s.finish(a)
	case !a.add(m):
		s.fail(a, "the stores' answers are malformed, or do not fit together")
	case a.records == nil || a.records.Complete():
		a.last, a.fetchedIn = m, s.relay.now-a.sentAt
		s.finish(a)
	}
	s.trim()
}

// confirmed finishes the attempts that have waited for the latest round.
func (s *reads) confirmed() {
	round := s.relay.rounds.Confirmed(s.relay.lastKnown.term)
	for n := s.attempts.head; n < s.attempts.tail && s.attempts.at(n).round <= round; n++ {
		s.finish(s.attempts.at(n))
	}
	s.trim()
}

// finish ends an attempt if it has both the stores' answers and its confirmation.
func (s *reads) finish(a *attempt) {
	switch {
	case a.last == nil || a.evaluating || a.round > s.relay.rounds.Confirmed(a.term):
	case a.last.TooLarge:
		s.tooLarge(a)
	default:
		s.evaluate(a)
	}
}

// add takes one store's records, unless they are of another position than the rest,
// or of another term than the one that is being confirmed.
func (a *attempt) add(m *wire.Fetched) bool {
	if m.Term != a.term {
		return false
	}
	if !a.begun {
		a.begun, a.at = true, m.At
	}
	if a.records == nil {
		return m.At == a.at && engine.AllSound(m.Keys, m.Values)
	}
	keys := a.records.Keys()
	if m.At != a.at || len(m.Slots) != len(m.Values) {
		return false
	}
	for i, slot := range m.Slots {
		if int(slot) >= len(keys) || !engine.Sound(keys[slot], m.Values[i]) {
			return false
		}
		a.records.Set(slot, m.Values[i])
	}
	return true
}

func (s *reads) evaluate(a *attempt) {
	s.trip.observe(s.relay.now - a.sentAt)
	// A round waits in no queue of reads. When it takes longer, a voter has died, and holding reads back would not help.
	s.delay.observe(a.fetchedIn, s.relay.now)
	s.window.observe(len(a.tickets), a.fetchedIn, s.relay.now)
	s.failure = ""
	a.evaluating = true
	commands, records, last, replies := a.commands, a.records, a.last, make([]engine.Reply, len(a.tickets))
	var outdated []int
	s.aside(last.ID, s.heavy || len(commands) >= manyReads, func() {
		for i, c := range commands {
			replies[i] = engine.Evaluate(c, records, last.Time, last.Uptime)
			if engine.Outdated(c, records, last.Time, last.Present) {
				outdated = append(outdated, i)
			}
		}
	}, func(a *attempt) {
		for _, i := range outdated {
			if t := a.tickets[i]; t.live() && !t.request().retimed {
				t.pipeline.retime(t.request())
			}
		}
		for i, t := range a.tickets {
			if r := t.request(); r != nil {
				if r.at = a.at; r.scan != nil {
					r.scan.page = last
				}
				t.pipeline.complete(r, replies[i])
			}
		}
		s.end(a)
	})
}

// tooLarge asks again a command at a time, to find whether any is too large by itself.
func (s *reads) tooLarge(a *attempt) {
	first := a.tickets[0]
	switch r := first.request(); {
	case r == nil:
	case r.scan != nil:
		r.scan.Limit = max(1, r.scan.Limit/2)
	case len(a.tickets) == 1:
		r.at = first.pipeline.position
		first.pipeline.complete(r, engine.ReplyTooLarge)
		s.end(a)
		return
	}
	for _, t := range a.tickets {
		if r := t.request(); r != nil {
			r.need = engine.Need{Longest: max(r.need.Longest, leastGuess), Total: max(r.need.Total, maxBatchBytes)} // so each fills an attempt
		}
	}
	s.retry(a, 0)
}

// retry ends an attempt, and counts that many timeouts against its connections.
func (s *reads) retry(a *attempt, timeouts int) {
	for _, t := range a.tickets {
		if t.request() != nil {
			t.pipeline.timeouts += timeouts
			t.pipeline.rewind()
			s.relay.counts.ReadRetries++
		}
	}
	s.end(a)
}

// divert sends an attempt's reads through the stream, where the release of an entry confirms them.
// That is slow and costly, but serves a gateway that reaches the leader and no quorum.
func (s *reads) divert(a *attempt) {
	for _, t := range a.tickets {
		if r := t.request(); r != nil && r.scan == nil && s.relay.leader.takesWrites() {
			s.relay.counts.ReadRetries++
			t.pipeline.retime(r)
		}
	}
}

func (s *reads) end(a *attempt) {
	s.commands, s.bytes = s.commands-len(a.tickets), s.bytes-a.bytes
	*a = attempt{}
}

func (s *reads) trim() {
	for s.attempts.len() > 0 && s.attempts.first().tickets == nil {
		s.attempts.pop()
	}
	s.awaitsRound.Store(s.attempts.len() > 0)
}

// allowance is the time that the heavy answers under way may take to cross a slow link.
func (s *reads) allowance() time.Duration {
	if !s.heavy {
		return 0
	}
	return time.Duration(s.bytes) * (time.Second / slowestHeavy)
}

// tick retries what has failed. While answers to earlier attempts still come,
// the link is slow and not lossy, and asking again would only make it slower.
func (s *reads) tick() {
	s.tickWindow()
	var givenUp []uint64 // stores may still be working on these
	for n, now := s.attempts.head, s.relay.now; n < s.attempts.tail; n++ {
		a := s.attempts.at(n)
		unanswered := a.tickets != nil && a.last == nil
		switch {
		case a.tickets == nil:
		case !slices.ContainsFunc(a.tickets, ticket.live):
			s.end(a)
		case a.retryAt != 0 && now >= a.retryAt:
			s.retry(a, 0)
		case now >= max(a.sentAt, s.moved)+a.patience+s.allowance():
			s.failure = "no store answered in time"
			if a.last != nil {
				s.failure = s.relay.lastKnown.unconfirmed()
				s.divert(a)
			}
			s.retry(a, 1)
		case s.relay.leader.opening && now > s.askedAt: // a round that finds it still a candidate confirms nothing
			s.ask()
		case a.last != nil && now >= s.askedAt+confirm.AskAgain && s.relay.leader.known():
			s.ask()
		}
		if unanswered && a.tickets == nil {
			givenUp = append(givenUp, s.firstID+n)
		}
	}
	if givenUp != nil && s.relay.leader.known() {
		s.relay.network.Send(s.relay.leader.log, transport.Reads, wire.Encode(&wire.Cancel{IDs: givenUp}))
	}
	s.trim()
	s.dropLapsed()
	s.waiting.shrink()
}

// follow turns to a new leader.
func (s *reads) follow() {
	for n := s.attempts.head; n < s.attempts.tail; n++ {
		s.retry(s.attempts.at(n), 0)
	}
	s.trim()
	s.hurry()
}

// hurry ends the long waits that grew while the leader was silent or refusing.
func (s *reads) hurry() {
	for n := s.attempts.head; n < s.attempts.tail; n++ {
		a := s.attempts.at(n)
		a.patience = min(a.patience, s.trip.patience(0))
	}
	for _, p := range s.relay.pipelines.all() {
		p.timeouts = 0
	}
}
