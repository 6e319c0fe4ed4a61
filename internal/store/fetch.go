package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"holdout/internal/net/transport"
	"holdout/internal/store/db"
	"holdout/internal/wire"
)

const (
	fetchWorkers   = 8 // however few the cores, since a worker mostly waits for the disk
	postingWorkers = 3 // for each of the two queues
	// maxShortSteps is how much work a read of postings may do before it begins anew among the long ones.
	maxShortSteps = 2
	// These are as many as one shard of a gateway may have reads under way. More are refused at once, and their askers try again.
	maxQueuedFetches  = 4096
	maxWaitingFetches = 4096
)

var (
	errOverloaded = errors.New("the store has too many reads waiting")
	errTakesLong  = errors.New("the read is not a short one")
)

// waitingFetches holds the fetches whose index has not been applied yet, so that
// they take up no worker.
type waitingFetches struct {
	mu      sync.Mutex
	fetches []waitingFetch
}

type waitingFetch struct {
	fetch    *wire.Fetch
	deadline time.Duration
}

// longestRepeat covers the pauses between a leader's repeats of one fetch.
const longestRepeat = 3 * time.Second

func (s *Server) admit(f *wire.Fetch) {
	if !s.wanted.add(f, s.Clock.Monotonic()+max(s.layout.Current().Settings.CommandDeadline, longestRepeat)) {
		return
	}
	d, err := s.databases.Serving()
	if !s.wanted.charge(f) {
		err = errOverloaded
	}
	if err != nil {
		s.refuseFetch(f, err)
		return
	}
	// Look at the position under the lock, or the wake-up could be missed.
	s.waiting.mu.Lock()
	defer s.waiting.mu.Unlock()
	switch {
	case f.At <= d.Applied().Index:
		s.queueFetch(f)
	case len(s.waiting.fetches) >= maxWaitingFetches:
		s.refuseFetch(f, errOverloaded)
	default:
		s.waiting.fetches = append(s.waiting.fetches, waitingFetch{f, s.Clock.Monotonic() + s.Tuning.FetchWait})
		if !f.Heavy || f.ReplyTo != s.ownLog() { // the log's own checks come many times a second, and are in no hurry
			s.askForEntries()
		}
	}
}

// wakeFetches lets go of the fetches that can be answered now, or have waited enough.
func (s *Server) wakeFetches() {
	for _, f := range s.takeReadyFetches() {
		s.answerOrQueue(f)
	}
}

func (s *Server) takeReadyFetches() (ready []*wire.Fetch) {
	s.waiting.mu.Lock()
	defer s.waiting.mu.Unlock()
	d, err := s.databases.Serving()
	var applied db.AppliedState
	if err == nil {
		applied = d.Applied()
	}
	now := s.Clock.Monotonic()
	s.waiting.fetches = slices.DeleteFunc(s.waiting.fetches, func(w waitingFetch) bool {
		switch {
		case err != nil:
			s.refuseFetch(w.fetch, err)
		case w.fetch.At <= applied.Index:
			ready = append(ready, w.fetch)
		case now >= w.deadline:
			s.refuseFetch(w.fetch, db.BehindError(applied.Index, w.fetch.At))
		default:
			return false
		}
		return true
	})
	return ready
}

func (s *Server) queueFetch(f *wire.Fetch) {
	queue := s.prefetches
	if f.Postings != nil && isLong(f.Postings) {
		queue = s.longPostingFetches
	} else if f.Postings != nil {
		queue = s.postingFetches
	} else if f.Heavy {
		queue = s.heavyFetches
	} else if f.Exact {
		if s.noteQueue(); !s.queueRead(f) {
			s.refuseFetch(f, errOverloaded)
		}
		return
	}
	s.queueIn(queue, f)
}

func (s *Server) queueIn(queue chan<- *wire.Fetch, f *wire.Fetch) {
	select {
	case queue <- f:
	default:
		s.refuseFetch(f, errOverloaded)
	}
}

