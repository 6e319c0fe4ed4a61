package sequencer

import (
	"slices"
	"time"

	"holdout/internal/engine"
)

// The leader's own clock must not decide when a lock begins or ends. The engine parks the commands that need proof from other
// places' clocks, and tells which answers must wait for it. This file asks for the proof, and lets both go on when it has come.

// probeEvery is the least time between two probes of the clocks. The commands that arrive meanwhile share the next.
const probeEvery = 4 * time.Millisecond

// proofs is what waits for them.
type proofs struct {
	needed   engine.Time // before any answer of the open entry, or of a later one
	withheld []withheld  // oldest first
	awaited  bool        // by some job, in the last Step
	unasked  bool        // a batch has arrived, or a need has arisen, since the last probe
	askedAt  time.Duration
}

// withheld is the answers of a released entry. They are few, since no batch is taken in while the other clocks are silent.
type withheld struct {
	answers []answer
	until   engine.Time
}

// proven counts from the stamps, which may have crept past the log's time.
func (s *Sequencer) proven() engine.Time {
	return max(s.now.LogTime, s.executor.Time()) - (s.now.Moment.Time - s.now.Moment.Proven)
}

// awaitsProof reports whether a job has commands that cannot run before its arrival is proven.
func (s *Sequencer) awaitsProof(j *job) bool {
	if j.needsProof && s.now.Moment.Proves(j.arrival) {
		j.needsProof, j.changed = false, true
	}
	s.proofs.awaited = s.proofs.awaited || j.needsProof
	return j.needsProof
}

// runWithProof is RunPart.
func (s *Sequencer) runWithProof(j *job, parking *engine.Parking, ready func(index int) bool) (engine.RecordedReplies, engine.Outcome) {
	s.executor.SetProof(s.proven(), j.mayPark && !s.now.Moment.Proves(j.arrival))
	replies, outcome := s.executor.RunPart(j.batch, parking, ready)
	parked, needed := s.executor.ProofNeeded()
	j.needsProof, s.proofs.awaited = parked, s.proofs.awaited || parked
	if needed > s.proofs.needed {
		s.proofs.needed, s.proofs.unasked = needed, true
	}
	return replies, outcome
}

// tell sends the answers of an entry that is released, unless they must wait for a proof.
func (s *Sequencer) tell(answers []answer, until engine.Time) {
	if len(answers) > 0 {
		s.proofs.withheld = append(s.proofs.withheld, withheld{answers, until})
	}
	s.tellProven()
}

func (s *Sequencer) tellProven() {
	p, told := &s.proofs, 0
	for ; told < len(p.withheld) && p.withheld[told].until <= s.proven(); told++ {
		for _, a := range p.withheld[told].answers {
			s.world.Send(a.to, a.message)
		}
	}
	p.withheld = slices.Delete(p.withheld, 0, told)
}

// AwaitsClocks reports whether an answer from another place's clock might let something go on.
func (s *Sequencer) AwaitsClocks() bool { return s.proofs.awaited || s.proofs.needed > s.proven() }

// TakeProbe reports whether the caller should probe the clocks now. It follows a Step, and comes before WakeAt.
func (s *Sequencer) TakeProbe() bool {
	p := &s.proofs
	switch {
	case !p.unasked || !s.AwaitsClocks():
		return false
	case s.now.Now < p.askedAt+probeEvery:
		s.wakeBy(p.askedAt + probeEvery)
		return false
	}
	p.unasked, p.askedAt = false, s.now.Now
	return true
}
