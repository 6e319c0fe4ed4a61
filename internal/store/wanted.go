package store

import (
	"errors"
	"sync"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/wire"
)

var errUnwanted = errors.New("nobody waits for the answer")

// wanted holds the fetches that somebody waits for, from their arrival to their answer.
//
// An asker that gets no answer in time asks again, here or elsewhere. If the first fetch went on, a
// slow store would do each one several times, and so stay slow. Hence a repeat joins its original,
// and work stops on a fetch that is cancelled, or whose asker has been silent for too long.
type wanted struct {
	mu      sync.Mutex
	fetches map[question]openFetch
}

type question struct {
	asker cluster.Process
	id    uint64
}

type openFetch struct {
	*wire.Fetch
	until time.Duration
}

// add reports whether f is new. A repeat only makes the original wanted for longer.
func (w *wanted) add(f *wire.Fetch, until time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.fetches == nil {
		w.fetches = map[question]openFetch{}
	}
	q := question{f.ReplyTo, f.ID}
	original, repeat := w.fetches[q]
	if repeat {
		f = original.Fetch
	}
	w.fetches[q] = openFetch{f, until}
	return !repeat
}

// check gives errUnwanted if work on f should stop.
func (w *wanted) check(f *wire.Fetch, now time.Duration) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if open := w.fetches[question{f.ReplyTo, f.ID}]; open.Fetch != f || now > open.until {
		return errUnwanted
	}
	return nil
}

// remove must come before the answer is sent, or a repeat that follows a lost answer could be ignored.
func (w *wanted) remove(asker cluster.Process, ids ...uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, id := range ids {
		delete(w.fetches, question{asker, id})
	}
}
