package feed

import (
	"sync"
	"time"

	"holdout/internal/posting"
	"holdout/internal/wire"
)

const (
	// pollEvery is how often the cluster is asked for its last cursor while any reader is blocked, however many are.
	pollEvery = 25 * time.Millisecond
	// soonestPoll is how soon after the last one a poll may be sent for a reader that has just come.
	soonestPoll = 5 * time.Millisecond
)

// head follows the feed's last cursor. Its goroutine polls only while somebody watches.
//
// Invariant: the cursor never goes back, and was the feed's last at some instant. So a reader that has seen
// a poll begin and succeed may take the cursor, as it is at any later time, for the last at an instant of its own command.
type head struct {
	poll       func() (refusal []byte) // asks the cluster, and calls advance
	grace      time.Duration           // how long the cluster may fail to answer before the watchers are told
	hurry      chan struct{}
	background *sync.WaitGroup

	mutex              sync.Mutex
	cursor             posting.Cursor
	watchers           int
	polling            bool
	answeredAt         time.Time     // when the cluster last answered any query for postings, or the polls began
	started, succeeded uint64        // the numbers of the latest such polls
	polled             chan struct{} // closed when the next poll succeeds
	change             *change
}

// change is the next event that concerns a blocked reader. A poll that finds nothing new wakes nobody.
type change struct {
	happened chan struct{}
	refusal  []byte // why the cluster cannot be asked; nil if the cursor has moved
}

func newHead(poll func() []byte, grace time.Duration, background *sync.WaitGroup) *head {
	return &head{poll: poll, grace: grace, background: background, hurry: make(chan struct{}, 1), polled: make(chan struct{}), change: &change{happened: make(chan struct{})}}
}

func (h *head) latest() posting.Cursor {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.cursor
}

// advance takes the last cursor at some confirmed position.
func (h *head) advance(to posting.Cursor) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.answeredAt = time.Now(); to.Number > h.cursor.Number {
		h.cursor = to
		h.announce(nil)
	}
}

func (h *head) announce(refusal []byte) {
	h.change.refusal = refusal
	close(h.change.happened)
	h.change = &change{happened: make(chan struct{})}
}

// watch keeps the polls going until unwatch. It returns the number of the first poll that is yet to be sent.
func (h *head) watch() (nextPoll uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.watchers++; !h.polling {
		h.polling, h.answeredAt = true, time.Now()
		h.background.Go(h.run)
	}
	return h.started + 1
}

func (h *head) unwatch() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.watchers--
}

func (h *head) run() {
	for h.startPoll() {
		began := time.Now()
		h.endPoll(h.poll())
		time.Sleep(soonestPoll - time.Since(began))
		select {
		case <-h.hurry:
		case <-time.After(pollEvery - time.Since(began)):
		}
	}
}

func (h *head) startPoll() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.polling = h.watchers > 0; h.polling {
		h.started++
	}
	select {
	case <-h.hurry: // this is the poll that was asked for
	default:
	}
	return h.polling
}

func (h *head) endPoll(refusal []byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if refusal == nil {
		h.succeeded = h.started
		close(h.polled)
		h.polled = make(chan struct{})
	} else if time.Since(h.answeredAt) >= h.grace {
		h.announce(refusal)
	}
}

// awaitPoll reports whether the poll with a number, or a later one, has succeeded within the limit. The caller must be watching.
func (h *head) awaitPoll(number uint64, limit time.Duration) bool {
	timer := time.NewTimer(limit)
	defer timer.Stop()
	for {
		h.mutex.Lock()
		succeeded, polled := h.succeeded, h.polled
		if h.started < number {
			select {
			case h.hurry <- struct{}{}:
			default:
			}
		}
		h.mutex.Unlock()
		if succeeded >= number {
			return true
		}
		select {
		case <-polled:
		case <-timer.C:
			return false
		}
	}
}

// awaitBeyond reports whether the feed has gone past a cursor. If not, the timeout or the interruption has
// come first, or there is a refusal because the cluster cannot be asked. The caller must be watching.
func (h *head) awaitBeyond(cursor posting.Cursor, timeout <-chan time.Time, interrupted <-chan struct{}) (beyond bool, refusal []byte) {
	for {
		h.mutex.Lock()
		last, next := h.cursor, h.change
		h.mutex.Unlock()
		if last.Compare(cursor) > 0 {
			return true, nil
		}
		select {
		case <-next.happened:
			if next.refusal != nil {
				return false, next.refusal
			}
		case <-timeout:
			return false, nil
		case <-interrupted:
			return false, nil
		}
	}
}

// headQuery asks only for the position, whose times name the last posting.
var headQuery = wire.PostingQuery{}
