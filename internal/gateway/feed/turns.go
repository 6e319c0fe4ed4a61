package feed

import (
	"runtime"
	"slices"
	"sync"

	"holdout/internal/gateway/upstream"
	"holdout/internal/wire"
)

// One payroll can wake thousands of readers, which pay only afterwards. If all were runnable, each step of a payment would
// wait for them all. So their large replies take turns to be rendered. Only a command that may block ever waits for one.

// Line lets as many readers pass as there are cores in half the machine. A reader passes its host's and then the feed's,
// so it waits for only a few of any other host. The zero value is ready for use.
type Line struct {
	once   sync.Once
	passed chan struct{}
}

func (l *Line) places() chan struct{} {
	l.once.Do(func() { l.passed = make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1)) })
	return l.passed
}

// enter reports false if the wait is interrupted. Otherwise leave must follow.
func (l *Line) enter(interrupted <-chan struct{}) bool {
	select {
	case l.places() <- struct{}{}:
		return true
	case <-interrupted:
		return false
	}
}

func (l *Line) leave() { <-l.places() }

// answerInTurn answers a blocking XREAD from the cache, and reports false if the cluster must be asked instead.
func (f *Feed) answerInTurn(c Command, client Client) bool {
	var r *rangeReader
	head := f.head.latest()
	postings, list := countUpTo(head, c, c.start), f.cached(c, c.start, head)
	if postings*renderedBytes <= upstream.LargeReplyBytes {
		r = renderSpans(c, postings, client.Version(), client.Reserve, list)
	} else {
		// Invariant: a reader waits for nothing in its turn, and has reserved no memory before it.
		var gathered [][]wire.PostingSpan
		for spans := range list {
			if spans == nil {
				return false
			}
			if gathered = append(gathered, spans); spans[len(spans)-1].Last >= c.start.Number+uint64(postings) {
				break
			}
		}
		allowed := client.Block(func(interrupted <-chan struct{}) {
			if !client.Line().enter(interrupted) {
				return
			}
			defer client.Line().leave()
			if f.turns.enter(interrupted) {
				defer f.turns.leave()
				r = renderSpans(c, postings, client.Version(), client.Reserve, slices.Values(gathered))
			}
		})
		if !allowed {
			return true
		}
	}
	if r == nil || f.anyDisputed() {
		return false
	}
	f.answer(r, client)
	return true
}
