package admission

import (
	"time"

	"holdout/internal/gateway/fifo"
	"holdout/internal/logpos"
)

const (
	// LeastLoad is the bytes a second that return to a StoreWindow however far the stores are behind. They may
	// be so because of payments, which nothing slows, and a bulk load must not then stand until its deadline.
	LeastLoad = 128 << 10
	// holdPerRun is how long each sorted run of compaction debt keeps bytes from returning. So a load settles at a debt of about seven.
	holdPerRun = 60 * time.Millisecond
)

// StoreWindow is a Window for bulk loads, whose bytes return only once the stores of all voters have applied
// them. Such a load then runs at the pace of the slowest voter, whether a link, a disk or a core is the cause.
type StoreWindow struct {
	Window
	leastRate int
	unapplied fifo.Queue[written]
	applied   logpos.Index
	debt      uint8
}

// written is commands that have their replies.
type written struct {
	by                logpos.Index // their entries are no later
	bytes             int
	sentAt, repliedAt time.Duration
}

// NewStoreWindow gives one to which so many bytes a second return in any case.
func NewStoreWindow(terms Terms, least, leastRate int) StoreWindow {
	return StoreWindow{Window: NewWindow(terms, least), leastRate: leastRate}
}

// Replied tells that commands which have been added are in the log, up to an index.
func (w *StoreWindow) Replied(bytes int, by logpos.Index, sentAt, now time.Duration) {
	w.unapplied.Push(written{by, bytes, sentAt, now})
}

// Hear takes the leader's word of the stores. An index of zero is unknown, and then the debt alone counts.
func (w *StoreWindow) Hear(applied logpos.Index, debt uint8) { w.applied, w.debt = applied, debt }

// Tick must be called every few milliseconds.
func (w *StoreWindow) Tick(wanted bool, now time.Duration) {
	forgiven := int(min(now-w.tickedAt, time.Second).Seconds() * float64(w.leastRate))
	for w.unapplied.Len() > 0 {
		first := w.unapplied.First()
		bytes := min(first.bytes, forgiven)
		if (w.applied == 0 || first.by <= w.applied) && now-first.repliedAt >= time.Duration(w.debt)*holdPerRun {
			bytes = first.bytes
		}
		if bytes > 0 {
			w.Answered(bytes, first.sentAt, now)
		}
		if first.bytes, forgiven = first.bytes-bytes, max(forgiven-bytes, 0); first.bytes > 0 {
			break
		}
		w.unapplied.Pop()
	}
	w.unapplied.Shrink()
	w.Window.Tick(wanted, now)
}