func (s *Server) answerFetches(ctx context.Context, worker int) {
	for f := s.nextFetch(ctx); f != nil; f = s.nextFetch(ctx) {
		now := s.Clock.Monotonic()
		s.fetchedAt.Store(int64(now))
		s.answerFetch(f, worker)
		s.bookFetch(f, s.Clock.Monotonic()-now)
	}
}

// answerHeavyFetches is the only worker that takes those, so they cannot hold up any other.
func (s *Server) answerHeavyFetches(ctx context.Context) {
	for {
		select {
		case f := <-s.heavyFetches:
			s.answerFetch(f, fetchWorkers)
		case <-ctx.Done():
			return
		}
	}
}

// isLong picks the steps that are known to take more than a few milliseconds. They have workers of their own, so that a short statement never waits behind them.
func isLong(step *wire.PostingStep) bool {
	const fewPostings = 200
	return len(step.Numbers) > fewPostings || (step.Kind == wire.StepRange || step.Kind == wire.StepHolds) && step.Limit > fewPostings
}

// answerPostingFetches keeps the feed and statements, which may read the disk at length, off the workers that payments wait for.
// For the same reason a slow one does not count as a stall, which would make the leader turn from this store.
func (s *Server) answerPostingFetches(ctx context.Context, queue <-chan *wire.Fetch) {
	for {
		select {
		case f := <-queue:
			s.answer(f, s.pacePostingFetch(f, queue == s.postingFetches))
		case <-ctx.Done():
			return
		}
	}
}

// pacePostingFetch makes what a read calls between its steps.
func (s *Server) pacePostingFetch(f *wire.Fetch, short bool) (onward func() error) {
	steps := 0
	return func() error {
		if steps++; short && steps > maxShortSteps {
			return errTakesLong
		}
		return s.wanted.check(f, s.Clock.Monotonic())
	}
}

func (s *Server) bookFetch(f *wire.Fetch, took time.Duration) {
	if f.Exact {
		s.readShare.served(took)
	} else if len(s.fetches) > 0 {
		s.readShare.keptWaiting(took)
	}
}

// nextFetch puts prefetches first, unless reads are short of their share. The leader
// has only so many keys under way, so behind a flood of reads its writes would slow
// to a trickle. It returns nil once ctx has ended.
func (s *Server) nextFetch(ctx context.Context) (f *wire.Fetch) {
	first := s.prefetches
	if len(s.fetches) > 0 && s.readShare.due() {
		first = s.fetches
	}
	select {
	case f = <-first:
		return s.readTurns.orNextRead(f)
	default:
	}
	select {
	case f = <-s.prefetches:
	case f = <-s.fetches:
	case <-ctx.Done():
		return nil
	}
	return s.readTurns.orNextRead(f)
}

func (s *Server) answerFetch(f *wire.Fetch, worker int) {
	defer s.working.end(worker)
	s.answer(f, func() error {
		now := s.Clock.Monotonic()
		s.working.begin(worker, now)
		return s.wanted.check(f, now)
	})
}

// answer calls onward before it begins and between its steps, and gives up if that fails.
func (s *Server) answer(f *wire.Fetch, onward func() error) {
	var answer *wire.Fetched
	d, err := s.databases.Serving()
	if err == nil {
		err = onward()
	}
	if err == nil {
		answer, err = d.Read(f, onward)
	}
	if errors.Is(err, errTakesLong) {
		s.queueIn(s.longPostingFetches, f)
		return
	}
	if err != nil {
		s.refuseFetch(f, err)
		return
	}
	s.wanted.finish(f)
	s.sendAnswer(f, answer)
}

func (s *Server) refuseFetch(f *wire.Fetch, why error) {
	s.wanted.finish(f)
	s.counts.refusals.Add(1)
	failure := &wire.Fetched{ID: f.ID, Failure: fmt.Sprintf("%s: %v", s.self, why)}
	s.network.Send(f.ReplyTo, transport.Reads, wire.Encode(failure))
}
