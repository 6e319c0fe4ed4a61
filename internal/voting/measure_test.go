package voting

import (
	"fmt"
	"testing"
	"time"

	"holdout/internal/lab/known"
)

// Over TCP, a link that loses a few percent of its packets stalls now and then. One that
// does so badly enough to cost a seat must not look steady enough for "can lose" in between.
func TestALinkThatStallsNowAndThenNeverLooksSteady(t *testing.T) {
	const every, stall, steady = 30 * time.Second, 1800 * time.Millisecond, 0.04
	var l loss
	var seen error
	for now := time.Duration(0); now < 3*every; now += probeEvery {
		missed := 0
		if now%every < stall {
			missed = 1
		}
		if l.add(missed); now > stall && l.peak < steady && seen == nil {
			seen = fmt.Errorf("it looks steady %v after a stall", now%every-stall)
		}
	}
	known.Bug(t, "can-lose-too-high", "it looks steady", seen)
}
