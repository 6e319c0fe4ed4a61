package sequencer

import (
	"testing"
	"time"

	"holdout/internal/format"
)

// An imported hold can be overdue from its beginning, so what the stores said before they had it proves nothing.
func TestAPaymentAfterAnImportWaitsForTheHoldsThatCameOverdue(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		r := newRig(t)
		r.active = format.Sixth
		r.seq.executor.BeginImporting(7)
		s := r.register()
		s.do("IMPORT ACCOUNT 0 alice USD 0 100", "IMPORT ACCOUNT 0 bob USD")
		s.pass(time.Second)
		s.send(s.batch("IMPORT HOLD 0 100 h alice bob 100 100 0 0 1000000000000"))
		s.fetch()
		s.release() // the stores do not apply it yet
		s.seq.executor.ResumeExpiry()
		if s.tick(); newLeader {
			applied := s.applied
			s.applied = 1 // so that it inherits the whole import
			s.elect(s.last())
			s.applied = applied
		}
		for range 3 {
			s.tick()
			s.fetch()
		}
		s.want(s.insist(payment, time.Second, intact), 0)
	}
}
