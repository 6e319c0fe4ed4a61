package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// settleAfter is how long a hold stays open before its capture or release.
	settleAfter = 200 * time.Millisecond
	// lookupAfter is when a hold should have expired, and been released.
	lookupAfter = holdLife + time.Second
	// lookupAgain is the pause after finding that it has not.
	lookupAgain = 200 * time.Millisecond
	// nap is the longest sleep, and so how late a retry can be noticed.
	nap = 5 * time.Millisecond
	// batchEvery is the shortest sleep. It adds to the latencies, but waking for
	// every request or two would take the cores from the cluster.
	batchEvery = 500 * time.Microsecond
	// maxRetries is how many requests of one source may wait to be sent again
	// before new ones are held back, with their latencies running.
	maxRetries = 1 << 14
)

// source is one even stream of requests at one entry point, and all that follows
// from them. A request is made only when a connection can take it, so a backlog
// is just the distance between the schedule and the clock.
type source struct {
	run        *run
	entry      int // in run.entries
	route      route
	gap        float64 // between requests, in nanoseconds
	writeShare float64
	figures    *figures
	past       past

	// open counts the requests that are made and not concluded, the holds
	// that await their last step, and the transfers that await their refund.
	open atomic.Int64

	mu          sync.Mutex
	traffic     *traffic
	next        float64 // when the next request is due
	retries     waiting
	settlements waiting // and refunds; each takes the place of a payment
	lookups     waiting // beside the schedule, and not timed
}

func newSource(r *run, entry int, route route, writeRate, readRate float64) *source {
	rate := writeRate + readRate
	gap := float64(time.Second) / rate
	return &source{
		run: r, entry: entry, route: route, gap: gap, writeShare: writeRate / rate, next: gap * rand.Float64(),
		figures: newFigures(&r.Options), traffic: newTraffic(&r.Options, &r.hot),
	}
}

func (s *source) later(w *waiting, r *Request, until time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w.add(r, until)
}

// take waits for requests to fall due, and returns up to limit of them. It returns
// none once ctx has ended.
func (s *source) take(ctx context.Context, batch []Request, limit int) []Request {
	for pause := time.Duration(0); ctx.Err() == nil; time.Sleep(pause) {
		if batch, pause = s.collectAll(batch, limit); len(batch) > 0 {
			break
		}
	}
	return batch
}

// collectAll appends the requests that are due, up to limit, with one lock and one reading of the clock.
func (s *source) collectAll(batch []Request, limit int) (_ []Request, pause time.Duration) {
	now := s.run.now()
	s.mu.Lock()
	defer s.mu.Unlock()
	for n := len(batch); n < limit; n++ {
		batch = slices.Grow(batch, 1)[:n+1]
		if found, pause := s.fillNext(&batch[n], now); !found {
			return batch[:n], pause
		}
	}
	return batch, 0
}

// scheduling reports whether new requests are still to be made. The caller holds mu.
func (s *source) scheduling(now time.Duration) bool {
	return s.next < float64(s.run.end()) && !s.run.overtime(now)
}

// busy reports that something is still to be sent or answered. Once false, it stays so.
func (s *source) busy() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.scheduling(s.run.now()) || s.open.Load() > 0
}

// collect fills in the next request that is due, or else says how long to pause.
func (s *source) collect(r *Request, now time.Duration) (found bool, pause time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.fillNext(r, now)
}

// fillNext is collect for a caller that holds mu.
func (s *source) fillNext(r *Request, now time.Duration) (found bool, pause time.Duration) {
	for {
		*r = Request{}
		switch scheduling := s.scheduling(now); {
		case s.retries.ready(now):
			s.retries.takeInto(r)
		case s.lookups.ready(now):
			s.lookups.takeInto(r)
		case scheduling && s.next <= float64(now) && len(s.retries) < maxRetries:
			s.originate(r, now)
		case !scheduling && now >= s.run.end() && len(s.settlements) > 0:
			s.settle(r, now)
		case scheduling:
			return false, time.Duration(min(max(s.next-float64(now), float64(batchEvery)), float64(nap)))
		default:
			return false, nap
		}
		if !s.run.tooLate(r.Due, now) || !r.dispensable() {
			return true, 0
		}
		r.source.giveUp(r)
	}
}

func (r *run) tooLate(due, now time.Duration) bool { return r.GiveUp > 0 && now-due > r.GiveUp }

