package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	retryAfter = 20 * time.Millisecond
	// settleAfter is how long a hold stays open before its capture or release.
	settleAfter = 200 * time.Millisecond
	// lookupAfter is when a hold should have expired, and been released.
	lookupAfter = holdLife + time.Second
	// lookupAgain is the pause after finding that it has not.
	lookupAgain = 200 * time.Millisecond
	// nap is the longest sleep, and so how late a retry can be noticed.
	nap = 5 * time.Millisecond
	// maxBatch bounds the requests of one system call.
	maxBatch = 512
	// maxRetries is how many requests of one source may wait to be sent again
	// before new ones are held back, with their waits running.
	maxRetries = 1 << 14
)

// source is one even stream of requests at one entry point, and all that follows
// from them. A request is made only when a connection can take it, so a backlog
// is just the distance between the schedule and the clock.
type source struct {
	run        *run
	gateway    int
	gap        float64 // between requests, in nanoseconds
	writeShare float64
	figures    *figures

	turn    sync.Mutex // held by the one connection that is waiting for work
	traffic *traffic
	next    float64 // when the next request is due

	// open counts the requests that are made and not concluded, and the holds
	// that await their last step.
	open  atomic.Int64
	ended atomic.Bool

	mu          sync.Mutex
	retries     waiting
	settlements waiting // each takes the place of a payment
	lookups     waiting // beside the schedule, and not timed
}

func newSource(r *run, gateway int, writeRate, readRate float64) *source {
	rate := writeRate + readRate
	gap := float64(time.Second) / rate
	return &source{
		run: r, gateway: gateway, gap: gap, writeShare: writeRate / rate, next: gap * rand.Float64(),
		figures: newFigures(), traffic: newTraffic(&r.Options, r.hotSeed),
	}
}

// waiting is a queue of requests, none of which may go before its time.
type waiting []delayed

type delayed struct {
	Request
	until time.Duration
}

func (w *waiting) ready(now time.Duration) bool { return len(*w) > 0 && (*w)[0].until <= now }

func (w *waiting) pop() Request {
	r := (*w)[0].Request
	*w = (*w)[1:]
	return r
}

func (s *source) later(w *waiting, r Request, until time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	*w = append(*w, delayed{r, until})
}

// take waits for requests to fall due, and returns up to limit of them, ready to
// send. It returns none once the source has finished, or ctx has ended.
func (s *source) take(ctx context.Context, batch []Request, limit int) []Request {
	s.turn.Lock()
	defer s.turn.Unlock()
	for ctx.Err() == nil {
		now := s.run.now()
		if batch = s.collect(batch, limit, now); len(batch) > 0 {
			s.prepare(batch)
			break
		}
		if !s.scheduling(now) && s.open.Load() == 0 {
			s.ended.Store(true)
			break
		}
		if pause := time.Duration(s.next) - now; pause > 0 {
			time.Sleep(min(pause, nap))
		} else {
			time.Sleep(nap)
		}
	}
	return batch
}

// scheduling reports whether new requests are still to be made. The caller holds turn.
func (s *source) scheduling(now time.Duration) bool {
	return s.next < float64(s.run.end()) && !s.run.overtime(now)
}

// done reports that nothing more will be sent, also if no client ever got to take.
func (s *source) done() bool {
	return s.ended.Load() || s.run.overtime(s.run.now()) && s.open.Load() == 0
}

func (s *source) collect(batch []Request, limit int, now time.Duration) []Request {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(batch) < limit {
		switch scheduling := s.scheduling(now); {
		case s.retries.ready(now):
			batch = append(batch, s.retries.pop())
		case s.lookups.ready(now):
			batch = append(batch, s.lookups.pop())
		case scheduling && s.next <= float64(now) && len(s.retries) < maxRetries:
			batch = append(batch, Request{})
			s.originate(&batch[len(batch)-1], now)
		case !scheduling && now >= s.run.end() && len(s.settlements) > 0:
			batch = append(batch, s.settlements.pop())
			s.settle(&batch[len(batch)-1], now)
		default:
			return batch
		}
	}
	return batch
}

// originate fills in the next request of the schedule.
func (s *source) originate(r *Request, now time.Duration) {
	due := s.advance()
	write := s.traffic.chance(s.writeShare)
	if write && s.settlements.ready(now) {
		*r = s.settlements.pop()
		s.settle(r, due)
		return
	}
	s.open.Add(1)
	if r.Entry, r.Due = s.run.Gateways[s.gateway].Entry, due; write {
		s.traffic.payment(r)
	} else {
		s.traffic.read(r)
	}
}

func (s *source) settle(r *Request, due time.Duration) {
	r.Due = due
	s.traffic.settlement(r)
}

// advance returns when the next request is due, and moves on to the one after.
func (s *source) advance() time.Duration {
	due, gap, burst := time.Duration(s.next), s.gap/s.run.Pace.get(), &s.run.Burst
	if into := due - s.run.Warmup - burst.At; 0 <= into && into < burst.For {
		gap /= burst.Factor
	}
	s.next += gap
	return due
}

func (s *source) prepare(batch []Request) {
	for n := range batch {
		if batch[n].Attempt == 0 {
			s.run.ledger.offer(&batch[n])
		}
	}
	now := s.run.now()
	for n := range batch {
		r := &batch[n]
		if r.Attempt++; r.Attempt == 1 {
			r.FirstSent = now
		}
		r.Sent = now
	}
}

// attempted takes in what came of an attempt.
func (s *source) attempted(r *Request) {
	if hook := s.run.Hooks.Attempt; hook != nil {
		hook(r)
	}
	s.figures.record(r, s.run.Warmup, s.run.end())
	switch {
	case r.Outcome >= Unavailable:
		s.later(&s.retries, *r, r.Done+retryAfter)
		return
	case r.Kind == Lookup && r.Outcome == Answered && r.Text == "held":
		s.later(&s.lookups, *r, r.Done+lookupAgain)
		return
	}
	if err := s.run.ledger.conclude(r); err != nil {
		s.run.wrong(r.describe(s.run.Prefix) + ": " + err.Error())
	} else if r.Kind == Hold && r.Outcome == Answered {
		s.follow(r)
		return
	} else if s.run.RollCall {
		s.traffic.roll.note(r)
	}
	s.open.Add(-1)
}

// follow queues the last step of a hold that was granted.
func (s *source) follow(hold *Request) {
	if !hold.Expires {
		s.later(&s.settlements, hold.step(Capture), hold.Done+settleAfter)
		return
	}
	lookup := hold.step(Lookup)
	lookup.Due = hold.Done + lookupAfter
	s.later(&s.lookups, lookup, lookup.Due)
}

// skipRest counts the requests that fell due and were never made.
func (s *source) skipRest() (skipped int64) {
	for ; s.next < float64(s.run.end()); s.advance() {
		skipped++
	}
	return skipped
}
