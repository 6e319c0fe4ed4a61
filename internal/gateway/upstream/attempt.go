package upstream

import (
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/logpos"
	"holdout/internal/wire"
)

const (
	// manyReads are evaluated without the mutex, which would otherwise be held for that a quarter of its time.
	manyReads = 128
	// failurePause keeps a read that is refused from going round in a tight loop.
	failurePause = 20 * time.Millisecond
)

const whyUndecided = "a key's deadline has come, and the log has not yet decided whether it was renewed in time"

// attempt is one Read. The zero value is one that is over.
//
// It is never repeated. When it fails, its connections take back all
// their reads and dispatch them afresh, which keeps them in order.
type attempt struct {
	handles    []Handle
	reads      int              // of clients, that those stand for
	commands   []engine.Command // one for each handle; nil for a page
	records    *engine.Table    // nil for a page
	users      int64            // as in the Read
	term       logpos.Term
	mark       logpos.Mark     // of the first answer
	floor      logpos.Position // what the gateway had answered from when it was sent
	round      uint64          // that must confirm the term
	last       *wire.Fetched   // set once the stores have said all
	fetchedIn  time.Duration   // how long that took
	bytes      int             // their prices
	fetched    int             // the bytes of the records
	postings   bool            // it asks for a page of them
	evaluating bool
	begun      bool         // some store has answered
	at         logpos.Index // of the records so far
	sentAt     time.Duration
	timeout    time.Duration
	retryAt    time.Duration // set once it is known to have failed

	heldUntil    time.Duration // see noteTakeover
	pastTakeover bool

	site    cluster.Process // the log that was asked, if the read is local
	least   logpos.Index    // that a local read may be answered at
	present engine.Time     // that the leader told the probe which admits a local read
}

// live is the attempt with an id, or nil if that is over.
func (s *Reads) live(id uint64) *attempt {
	if n := id - s.firstID; n >= s.attempts.Head && n < s.attempts.Tail && s.attempts.At(n).handles != nil {
		return s.attempts.At(n)
	}
	return nil
}

// aside is Shard.Aside for the attempt with an id. It leaves out the rest if the attempt is over by then.
func (s *Reads) aside(id uint64, large bool, work func(), rest func(*attempt)) {
	s.router.shard.Aside(large, work, func() {
		if a := s.live(id); a != nil {
			rest(a)
		}
		if s.heavy && s.waiting.Len() > 0 {
			s.router.shard.Wake()
		}
	})
}

func (s *Reads) fail(a *attempt, why string) {
	s.failure = why
	if a.retryAt == 0 {
		a.retryAt = s.router.now() + failurePause
	}
}

// fetched takes one store's answer, which may be the last that its attempt needs.
func (s *Reads) fetched(m *wire.Fetched) {
	number := m.ID - s.firstID
	if number <= s.attempts.Head { // which it is not, if it is for the other path
		s.moved = s.router.now()
	}
	switch a := s.live(m.ID); {
	case a == nil || a.last != nil:
	case m.Failure != "":
		s.fail(a, m.Failure)
	case !m.TooLarge && !a.add(m):
		s.fail(a, "the stores' answers are malformed, or do not fit together")
	case !m.TooLarge && a.position().Lacks(a.floor):
		s.fail(a, "the leader "+whyBehind)
	case m.TooLarge || a.records == nil || a.records.Complete():
		a.last, a.fetchedIn = m, s.router.now()-a.sentAt
		s.refund(a)
		s.finish(a)
	}
	s.trim()
}

// refund does not wait for the round, which is in no queue of reads. When that takes longer, a voter has died, and holding reads back would not help.
func (s *Reads) refund(a *attempt) {
	back := refund{sentAt: a.sentAt, now: s.router.now()}
	for i := range a.handles {
		back.add(&a.handles[i])
	}
	back.end()
}

func (a *attempt) position() logpos.Position {
	return logpos.Position{Term: a.term, Index: a.at, Mark: a.mark}
}

// add takes one store's records, unless they are of another position than the rest,
// or of another term than the one that is being confirmed.
func (a *attempt) add(m *wire.Fetched) bool {
	if a.site != "" && !a.begun {
		a.term = m.Term
	}
	if m.Term != a.term || a.begun && m.Mark != a.mark {
		return false
	}
	if !a.begun {
		a.begun, a.at, a.mark = true, m.At, m.Mark
	}
	if a.records == nil {
		return m.At == a.at && schema.AllSound(m.Keys, m.Values)
	}
	keys := a.records.Keys()
	if m.At != a.at || len(m.Slots) != len(m.Values) {
		return false
	}
	for i, slot := range m.Slots {
		if int(slot) >= len(keys) || !schema.Sound(keys[slot], m.Values[i]) {
			return false
		}
		a.records.Set(slot, m.Values[i])
		a.fetched += len(m.Values[i])
	}
	return true
}

