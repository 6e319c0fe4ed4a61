package sequencer

import (
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/engine/logentry"
)

func TestHoldsAreReleasedWhileTheLinksAreFull(t *testing.T) {
	s := newRig(t, noCache).register()
	s.do("OPEN alice 100", "OPEN bob 0", "HOLD h alice bob 100 EX 1")
	s.congested = true
	b := s.send(s.batch("SET k v"))
	s.pass(1500 * time.Millisecond)
	if hold := s.stateAt(s.last())[string(engine.NamespaceID)+"h"]; logentry.Urgent(hold) {
		t.Error("the hold is still open, half a second after its deadline")
	}
	s.wantUnanswered(b, "though the links are full")
	s.congested = false
	s.pass(TickEvery)
	s.replyTo(b)
}
