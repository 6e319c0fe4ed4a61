package sequencer

import (
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/wire"
)

// sweepAllowance is how far the sweep may be behind before a hold counts as overdue.
// With the widest margin, that is the second within which an expired hold must be released.
const sweepAllowance = 500 * time.Millisecond

// watermark is the time, on the clock of the holds, through which every hold that was due is known to have ended.
//
// Invariant: it moves only on proof, which is a store's whole answer to a question, with every nominee
// in the log. So no outage, lost message or backlog has to be noticed: each just leaves it behind.
type watermark struct {
	byPartition [cluster.Partitions]engine.Time
	lowest      engine.Time
	// importedThrough is the last stamp of an import. Its holds can have any deadline, so no store that lacks one proves anything.
	importedThrough engine.Time
}

// proof is what a sweep of holds will have shown, once its last question is answered and its nominees have run.
type proof struct {
	question   uint64
	partitions cluster.PartitionSet
	through    engine.Time // zero if it shows nothing
	received   int         // nominees
	answered   bool
}

// watchForOverdueHolds tells the executor. Payments may wait meanwhile, so the stores are asked without waiting for a tick.
func (s *Sequencer) watchForOverdueHolds() {
	if s.executor.SetDisputed(nil); s.now.Routes.Refused.Len() > 0 {
		s.executor.SetDisputed(s.now.Routes.KeysIn(s.now.Routes.Refused))
	}
	s.raiseWatermark()
	maybe := s.holdsMayBeOverdue()
	if s.executor.SetHoldsOverdue(maybe); maybe {
		s.nominate(true)
	}
}

// holdsMayBeOverdue is also true in a new term, until every store has answered.
func (s *Sequencer) holdsMayBeOverdue() bool {
	return s.swept.lowest < s.holdsDueBy()-engine.Time(sweepAllowance)
}

// holdsDueBy is the latest due time of a hold that may be released now.
func (s *Sequencer) holdsDueBy() engine.Time {
	return max(s.executor.Time(), s.now.LogTime) - engine.Time(s.now.HoldLag+s.now.HoldMargin)
}

// demandProof completes a question for holds.
func (s *Sequencer) demandProof(ask *wire.Nominate) proof {
	routes := s.now.Routes
	s.lastQuestion++
	ask.ID, ask.At = s.lastQuestion, routes.Applied
	return proof{question: ask.ID, partitions: ask.Partitions.Without(routes.Uncovered), through: min(ask.Until, s.storesKnowHoldsThrough())}
}

// storesKnowHoldsThrough is a time, on the clock of the holds, by which no hold is due that the stores have yet to apply.
func (s *Sequencer) storesKnowHoldsThrough() engine.Time {
	applied := s.now.Routes.Applied
	if applied < s.overlay.floor {
		return 0
	}
	madeAfter := s.now.LogTime
	if oldest := s.overlay.firstAfter(applied); oldest != nil {
		madeAfter = oldest.stampedAfter
	} else if !s.open.empty() {
		madeAfter = s.lastEntryTime
	}
	if s.executor.Importing() || madeAfter < s.swept.importedThrough {
		return 0
	}
	return madeAfter + engine.Time(engine.ShortestHold-s.now.HoldLag)
}

// take counts a slice of an answer. The last one tells whether any was lost.
func (p *proof) take(m *wire.Nominees, kept int) {
	if m.ID != p.question {
		return
	}
	p.received += kept
	if m.More {
		return
	}
	p.answered = true
	p.through = min(p.through, m.Through)
	if uint64(p.received) != m.Total {
		p.through = 0
	}
}

// raiseWatermark takes in the proofs that have become complete.
func (s *Sequencer) raiseWatermark() {
	for _, w := range s.sweeps {
		if !w.proof.answered || w.busy() {
			continue
		}
		if w.nominees < s.limits.Nominees { // or else the store may have had more
			for p := range w.proof.partitions.All() {
				s.swept.byPartition[p] = max(s.swept.byPartition[p], w.proof.through)
			}
			s.swept.lowest = slices.Min(s.swept.byPartition[:])
		}
		w.proof = proof{}
	}
}