// finish ends an attempt if it has both the stores' answers and its confirmation.
func (s *Reads) finish(a *attempt) {
	switch {
	case a.last == nil || a.evaluating || a.round > s.router.Rounds.Confirmed(a.term):
	case s.local != nil && !s.local.admits(a):
		s.fail(a, "the site is too far behind")
	case a.last.TooLarge:
		s.tooLarge(a)
	default:
		s.evaluate(a)
	}
}

// evaluate answers the reads, but for those that are outdated.
//
// Invariant: only the log decides that a key has expired. A reply is that of a position, at that position's
// time, and rests on no key whose deadline lies between that time and the read's arrival. A read that is
// asked again keeps its first present, so that the log's time catches up with it however many keys expire.
func (s *Reads) evaluate(a *attempt) {
	s.roundTrip.observe(s.router.now() - a.sentAt)
	s.failure = ""
	a.evaluating = true
	s.router.answered.note(a.position())
	if s.local != nil {
		s.router.counts.LocalReads += uint64(a.reads)
	}
	if a.postings {
		s.evaluatePostings(a)
		return
	}
	if a.records == nil {
		s.evaluateScan(a)
		return
	}
	commands, records, last, replies := a.commands, a.records, a.last, make([]engine.Reply, len(a.handles))
	presents, fetched, handles := a.presents(), a.fetched, a.handles
	var outdated []int
	s.aside(last.ID, s.heavy || a.reads >= manyReads, func() {
		for i, c := range commands {
			evaluate := engine.Evaluate
			if handles[i].Merged > 0 {
				evaluate = engine.EvaluatePacked
			}
			var stale bool
			if replies[i], stale = evaluate(c, records, last.Times, presents[i]); stale {
				outdated = append(outdated, i)
			}
			replies[i] = Detached(replies[i], fetched)
		}
	}, func(a *attempt) {
		unfinished, others := a.follow(outdated)
		for _, i := range others {
			switch t := a.handles[i]; {
			case !t.live():
			case len(a.handles) == 1 && !t.call().FitsLog():
				s.fail(a, whyUndecided)
				return
			default:
				t.Connection.DivertReads()
			}
		}
		for i, t := range a.handles {
			switch r := t.call(); {
			case r == nil:
			case unfinished[i]:
				t.Connection.Unfinished(&a.handles[i])
			default:
				r.At = a.at
				t.Connection.Complete(&a.handles[i], &replies[i])
			}
		}
		s.end(a)
	})
}

// follow picks out the reads that lack records which only other records name, such as the posting behind a LOOKUP.
// Their next attempt fetches all at one position. A read that then still lacks something is among the others.
func (a *attempt) follow(outdated []int) (unfinished map[int]bool, others []int) {
	if len(outdated) == 0 {
		return nil, nil
	}
	unfinished = map[int]bool{}
	for _, i := range outdated {
		if r := a.handles[i].call(); r != nil && r.Followed == nil {
			if r.Followed = engine.Missing(a.commands[i:i+1], a.records); r.Followed != nil {
				unfinished[i] = true
				continue
			}
		}
		others = append(others, i)
	}
	return unfinished, others
}

// presents gives, for each read, the earliest present that any of its attempts has been told. Each is from after its arrival.
// A local read has that of its probe instead. While the log pauses, a position that lacks no write can be many seconds old.
func (a *attempt) presents() []engine.Time {
	presents := make([]engine.Time, len(a.handles))
	for i, t := range a.handles {
		if a.site != "" {
			presents[i] = max(a.last.Time, a.present)
		} else if r := t.call(); r != nil {
			if r.present == 0 || a.last.Present < r.present {
				r.present = a.last.Present
			}
			presents[i] = r.present
		}
	}
	return presents
}

// tooLarge asks again a command at a time, to find whether any is too large by itself.
func (s *Reads) tooLarge(a *attempt) {
	first := a.handles[0]
	switch r := first.call(); {
	case r == nil:
	case r.Page != nil:
		r.Page.Limit = max(1, r.Page.Limit/2)
	case len(a.handles) == 1:
		r.At = max(first.Connection.LastRead(), a.last.At)
		first.Connection.Complete(&a.handles[0], &engine.ReplyTooLarge)
		s.end(a)
		return
	}
	for _, t := range a.handles {
		if r := t.call(); r != nil {
			r.Need = engine.Need{Longest: max(r.Need.Longest, LeastGuess), Total: max(r.Need.Total, maxBatchBytes)} // so each fills an attempt
		}
	}
	s.retry(a, 0)
}

// retry ends an attempt, and counts that many timeouts against its connections.
func (s *Reads) retry(a *attempt, timeouts int) {
	for _, t := range a.handles {
		if t.call() != nil {
			t.Connection.RetryReads(timeouts)
			s.router.counts.ReadRetries++
		}
	}
	s.end(a)
}

func (s *Reads) end(a *attempt) {
	for i := range a.handles {
		a.handles[i].release()
	}
	s.commands, s.bytes = s.commands-a.reads, s.bytes-a.bytes
	*a = attempt{}
}
