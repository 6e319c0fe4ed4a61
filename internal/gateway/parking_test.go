package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"holdout/internal/logpos"

	"holdout/internal/engine"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

// parker is the part of a world's leader that parks commands. It tries them again whenever that leader gets a message.
type parker struct {
	w       *world
	lacks   func(engine.Command) bool
	term    logpos.Term
	parking *engine.Parking
	batches []*wire.Batch
}

func (w *world) parkWhen(lacks func(engine.Command) bool) {
	w.do(func() {
		w.parker = &parker{w: w, lacks: lacks}
	})
}

func (p *parker) resume() {
	if p.term != p.w.term { // a new leader has only the log
		p.term, p.parking, p.batches = p.w.term, new(engine.Parking), nil
	}
	p.batches = slices.DeleteFunc(p.batches, func(b *wire.Batch) bool { return !p.runPart(b) })
}

func (p *parker) take(b *wire.Batch) {
	if !slices.ContainsFunc(p.batches, func(held *wire.Batch) bool { return held.Number == b.Number }) && p.runPart(b) {
		p.batches = append(p.batches, b)
	}
}

func (p *parker) runPart(b *wire.Batch) (unfinished bool) {
	w := p.w
	w.executor.Advance(w.present())
	recorded, outcome := w.executor.RunPart(engine.Batch(*b), p.parking, func(index int) bool { return !p.lacks(b.Commands[index]) })
	replies := recorded.Decode()
	w.history.add(w.executor.Finish())
	if w.idle = 0; replies != nil || outcome == engine.Ran || outcome == engine.Replayed || outcome == engine.Forgotten {
		w.send(w.leader, transport.Bulk, &wire.Replies{Stream: b.Stream, Number: b.Number, Replies: replies, Forgotten: outcome == engine.Forgotten,
			Released: logpos.Position{Term: w.term, Index: w.history.last()}})
	}
	return outcome == engine.Parked
}

func TestEachWriteRunsAsItsReplySaysWhenCommandsAreParked(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, lacking := newWorld(t, unmetered), rand.New(rand.NewPCG(seed, 2))
			w.parkWhen(func(engine.Command) bool { return lacking.IntN(3) == 0 })
			playBatches(w, rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1)))
		})
	}
}

func TestOtherConnectionsAreAnsweredWhileACommandIsParked(t *testing.T) {
	t.Parallel()
	w, stalled := newWorld(t), true
	w.parkWhen(func(c engine.Command) bool {
		return stalled && slices.ContainsFunc(namesIn(c), func(key []byte) bool { return string(key) == "slow" })
	})
	c := w.connect().send("INCR slow", "INCR n")
	w.await("a parked batch", func() (parked bool) {
		w.do(func() { parked = len(w.parker.batches) > 0 })
		return parked
	})
	w.connect().send("INCR n").expect("1")
	w.do(func() { stalled = false })
	c.expect("1")
	c.expect("2")
}
