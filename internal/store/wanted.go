package store

import (
	"errors"
	"slices"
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
	bytes   map[cluster.Process]int // of each asker's fetches, until they are finished, wanted or not
}

// maxAskerBytes is several times what an honest gateway has under way. One whose key was stolen keeps to no window.
const maxAskerBytes = 128 << 20

func memoryOf(f *wire.Fetch) (bytes int) {
	const perKey = 32 // its slice and its slot
	for _, key := range f.Keys {
		bytes += perKey + len(key)
	}
	if step := f.Postings; step != nil {
		bytes += len(step.Account) + 8*len(step.Numbers)
	}
	return bytes + 4*len(f.Limits)
}

// charge counts a new fetch until it is finished, and reports whether its asker had room.
func (w *wanted) charge(f *wire.Fetch) bool {
	bytes := memoryOf(f)
	w.mu.Lock()
	defer w.mu.Unlock()
	before := w.bytes[f.ReplyTo]
	w.bytes[f.ReplyTo] += bytes
	return before < maxAskerBytes
}

type question struct {
	asker cluster.Process
	id    uint64
}

// openFetch may have several parts, since a store can be the second copy for others that were asked the same question.
type openFetch struct {
	parts []*wire.Fetch
	until time.Duration
}

// add reports whether f is new. A repeat only makes the original wanted for longer.
func (w *wanted) add(f *wire.Fetch, until time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.fetches == nil {
		w.fetches, w.bytes = map[question]openFetch{}, map[cluster.Process]int{}
	}
	q := question{f.ReplyTo, f.ID}
	parts := w.fetches[q].parts
	repeat := slices.ContainsFunc(parts, func(part *wire.Fetch) bool { return slices.Equal(part.Slots, f.Slots) })
	if !repeat {
		parts = append(parts, f)
	}
	w.fetches[q] = openFetch{parts, until}
	return !repeat
}

// check gives errUnwanted if work on f should stop.
func (w *wanted) check(f *wire.Fetch, now time.Duration) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if open := w.fetches[question{f.ReplyTo, f.ID}]; !slices.Contains(open.parts, f) || now > open.until {
		return errUnwanted
	}
	return nil
}

// finish must come before the answer is sent, or a repeat that follows a lost answer could be ignored.
func (w *wanted) finish(f *wire.Fetch) {
	bytes := memoryOf(f)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.bytes[f.ReplyTo] -= bytes; w.bytes[f.ReplyTo] <= 0 {
		delete(w.bytes, f.ReplyTo)
	}
	q := question{f.ReplyTo, f.ID}
	open := w.fetches[q]
	if open.parts = slices.DeleteFunc(open.parts, func(part *wire.Fetch) bool { return part == f }); len(open.parts) > 0 {
		w.fetches[q] = open
	} else {
		delete(w.fetches, q)
	}
}

func (w *wanted) cancel(asker cluster.Process, ids []uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, id := range ids {
		delete(w.fetches, question{asker, id})
	}
}