// originate fills in the next request of the schedule.
func (s *source) originate(r *Request, now time.Duration) {
	due, t := s.advance(), s.traffic
	write := t.chance(s.writeShare)
	if write && s.settlements.ready(now) {
		s.settle(r, due)
		return
	}
	s.open.Add(1)
	r.Entry, r.Due, r.source = s.run.entries[s.entry], due, s
	plain, key := t.chance(t.Keys), t.random.Uint32N(uint32(len(s.run.keys.keys)))
	switch {
	case !write && plain:
		r.Kind, r.plain.key = Get, key
	case !write:
		t.read(r)
	case plain && s.run.keys.set(r, key):
	case t.chance(t.Repeats) && s.past.repeat(r, now, t.repeatAfter):
	default:
		t.payment(r)
	}
}

func (s *source) settle(r *Request, due time.Duration) {
	s.settlements.takeInto(r)
	r.Due = due
	if r.isRefund() {
		s.traffic.roll.draw(r)
	} else {
		s.traffic.settlement(r)
	}
}

// advance returns when the next request is due, and moves on to the one after.
func (s *source) advance() time.Duration {
	due := time.Duration(s.next)
	s.next += s.gap / s.run.rateFactor(s.entry, due) // for ever, once the load has moved away
	return due
}

// prepare must come just before each sending of a request.
func (s *source) prepare(r *Request, now time.Duration) {
	if r.Attempt == 0 && r.Kind == Get {
		s.run.keys.offer(r)
	} else if r.Attempt == 0 {
		s.run.ledger.offer(r)
	}
	r.Sent = now
	if r.Attempt++; r.Attempt == 1 {
		r.FirstSent = r.Sent
	}
}

// attempted takes in what came of an attempt at one of the source's own requests.
func (s *source) attempted(r *Request) {
	if hook := s.run.Hooks.Attempt; hook != nil {
		hook(r)
	}
	s.figures.record(r, s.run.Warmup, s.run.end())
	switch {
	case r.Outcome >= Unavailable:
		r.inDoubt = r.inDoubt || r.Outcome > Unavailable
		by := s.retrier()
		by.later(&by.retries, r, r.Done+s.run.pauseAfter(r.Attempt))
		return
	case r.Kind == Lookup && r.Outcome == Answered && r.Text == "held":
		s.later(&s.lookups, r, r.Done+lookupAgain)
		return
	}
	if r.Outcome == NoFunds && r.From == HotPayer {
		s.run.hot.payerRanDry.Store(true)
	}
	switch err := s.run.conclude(r); {
	case err != nil:
		s.run.wrong(r.describe(s.run.Prefix) + ": " + err.Error())
	case r.Kind == Hold && r.Outcome == Answered:
		s.follow(r)
		return
	case r.Kind.Pays() || r.Kind == Lookup:
		if s.run.RollCall {
			s.traffic.roll.note(r)
		}
		if r.Kind != Transfer || r.isRefund() {
			break
		}
		if s.run.Repeats > 0 {
			s.past.note(r)
		}
		if r.Outcome == Answered && s.run.Refunds > 0 && rand.Float64() < s.run.Refunds {
			s.later(&s.settlements, new(r.refund()), r.Done+rand.N(s.run.LongestWait))
			return
		}
	}
	s.open.Add(-1)
}

// conclude checks a request's final outcome and books it. The error says why it is wrong.
func (r *run) conclude(request *Request) error {
	switch request.Kind {
	case Get, Set:
		return r.keys.conclude(request)
	case Repeat:
		return checkRepeat(request)
	}
	return r.ledger.conclude(request)
}

// retrier is the source whose connections send a request again.
func (s *source) retrier() *source {
	for s.run.Retry == Anywhere {
		if other := s.run.sources[rand.IntN(len(s.run.sources))]; other.writeShare == s.writeShare {
			return other
		}
	}
	return s
}

// giveUp drops a request that was never sent, or only ever answered UNAVAILABLE.
// From now on the checks count on it, so they test what that answer promises.
func (s *source) giveUp(r *Request) {
	if r.Kind == Set {
		s.run.keys.withdraw(r)
	} else if r.Attempt > 0 {
		s.run.ledger.book(r, refused)
	}
	s.figures.recordGivenUp(r, s.run.Warmup, s.run.end())
	s.open.Add(-1)
}

// follow queues the last step of a hold that was granted.
func (s *source) follow(hold *Request) {
	if !hold.Expires {
		wait := settleAfter
		if hold.long {
			wait += rand.N(s.run.LongestWait)
		}
		s.later(&s.settlements, new(hold.step(Capture)), hold.Done+wait)
		return
	}
	lookup := hold.step(Lookup)
	lookup.Due = hold.Done + lookupAfter
	s.later(&s.lookups, &lookup, lookup.Due)
}

// skipRest counts the requests that fell due and were never made, and the writes among them.
func (s *source) skipRest() (skipped, writes int64) {
	for ; s.next < float64(s.run.end()); s.advance() {
		skipped++
		if s.traffic.chance(s.writeShare) {
			writes++
		}
	}
	return skipped, writes
}
