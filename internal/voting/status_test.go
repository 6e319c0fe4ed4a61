package voting

import (
	"testing"
	"time"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
)

func TestASiteRecallsALeaderOfWhichItHasOnlyHeard(t *testing.T) {
	b := newBench(1, 7)
	b.receive(2, &protocol.Probe{Last: logpos.Position{Term: 8, Index: 3}})
	b.run(time.Minute)
	if got := b.Status(b.now).LastLed; got != 8 {
		t.Errorf("it recalls term %d", got)
	}
}
