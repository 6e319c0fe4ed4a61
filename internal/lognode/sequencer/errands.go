package sequencer

import (
	"slices"

	"holdout/internal/engine"
	"holdout/internal/engine/reach"
	"holdout/internal/engine/schema"
	"holdout/internal/trail"
)

// An errand is a write that the leader's own process asks for, and waits for.
type errand interface {
	// keys lists the records that it needs.
	keys() [][]byte
	// urgent reports that it runs even while clients' commands are stopped.
	urgent() bool
	// run is told whether any of those records is of a disputed partition.
	run(x *engine.Executor, disputed bool)
	released()
}

func (s *Sequencer) enqueueErrand(e errand) { s.enqueue(0, &job{queue: &queue{errand: e}}) }

func unfetched(keys [][]byte, view engine.View) [][]byte {
	return slices.DeleteFunc(keys, func(key []byte) bool {
		_, fetched := view.Lookup(key)
		return fetched
	})
}

// runErrand makes an entry even if the errand only reads: what it saw may not be released yet.
func (s *Sequencer) runErrand(j *job) {
	e := j.queue.errand
	e.run(s.executor, j.refused.Len() > 0 && slices.ContainsFunc(e.keys(), s.now.Routes.KeysIn(j.refused)))
	s.open.errands, s.timeIsDue = append(s.open.errands, e), true
}

// Swap is a compare-and-set on the layout's record: see engine.Executor.SwapLayout.
type Swap struct {
	Version uint64
	Layout  []byte
	// Done is given the layout that is recorded afterwards, once that is released.
	// It must not block, and is never called if the term ends first.
	Done func(recorded []byte)

	recorded []byte
}

// SwapLayout queues a swap. A Step must follow.
func (s *Sequencer) SwapLayout(swap *Swap) { s.enqueueErrand(swap) }

func (*Swap) keys() [][]byte { return [][]byte{schema.LayoutKey()} }

func (*Swap) urgent() bool { return true }

// run ignores a dispute, since it takes a new layout to settle one.
func (w *Swap) run(x *engine.Executor, _ bool) { w.recorded = x.SwapLayout(w.Version, w.Layout) }

func (w *Swap) released() { w.Done(w.recorded) }

// TrailBatch is some entries that a process has forwarded: see engine.Executor.KeepTrail.
type TrailBatch struct {
	Entries []trail.Entry
	// Done is called as that of a Swap is. It is given nothing if the entries are kept, and else the reason.
	Done func(refusal string)

	refusal string
}

// KeepTrail queues a batch. A Step must follow.
func (s *Sequencer) KeepTrail(batch *TrailBatch) { s.enqueueErrand(batch) }

func (b *TrailBatch) keys() (keys [][]byte) {
	for _, e := range b.Entries {
		keys = append(keys, e.ID.Key())
	}
	return keys
}

func (*TrailBatch) urgent() bool { return false }

func (b *TrailBatch) run(x *engine.Executor, disputed bool) {
	if b.refusal = string(reach.ReplyDisputed.Text); !disputed {
		b.refusal = x.KeepTrail(b.Entries)
	}
}

func (b *TrailBatch) released() { b.Done(b.refusal) }
