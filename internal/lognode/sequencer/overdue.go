package sequencer

import (
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// sweepAllowance is how far the sweep may be behind before a hold counts as overdue.
// It shrinks beside a wide margin, so that the two stay within the second in which an expired hold must be released.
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

// proof is what a sweep of holds will have shown, once a question is answered and its nominees have run.
type proof struct {
	question        uint64
	askedAt         voting.Time
	partitions      cluster.PartitionSet
	through         engine.Time // zero if it shows nothing
	received        int         // nominees
	begun, answered bool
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
	s.watchPayers(maybe)
}

// holdsMayBeOverdue is also true in a new term, until every store has answered.
func (s *Sequencer) holdsMayBeOverdue() bool { return s.swept.lowest < s.overdueBefore() }

// overdueBefore is the least watermark that shows no hold to be overdue.
func (s *Sequencer) overdueBefore() engine.Time {
	return s.holdsDueBy() - engine.Time(min(sweepAllowance, time.Second-s.now.HoldMargin))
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
	return proof{question: ask.ID, askedAt: s.now.Now, partitions: ask.Partitions.Without(routes.Uncovered), through: min(ask.Until, s.storesKnowHoldsThrough())}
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
	yetToBeMade := s.now.LogTime + engine.Time(engine.ShortestHold-s.now.HoldLag)
	return min(yetToBeMade, s.executor.EarliestHoldDue()-1, s.overlay.earliestHoldDueAfter(applied)-1)
}

// takeAnswer counts a slice of the answer to any open question. The last slice tells whether any was lost.
func (s *Sequencer) takeAnswer(w *sweep, m *wire.Nominees, kept int) {
	i := slices.IndexFunc(w.proofs, func(p proof) bool { return p.question == m.ID })
	if i < 0 {
		return
	}
	p := &w.proofs[i]
	if !p.begun { // its nominees run no sooner than now, and those that are not due by then stay open
		p.begun, p.through, w.delay = true, min(p.through, s.holdsDueBy()), s.now.Now-p.askedAt
	}
	if p.received += kept; m.More {
		return
	}
	p.answered, p.through = true, min(p.through, m.Through)
	if uint64(p.received) != m.Total || p.received >= s.limits.Nominees { // the store may have had more
		p.through = 0
	}
}

// voidProofs is for a nominee that will not run, and which any open question may have brought.
func (w *sweep) voidProofs() {
	for i := range w.proofs {
		w.proofs[i].through = 0
	}
}

// raiseWatermark takes in the proofs that have become complete. Those of earlier questions can then add nothing.
func (s *Sequencer) raiseWatermark() {
	for _, w := range s.sweeps {
		for !w.busy() {
			i := slices.IndexFunc(w.proofs, func(p proof) bool { return p.answered })
			if i < 0 {
				break
			}
			for p := range w.proofs[i].partitions.All() {
				s.swept.byPartition[p] = max(s.swept.byPartition[p], w.proofs[i].through)
			}
			s.swept.lowest, w.proofs = slices.Min(s.swept.byPartition[:]), slices.Delete(w.proofs, 0, i+1)
		}
	}
}
